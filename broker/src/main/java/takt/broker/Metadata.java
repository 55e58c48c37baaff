package takt.broker;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import takt.broker.Segment.Piece;

/**
 * One broker's metadata log, in memory: its newest sound snapshot, and the batches that follow
 * without a break. Kafka takes a snapshot every 20 MB.
 */
final class Metadata {
  static final String LOG = "__cluster_metadata-0";

  /**
   * Raft's rule holds for this log: a leader commits nothing before a record of its own epoch, so
   * the copy with the highest last epoch, and then offset, holds all that was committed.
   */
  static final Comparator<Span> BY_PROGRESS =
      Comparator.comparingInt(Span::epoch).thenComparingLong(Span::to);

  private final byte[] snapshot;
  private final byte[] batches;

  /** The first stands for the snapshot. */
  private final List<Span> spans;

  /** The last sound batches in the files, though there may be a break before them. */
  private final Span furthest;

  private Metadata(byte[] snapshot, byte[] batches, List<Span> spans, Span furthest) {
    this.snapshot = snapshot;
    this.batches = batches;
    this.spans = spans;
    this.furthest = furthest;
  }

  static Metadata read(Path log) throws IOException {
    byte[] snapshot = {};
    Span last = new Span(0, 0, Span.NO_EPOCH);
    Span furthest = last;
    for (Path file : snapshots(log)) {
      if (Segment.baseOffset(file) > 0) {
        int epoch = Integer.parseInt(Disk.name(file).substring(21, 31));
        furthest = new Span(0, Segment.baseOffset(file), epoch);
        if (isWhole(file)) {
          snapshot = Files.readAllBytes(file);
          last = furthest;
        }
      }
    }
    List<Span> spans = new ArrayList<>(List.of(last));
    var batches = new ByteArrayOutputStream();
    Epochs epochs = new Epochs(log);
    for (Path file : Segment.list(log)) {
      try (Segment segment = new Segment(file)) {
        for (Piece piece : segment.scan(Segment.OPEN, epochs).pieces()) {
          Span span = piece.span();
          furthest = span.to() > furthest.to() ? span : furthest;
          if (span.holds(last.to()) && span.epoch() >= last.epoch()) {
            segment.copy(piece, last.to(), span.to(), batches);
            last = new Span(last.to(), span.to(), span.epoch());
            spans.add(last);
          }
        }
      }
    }
    return new Metadata(snapshot, batches.toByteArray(), spans, furthest);
  }

  /** Oldest first. */
  static List<Path> snapshots(Path log) throws IOException {
    return Disk.list(log, "\\d{20}-0\\d{9}\\.checkpoint");
  }

  Span last() {
    return spans.get(spans.size() - 1);
  }

  Span furthest() {
    return furthest;
  }

  Partitions partitions() throws IOException {
    Partitions partitions = new Partitions();
    partitions.replay(snapshot);
    partitions.replay(batches);
    return partitions;
  }

  /** Fills an empty folder. */
  void store(Path log, Identity identity) throws IOException {
    Span start = spans.get(0);
    if (start.to() == 0) {
      identity.found(log);
    } else {
      Files.write(
          log.resolve("%020d-%010d.checkpoint".formatted(start.to(), start.epoch())), snapshot);
    }
    if (batches.length > 0) {
      long first = ByteBuffer.wrap(batches).getLong();
      Files.write(Segment.path(log, first), batches);
      Epochs.write(log, first, spans.subList(1, spans.size()));
    }
    Disk.write(log.resolve(Survey.TOPIC_ID), Partitions.idFile(Uuid.METADATA_TOPIC_ID));
  }

  void write(DataOutputStream out) throws IOException {
    for (byte[] bytes : List.of(snapshot, batches)) {
      out.writeInt(bytes.length);
      out.write(bytes);
    }
    Span.write(spans, out);
    Span.write(List.of(furthest), out);
  }

  static Metadata receive(DataInputStream in) throws IOException {
    return new Metadata(
        in.readNBytes(in.readInt()),
        in.readNBytes(in.readInt()),
        Span.read(in),
        Span.read(in).get(0));
  }

  /** Its batches lead from a header to a footer. */
  private static boolean isWhole(Path snapshot) throws IOException {
    try (Segment file = new Segment(snapshot, 0)) {
      if (!file.scan(Segment.OPEN, new Epochs()).whole()) {
        return false;
      }
    }
    boolean ended = false;
    for (RecordBatch batch :
        MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(snapshot))).batches()) {
      ended = batch.isControlBatch() && batch.baseOffset() > 0;
    }
    return ended;
  }
}
