package takt.broker;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import takt.broker.KafkaSegment.Piece;

/**
 * A metadata log, in memory: its newest sound snapshot, and the sound batches after it. Kafka takes
 * a snapshot every 20 MB.
 */
final class MetadataCopy {
  static final String LOG = "__cluster_metadata-0";

  /**
   * Raft's rule holds for this log: a leader commits nothing before a record of its own epoch, so
   * the copy with the highest last epoch, and then offset, holds all that was committed.
   */
  private static final Comparator<Span> BY_PROGRESS =
      Comparator.comparingInt(Span::epoch).thenComparingLong(Span::to);

  private final byte[] snapshot;
  private final byte[] batches;

  /** The first stands for the snapshot. Damage leaves holes between the others. */
  private final List<Span> spans;

  private final RecordedLogEnd reach;

  /** The end that the ledger or a damaged snapshot shows, if the spans do not reach it. */
  private final Span furthest;

  private MetadataCopy(
      byte[] snapshot, byte[] batches, List<Span> spans, RecordedLogEnd reach, Span furthest) {
    this.snapshot = snapshot;
    this.batches = batches;
    this.spans = spans;
    this.reach = reach;
    this.furthest = furthest;
  }

  static MetadataCopy read(Path log, RecordedLogEnd reach) throws IOException {
    byte[] snapshot = {};
    List<Span> spans = new ArrayList<>(List.of(new Span(0, 0, Span.NO_EPOCH)));
    List<Span> ends = new ArrayList<>(List.of(new Span(0, reach.end(), reach.lastEpoch())));
    for (Path file : snapshots(log)) {
      if (KafkaSegment.baseOffset(file) > 0) {
        int epoch = Integer.parseInt(SmallFiles.name(file).substring(21, 31));
        Span covered = new Span(0, KafkaSegment.baseOffset(file), epoch);
        ends.add(covered);
        if (isWhole(file)) {
          snapshot = Files.readAllBytes(file);
          spans.set(0, covered);
        }
      }
    }
    var batches = new ByteArrayOutputStream();
    Epochs epochs = new Epochs(log);
    for (Path file : KafkaSegment.list(log)) {
      try (KafkaSegment segment = new KafkaSegment(file)) {
        for (Piece piece : segment.scan(KafkaSegment.OPEN, epochs, GapList.none()).pieces()) {
          Span span = piece.span();
          Span last = spans.get(spans.size() - 1);
          if (span.to() > last.to() && span.epoch() >= last.epoch()) {
            segment.copy(piece, last.to(), span.to(), batches);
            spans.add(new Span(Math.max(last.to(), span.from()), span.to(), span.epoch()));
          }
        }
      }
    }
    if (reach.end() < 0) {
      ends.addAll(spans);
    }
    Span furthest = Collections.max(ends, BY_PROGRESS);
    return new MetadataCopy(snapshot, batches.toByteArray(), spans, reach, furthest);
  }

  /** The furthest of some logs, without holes, as far as all the copies together make it. */
  static MetadataCopy newest(List<MetadataCopy> candidates, List<MetadataCopy> copies) {
    return candidates.stream()
        .map(copy -> copy.filledFrom(copies))
        .max(Comparator.comparing(MetadataCopy::last, BY_PROGRESS))
        .orElseThrow();
  }

  /** Whether this holds all that a voter has synced, and so all that it helped to commit. */
  boolean covers(MetadataCopy voter) {
    return voter.reach.isKnown() && BY_PROGRESS.compare(last(), voter.furthest) >= 0;
  }

  /** Whether a copy shows that more was committed than this holds. */
  boolean fallsShortOf(MetadataCopy copy) {
    return last().to() < copy.reach.acknowledged();
  }

  /**
   * The first offset at which a copy is seen to have committed something else than this. Epochs do
   * not show that, if one of the two was written by brokers that took themselves for the whole
   * cluster. Where a snapshot has replaced the batches, the topics at its end are compared.
   */
  OptionalLong contradiction(MetadataCopy copy) throws IOException {
    long start = Math.max(snapshotEnd(), copy.snapshotEnd());
    if (start > 0 && start <= Math.max(copy.snapshotEnd(), copy.reach.acknowledged())) {
      Optional<Set<Uuid>> topics = topicsAt(start);
      Optional<Set<Uuid>> others = copy.topicsAt(start);
      if (topics.isPresent() && others.isPresent() && !topics.equals(others)) {
        return OptionalLong.of(start - 1);
      }
    }
    NavigableMap<Long, RecordBatch> ours = new TreeMap<>();
    batches().forEach(batch -> ours.put(batch.baseOffset(), batch));
    for (RecordBatch theirs : copy.batches()) {
      var same = ours.floorEntry(theirs.lastOffset());
      if (theirs.nextOffset() <= copy.reach.acknowledged()
          && same != null
          && same.getValue().lastOffset() >= theirs.baseOffset()
          && same.getValue().checksum() != theirs.checksum()) {
        return OptionalLong.of(theirs.baseOffset());
      }
    }
    return OptionalLong.empty();
  }

  /** Whether a copy has topics up to the end of this one's snapshot, and this knows none. */
  boolean hasNoTraceOf(MetadataCopy copy) throws IOException {
    Set<Uuid> theirs =
        copy.last().to() < snapshotEnd()
            ? copy.filledFrom(List.of(copy)).partitions().topicsAliveOrDeleted()
            : copy.topicsAt(snapshotEnd()).orElse(Set.of());
    return !theirs.isEmpty() && Collections.disjoint(theirs, partitions().topicsAliveOrDeleted());
  }

  /**
   * Empty if the snapshot ends later, or a batch before the offset is missing. A batch across the
   * offset counts whole, since only another history's snapshot ends within one.
   */
  private Optional<Set<Uuid>> topicsAt(long offset) throws IOException {
    long reached = snapshotEnd();
    int bytes = 0;
    for (RecordBatch batch : batches()) {
      if (batch.baseOffset() == reached && reached < offset) {
        reached = batch.nextOffset();
        bytes += batch.sizeInBytes();
      } else {
        break;
      }
    }
    if (reached < offset || snapshotEnd() > offset) {
      return Optional.empty();
    }
    return Optional.of(replay(Arrays.copyOf(batches, bytes)).topics());
  }

  private long snapshotEnd() {
    return spans.get(0).to();
  }

  private Iterable<MutableRecordBatch> batches() {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(batches)).batches();
  }

  /** Whether there is no trace of a record, as in a new cluster. */
  boolean isBlank() {
    return last().to() == 0 && furthest.to() <= 0;
  }

  /** Whether the files of a copy hold batches or a snapshot that are of no use to it. */
  boolean isDamaged() {
    return !filledFrom(List.of(this)).last().equals(last())
        || BY_PROGRESS.compare(last(), furthest) < 0;
  }

  private MetadataCopy filledFrom(List<MetadataCopy> copies) {
    MetadataCopy base =
        Collections.max(copies, Comparator.comparingLong(MetadataCopy::snapshotEnd));
    long start = base.snapshotEnd();
    NavigableMap<Long, MutableRecordBatch> known = new TreeMap<>();
    for (MetadataCopy copy : copies) {
      long agreed = Span.agreement(spans, copy.spans);
      for (var batch : copy.batches()) {
        if (batch.nextOffset() > start && batch.nextOffset() <= agreed) {
          known.put(batch.baseOffset(), batch);
        }
      }
    }
    List<Span> joined = new ArrayList<>();
    var bytes = new ByteBufferOutputStream(batches.length);
    Span last = base.spans.get(0);
    for (MutableRecordBatch batch : known.values()) {
      if (batch.baseOffset() > last.to() || batch.partitionLeaderEpoch() < last.epoch()) {
        break;
      }
      batch.writeTo(bytes);
      last = new Span(last.to(), batch.nextOffset(), batch.partitionLeaderEpoch());
      last.addTo(joined);
    }
    joined.add(0, base.spans.get(0));
    return new MetadataCopy(
        base.snapshot, Utils.toArray(bytes.buffer().flip()), joined, RecordedLogEnd.NONE, last);
  }

  /** Oldest first. */
  static List<Path> snapshots(Path log) throws IOException {
    return SmallFiles.list(log, "\\d{20}-0\\d{9}\\.checkpoint");
  }

  Span last() {
    return spans.get(spans.size() - 1);
  }

  PartitionStates partitions() throws IOException {
    return replay(batches);
  }

  private PartitionStates replay(byte[] afterSnapshot) throws IOException {
    PartitionStates partitions = new PartitionStates();
    partitions.replay(snapshot);
    partitions.replay(afterSnapshot);
    return partitions;
  }

  /** Fills an empty folder. */
  void store(Path log, FolderIdentity identity) throws IOException {
    Span start = spans.get(0);
    if (start.to() == 0) {
      identity.found(log);
    } else {
      Files.write(
          log.resolve("%020d-%010d.checkpoint".formatted(start.to(), start.epoch())), snapshot);
    }
    if (batches.length > 0) {
      long first = ByteBuffer.wrap(batches).getLong();
      Files.write(KafkaSegment.path(log, first), batches);
      Epochs.write(log, first, spans.subList(1, spans.size()));
    }
    SmallFiles.write(
        log.resolve(FolderSurvey.TOPIC_ID), PartitionStates.idFile(Uuid.METADATA_TOPIC_ID));
  }

  void write(DataOutputStream out) throws IOException {
    for (byte[] bytes : List.of(snapshot, batches)) {
      out.writeInt(bytes.length);
      out.write(bytes);
    }
    Span.write(spans, out);
    reach.write(out);
    Span.write(List.of(furthest), out);
  }

  static MetadataCopy receive(DataInputStream in) throws IOException {
    return new MetadataCopy(
        in.readNBytes(in.readInt()),
        in.readNBytes(in.readInt()),
        Span.read(in),
        RecordedLogEnd.read(in),
        Span.read(in).get(0));
  }

  /** Its batches lead from a header to a footer. */
  private static boolean isWhole(Path snapshot) throws IOException {
    try (KafkaSegment file = new KafkaSegment(snapshot, 0)) {
      if (!file.scan(KafkaSegment.OPEN, new Epochs(), GapList.none()).whole()) {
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
