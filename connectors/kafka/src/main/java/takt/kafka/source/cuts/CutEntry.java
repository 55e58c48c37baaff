package takt.kafka.source.cuts;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.kafka.source.fetch.TopicRecord;

/**
 * A record of a topic of cuts: the {@linkplain Seal seals} that one process proposes for the input
 * partitions that share one log.
 *
 * @param origin repeated in each entry, so that it lasts as long as any cut does
 * @param logs how many partitions the topic of cuts has
 * @param partitions how many of the input's partitions the writer's job reads; 0 in an offer
 * @param seals by the input's partition
 * @param untilMs these seals close no batch that ends later, and none of them has a later time
 * @param graceMs the least that the writer waits before it closes a batch by its clock
 */
public record CutEntry(
    TopicOrigin origin,
    int logs,
    int partitions,
    Map<Integer, Seal> seals,
    long untilMs,
    long graceMs) {
  /** "cut", and then the version. */
  private static final int MAGIC = 0x63757400;

  private static final int VERSION = 1;
  private static final int MAX_HEAD_BYTES = 50;
  private static final int MAX_SEAL_BYTES = 25;

  /** The grace of a writer that closes no batch by its clock. */
  private static final long NO_GRACE = Integer.MAX_VALUE;

  public CutEntry {
    untilMs = Math.max(untilMs, highestMs(seals));
  }

  /**
   * An <em>offer</em>: an entry that proposes an origin and decides no cut. A submit writes one,
   * and every log starts with one.
   *
   * @param lostBefore by partition, how far jobs had read before the log began
   */
  static CutEntry offering(TopicOrigin origin, Map<Integer, Long> lostBefore) {
    Map<Integer, Seal> marks = new HashMap<>();
    lostBefore.forEach((partition, offset) -> marks.put(partition, new Seal(offset, 0)));
    return new CutEntry(origin, 0, 0, marks, 0, 0);
  }

  /** The entry with which a range seals its end. */
  static CutEntry ofRange(TopicOrigin origin, int logs, int partitions, Map<Integer, Seal> seals) {
    return new CutEntry(origin, logs, partitions, seals, 0, NO_GRACE);
  }

  /** Whether a job wrote it that seals its input batch by batch. */
  boolean isOfLiveJob() {
    return !isOffer() && graceMs != NO_GRACE;
  }

  public boolean isOffer() {
    return partitions == 0;
  }

  /** The offset of a partition before which jobs have made cuts that the log lacks. */
  long lostBefore(int partition) {
    Seal mark = seals.get(partition);
    return (isOffer() && mark != null) ? mark.offset() : 0;
  }

  /**
   * The seal that this entry gives a partition of its log, if any. The writer's job cuts its
   * batches without the partitions that it does not know yet, so those are sealed where they stand.
   * They were made after the first submit, so their time is no earlier than that, and they are no
   * part of the backlog that holds watermarks back.
   */
  public @Nullable Seal sealOf(int partition) {
    if (isOffer()) {
      return null;
    }
    return partition < partitions
        ? seals.get(partition)
        : new Seal(0, Math.max(untilMs, origin.firstSubmitMs()), true);
  }

  /** The highest time of a seal. */
  long latestMs() {
    return highestMs(seals);
  }

  private static long highestMs(Map<Integer, Seal> seals) {
    return seals.values().stream().mapToLong(Seal::timeMs).max().orElse(0);
  }

  /** Passes over records that something else wrote. */
  public static List<CutEntry> readAll(List<TopicRecord> messages) throws IOException {
    List<CutEntry> entries = new ArrayList<>(messages.size());
    for (TopicRecord message : messages) {
      CutEntry entry = read(ByteBuffer.wrap(message.bytes(), message.start(), message.length()));
      if (entry != null) {
        // Only a log's first offer says which cuts are lost. A later one is from a submit that lost
        // the race, and may have counted batches whose cuts are in the log.
        entries.add(
            entry.isOffer() && message.offset() > 0 ? offering(entry.origin, Map.of()) : entry);
      }
    }
    return entries;
  }

  private static @Nullable CutEntry read(ByteBuffer in) throws InputLostException {
    try {
      int version = in.getInt() - MAGIC;
      if (version > VERSION && version < ' ') {
        throw new InputLostException(
            "the input's cuts are stored in version %d, and this Takt reads version %d: upgrade Takt"
                .formatted(version, VERSION));
      }
      return version == VERSION ? readBody(in) : null;
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      return null;
    }
  }

  private static CutEntry readBody(ByteBuffer in) {
    TopicOrigin origin = new TopicOrigin(in.getLong(), in.getLong());
    int logs = ByteUtils.readVarint(in);
    int partitions = ByteUtils.readVarint(in);
    long beyondMs = ByteUtils.readVarlong(in);
    long graceMs = ByteUtils.readVarlong(in);
    Map<Integer, Seal> seals = new HashMap<>();
    int partition = 0;
    long timeMs = 0;
    while (in.hasRemaining()) {
      partition += ByteUtils.readVarint(in);
      long offset = ByteUtils.readVarlong(in);
      timeMs += ByteUtils.readVarlong(in);
      seals.put(partition, new Seal(offset, timeMs));
    }
    return new CutEntry(origin, logs, partitions, seals, highestMs(seals) + beyondMs, graceMs);
  }

  public byte[] toBytes() {
    ByteBuffer out = ByteBuffer.allocate(MAX_HEAD_BYTES + MAX_SEAL_BYTES * seals.size());
    out.putInt(MAGIC + VERSION).putLong(origin.openMs()).putLong(origin.firstSubmitMs());
    ByteUtils.writeVarint(logs, out);
    ByteUtils.writeVarint(partitions, out);
    ByteUtils.writeVarlong(untilMs - highestMs(seals), out);
    ByteUtils.writeVarlong(graceMs, out);
    int partition = 0;
    long timeMs = 0;
    for (var each : new TreeMap<>(seals).entrySet()) {
      ByteUtils.writeVarint(each.getKey() - partition, out);
      ByteUtils.writeVarlong(each.getValue().offset(), out);
      ByteUtils.writeVarlong(each.getValue().timeMs() - timeMs, out);
      partition = each.getKey();
      timeMs = each.getValue().timeMs();
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  /**
   * Its timestamp is never below its times, which lets a reader find its first seal by timestamp.
   */
  SimpleRecord toRecord(long nowMs) {
    return new SimpleRecord(Math.max(nowMs, untilMs), toBytes());
  }
}
