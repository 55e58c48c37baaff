package takt.broker;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.toSet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegment;
import takt.broker.KafkaSegment.Batch;

/**
 * Writes the lists of {@link GapList}. Where it can, it takes the batches as they are stored, and
 * not as a disk gives them back. Nothing is synced, since a lost entry only spares a check. For one
 * thread.
 */
final class GapWriter {
  private static final int BUFFER_BYTES = 64 << 10;

  private final Path file;
  private final ByteArrayOutputStream entries = new ByteArrayOutputStream();

  /** Where the last batch ended. */
  private long end;

  private GapWriter(Path file, long end) {
    this.file = file;
    this.end = end;
  }

  /**
   * Begins a segment's whole list, which counts once it is {@link #install installed}.
   *
   * @param writer tells the drafts of several threads apart
   */
  static GapWriter draft(Path segment, String writer) throws IOException {
    Path file = KafkaSegment.beside(segment, GapList.SUFFIX + "." + writer);
    Files.deleteIfExists(file);
    return new GapWriter(file, KafkaSegment.baseOffset(segment));
  }

  /** Drafts the list of a segment that has just passed its scan, as one of a rebuilt log. */
  static GapWriter draftAsFound(Path segment, long endOffset) throws IOException {
    GapWriter draft = draft(segment, "found");
    try (KafkaSegment batches = new KafkaSegment(segment)) {
      for (long position = 0; position < batches.sizeBytes(); ) {
        Batch batch = batches.at(position);
        if (batch == null) {
          throw new IOException(segment + " has changed since its scan");
        }
        draft.add(batch.offset(), batch.nextOffset());
        position = batch.end();
      }
    }
    draft.endAt(endOffset);
    return draft;
  }

  /**
   * Appends to a log, and lists the gaps. A follower copies its leader's gaps, and after a
   * truncation it may get records where another leader had none.
   */
  static void append(LocalLog log, long lastOffset, MemoryRecords records) throws IOException {
    if (records.sizeInBytes() == 0 || !Guards.OWNERS.containsKey(log.parentDir())) {
      log.append(lastOffset, records);
      return;
    }
    long end = log.logEndOffset();
    long first = records.batches().iterator().next().baseOffset();
    LogSegment active = log.segments().activeSegment();
    Path newest = Guards.pathOf(active);
    Path before = Guards.pathOf(log.segments().floorSegment(end - 1).orElse(active));
    GapList.cut(newest, first);
    if (!before.equals(newest)) {
      GapList.cut(before, first);
      new GapWriter(GapList.beside(before), end).endAt(first);
    }
    log.append(lastOffset, records);
    GapWriter list = new GapWriter(GapList.beside(newest), end);
    list.add(records);
    list.flush();
  }

  /** Deletes the drafts in a stopped broker's log, and the lists of segments that are gone. */
  static void clear(Path log, List<Path> segments) throws IOException {
    var kept = segments.stream().map(GapList::beside).collect(toSet());
    for (Path file : SmallFiles.list(log, "\\d{20}\\.gaps.*")) {
      if (!kept.contains(file)) {
        Files.delete(file);
      }
    }
  }

  void add(MemoryRecords records) throws IOException {
    for (RecordBatch batch : records.batches()) {
      add(batch.baseOffset(), batch.nextOffset());
    }
  }

  /** Adds the gap before the next segment, unless that is {@link KafkaSegment#OPEN}. */
  void endAt(long endOffset) throws IOException {
    if (endOffset != KafkaSegment.OPEN) {
      add(endOffset, endOffset);
    }
    flush();
  }

  /** Makes a draft its segment's list. A segment without gaps keeps what it has. */
  void install() throws IOException {
    if (Files.exists(file)) {
      Files.move(file, GapList.beside(file), ATOMIC_MOVE);
    }
  }

  private void add(long offset, long nextOffset) throws IOException {
    GapList.encode(end, offset, entries);
    end = nextOffset;
    if (entries.size() >= BUFFER_BYTES) {
      flush();
    }
  }

  private void flush() throws IOException {
    if (entries.size() > 0) {
      Files.write(file, entries.toByteArray(), CREATE, APPEND);
      entries.reset();
    }
  }
}
