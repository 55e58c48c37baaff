package takt.kafka.source.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.connectors.Pins;
import takt.kafka.ingest.OpenClaims;
import takt.kafka.source.InputTopic;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.fetch.TopicScan;

/**
 * Where a job stood in a topic, in terms that hold in a mirror too. A position's witness would not
 * do, since it covers the offset, and its 21 bits would match by chance in a long search.
 *
 * @param partitions one for each position, in their order
 * @param hasTransactions whether any producer of the topic is known to use them
 * @param hasKeys whether the topic has taken requests with idempotency keys
 */
public record Landmarks(
    String topicId,
    List<Landmark> partitions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasTransactions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Aborted aborted,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasKeys) {
  private static final int VERSION = 3;

  /** How many offsets on each side of a position are read to choose its landmark. */
  private static final int NEAR = 64;

  private static final int WIDENING = 16;

  /**
   * How far a landmark's copies are counted on each side. One timestamp from the future can put a
   * millisecond's start anywhere in the log, and an archive looks at each checkpoint.
   */
  private static final long COUNTED_BYTES = 4 << 20;

  /**
   * The last record before a position, or if the partition has none, the first after it.
   *
   * @param timeMs its timestamp, or when the partition was found empty
   * @param alike how many of the partition's records have that timestamp and checksum; 0 in an
   *     empty partition
   * @param before how many of those lie before the position
   * @param isAmbiguous whether it may have had more before the position than were counted
   */
  public record Landmark(
      long timeMs,
      long checksum,
      int alike,
      int before,
      @JsonProperty("is_ambiguous") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
          boolean isAmbiguous) {
    boolean isOf(TopicRecord record) {
      return record.timeMs() == timeMs && checksumOf(record) == checksum;
    }
  }

  /** A record near a position that a transaction has aborted. A sound mirror lacks it. */
  public record Aborted(int partition, long timeMs, long checksum) {
    boolean isOf(TopicRecord record) {
      return record.timeMs() == timeMs && checksumOf(record) == checksum;
    }
  }

  /** Blocks. */
  public static Landmarks of(InputTopic topic, List<Position> positions) throws IOException {
    List<Landmark> all = new ArrayList<>();
    long nowMs = System.currentTimeMillis();
    boolean hasTransactions = false;
    Aborted aborted = null;
    try (TopicScan scan = new TopicScan(topic)) {
      for (Position at : positions) {
        TransactionSigns signs = new TransactionSigns();
        List<TopicRecord> near = near(scan, at, signs);
        hasTransactions |= signs.hasAny();
        aborted = aborted != null ? aborted : unlikeAny(near, at.partition(), signs.aborted());
        List<TopicRecord> before = near.stream().filter(one -> one.offset() < at.offset()).toList();
        if (near.isEmpty()) {
          all.add(new Landmark(nowMs, 0, 0, 0, false));
          continue;
        }
        TopicRecord chosen = near.get(Math.max(0, before.size() - 1));
        all.add(counted(scan, at, chosen));
      }
      hasTransactions = hasTransactions || TransactionSigns.areOnBrokers(topic, scan.partitions);
    }
    String id = topic.pinned.topicId();
    return new Landmarks(
        id, all, hasTransactions, aborted, OpenClaims.wereMadeFor(topic.topics(), id));
  }

  /** Counts from the first record of the millisecond, as the search of a mirror does. */
  private static Landmark counted(TopicScan scan, Position at, TopicRecord chosen)
      throws IOException {
    int partition = at.partition();
    Landmark its = new Landmark(chosen.timeMs(), checksumOf(chosen), 0, 0, false);
    long first = Math.min(chosen.offset(), scan.firstFrom(partition, its.timeMs));
    long from =
        Math.max(
            first,
            chosen.offset() - first <= NEAR
                ? scan.start(partition)
                : scan.bytesBefore(partition, chosen.offset(), COUNTED_BYTES));
    int[] alikeAndBefore = {0, 0};
    long[] bytesAfter = {0};
    scan.read(
        partition,
        from,
        Long.MAX_VALUE,
        at.offset() - from <= NEAR ? TopicScan.GLANCE_BYTES : Fetches.limitBytes(1),
        record -> {
          boolean isBefore = record.offset() < at.offset();
          if (its.isOf(record)) {
            alikeAndBefore[0]++;
            alikeAndBefore[1] += isBefore ? 1 : 0;
          }
          bytesAfter[0] += isBefore ? 0 : CutRules.weight(record);
          return record.offset() < at.offset() + NEAR
              || (record.timeMs() == its.timeMs && bytesAfter[0] < COUNTED_BYTES);
        });
    // Unless a record of an earlier time is left, the millisecond's first may have been trimmed.
    long start = scan.start(partition);
    boolean isAmbiguous =
        from > Math.max(first, start) || (start > 0 && !isAfterARecord(scan, partition, first));
    return new Landmark(
        its.timeMs, its.checksum, alikeAndBefore[0], alikeAndBefore[1], isAmbiguous);
  }

  private static boolean isAfterARecord(TopicScan scan, int partition, long offset)
      throws IOException {
    return scan.firstFrom(partition, 0) < offset;
  }

  /** A producer may send an aborted record again, with its timestamp, and commit it. */
  private static @Nullable Aborted unlikeAny(
      List<TopicRecord> committed, int partition, @Nullable TopicRecord record) {
    Aborted its =
        record == null ? null : new Aborted(partition, record.timeMs(), checksumOf(record));
    return its == null || committed.stream().anyMatch(its::isOf) ? null : its;
  }

  /** Aborted transactions may fill any number of offsets before the position. */
  private static List<TopicRecord> near(TopicScan scan, Position at, TransactionSigns signs)
      throws IOException {
    long start = scan.start(at.partition());
    if (start > at.offset()) {
      throw new IOException(
          "partition %d of the input no longer has offset %d"
              .formatted(at.partition(), at.offset()));
    }
    for (long width = NEAR; ; width *= WIDENING) {
      long from = Math.max(start, at.offset() - width);
      Deque<TopicRecord> near = new ArrayDeque<>();
      Cursor cursor = scan.cursor(at.partition(), from, TopicScan.GLANCE_BYTES);
      cursor.watcher = signs;
      scan.read(
          cursor,
          at.offset() + NEAR,
          record -> {
            if (near.size() == NEAR && record.offset() < at.offset()) {
              near.removeFirst();
            }
            return near.add(record);
          });
      if (from == start || (!near.isEmpty() && near.getFirst().offset() < at.offset())) {
        return List.copyOf(near);
      }
    }
  }

  /** The value's CRC-32C and CRC-32. */
  static long checksumOf(TopicRecord record) {
    long both = 0;
    for (Checksum sum : List.of(new CRC32C(), new CRC32())) {
      sum.update(record.bytes(), record.start(), record.length());
      both = (both << Integer.SIZE) | sum.getValue();
    }
    return both;
  }

  public static Landmarks read(String text) throws IOException {
    return Pins.read(text, VERSION, Landmarks.class);
  }

  public String write() throws IOException {
    boolean isAmbiguous = partitions.stream().anyMatch(Landmark::isAmbiguous);
    return Pins.write(hasKeys ? VERSION : isAmbiguous ? 2 : 1, this);
  }
}
