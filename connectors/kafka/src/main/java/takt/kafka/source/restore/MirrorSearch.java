package takt.kafka.source.restore;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.api.connector.Position;
import takt.kafka.source.InputTopic;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.fetch.TopicScan;

/** Finds a job's positions in a mirror of its topic, by their {@link Landmarks}. Blocks. */
public record MirrorSearch(InputTopic mirror, boolean acceptsInexact, Consumer<String> notices) {
  /**
   * For {@code accept=}. It gains a job on a mirror that lacks or repeats records, or may have
   * aborted ones; there is no figure, since the job is otherwise refused. Off because records may
   * then be missed or scored twice. Turn it on if there is no better mirror, or if you know what
   * Takt cannot check. See journal/bugs/N616-mirror-with-other-records.md.
   */
  public static final String RISK = "inexact_mirror";

  /**
   * For {@code accept=}. It gains a job with its state where the submit is otherwise refused. Off
   * because a skipped record could be scored. Turn it on once you know that this cannot happen. See
   * journal/bugs/R5-A17-restores-prove-or-refuse.md.
   */
  public static final String LOST_SKIPS = "lost_skips";

  /**
   * How much of the whole mirror is searched for repeats, on each side of the places. A mirror that
   * restarts repeats what came since it last stored its progress, which MirrorMaker does once a
   * minute.
   */
  private static final long REPEATS_WITHIN_BYTES = 512 << 20;

  public List<Position> find(List<Position> positions, Landmarks landmarks) throws IOException {
    List<Position> found = new ArrayList<>();
    try (TopicScan scan = new TopicScan(mirror)) {
      int needed = positions.stream().mapToInt(Position::partition).max().orElse(0) + 1;
      if (scan.partitions < needed) {
        throw new IllegalArgumentException(
            "topic '%s' is not the exported job's, and no mirror of that either: it has %d partitions, and the job read %d"
                .formatted(mirror.pinned.topic(), scan.partitions, needed));
      }
      for (Position at : positions) {
        Landmarks.Landmark landmark = landmarks.partitions().get(found.size());
        found.add(Marks.movedTo(at, offsetOf(at, landmark, scan)));
      }
      checkAborts(landmarks, scan);
    }
    return found;
  }

  private long offsetOf(Position at, Landmarks.Landmark landmark, TopicScan scan)
      throws IOException {
    int partition = at.partition();
    if (at.offset() == 0 && scan.start(partition) == 0 && landmark.alike() == 0) {
      return unrepeated(partition, 0, scan);
    }
    long from = scan.firstFrom(partition, landmark.timeMs());
    if (landmark.alike() == 0) {
      return from == at.offset()
          ? unrepeated(partition, from, scan)
          : inexact(at, "has no record by which to tell", from);
    }
    List<Long> matches =
        matches(partition, from, landmark.timeMs(), landmark::isOf, landmark.alike(), scan);
    String record = "the record of " + Instant.ofEpochMilli(landmark.timeMs()) + " that marks";
    if (matches.isEmpty()) {
      long next = scan.firstFrom(partition, landmark.timeMs() + Math.min(1, landmark.before()));
      return inexact(at, "lacks " + record, next);
    }
    int before = Math.min(landmark.before(), matches.size());
    long offset = before == 0 ? matches.get(0) : matches.get(before - 1) + 1;
    // A mirror that has kept the topic's offsets leaves no doubt about the place.
    boolean keepsOffset = matches.contains(at.offset() - Math.min(1, before));
    if (matches.size() < landmark.alike()) {
      return inexact(at, "lacks a copy of " + record, offset);
    } else if (landmark.isAmbiguous() && landmark.alike() == 1 && !keepsOffset) {
      return inexact(at, "perhaps lacks a later copy of " + record, offset);
    } else if (landmark.isAmbiguous() && landmark.alike() > 1) {
      return inexact(at, "has too many records like " + record, keepsOffset ? at.offset() : offset);
    } else if (matches.size() > landmark.alike()) {
      return inexact(at, "repeats " + record, keepsOffset ? at.offset() : offset);
    } else if (before > 0
        && offset != at.offset()
        && endsWithin(partition, offset, landmark.timeMs(), scan)) {
      // 0.4.0 counted only 64 offsets back, so the true place may be yet to come.
      return inexact(at, "ends in the very millisecond of " + record, offset);
    }
    return unrepeated(partition, offset, scan);
  }

  /** Whether records follow the place, and none of them is stamped later than this. */
  private static boolean endsWithin(int partition, long place, long timeMs, TopicScan scan)
      throws IOException {
    long[] latestMs = {Long.MIN_VALUE};
    long[] leftBytes = {REPEATS_WITHIN_BYTES / scan.partitions};
    scan.read(
        partition,
        place,
        Long.MAX_VALUE,
        TopicScan.GLANCE_BYTES,
        record -> {
          latestMs[0] = Math.max(latestMs[0], record.timeMs());
          leftBytes[0] -= CutRules.weight(record);
          return latestMs[0] <= timeMs && leftBytes[0] > 0;
        });
    return latestMs[0] == timeMs;
  }

  /**
   * Gives an exact place back, once the records after it have been searched for a repeat. The first
   * copies may lie before it, but a repeat that ends there does no harm.
   */
  private long unrepeated(int partition, long place, TopicScan scan) throws IOException {
    RepeatSearch search = new RepeatSearch();
    long[] leftBytes = {REPEATS_WITHIN_BYTES / scan.partitions};
    long[] last = {-1};
    scan.read(
        partition,
        place < scan.end(partition) ? scan.bytesBefore(partition, place, leftBytes[0]) : place,
        Long.MAX_VALUE,
        Fetches.limitBytes(1),
        record -> {
          boolean isRepeat = search.add(record.timeMs(), Landmarks.checksumOf(record));
          if (record.offset() < place) {
            return true;
          }
          last[0] = record.offset();
          leftBytes[0] -= CutRules.weight(record);
          return !isRepeat && leftBytes[0] > 0;
        });
    if (last[0] >= place && search.isInRepeat()) {
      refuseUnlessAccepted(
          nameOf(partition) + " has the records up to its offset " + last[0] + " twice",
          "to score them twice");
    } else if (leftBytes[0] <= 0) {
      notices.accept(nameOf(partition) + " was searched for repeats only up to offset " + last[0]);
    }
    return place;
  }

  /** A mirror copies all aborted records or none, so one of them shows which it does. */
  private void checkAborts(Landmarks landmarks, TopicScan scan) throws IOException {
    Landmarks.Aborted aborted = landmarks.aborted();
    boolean leavesThemOut = false;
    if (aborted != null) {
      int partition = aborted.partition();
      long from = scan.firstFrom(partition, aborted.timeMs());
      List<Long> copies = matches(partition, from, aborted.timeMs(), aborted::isOf, 0, scan);
      if (!copies.isEmpty()) {
        refuseUnlessAccepted(
            nameOf(partition)
                + " has a record that a transaction aborted, at its offset "
                + copies.get(0),
            "to score such records");
        return;
      }
      leavesThemOut = from > scan.start(partition) && from < scan.end(partition);
    }
    if (landmarks.hasTransactions() && !leavesThemOut) {
      refuseUnlessAccepted(
          "the job's topic had transactions, and nothing shows whether topic '%s' has their aborted records"
              .formatted(mirror.pinned.topic()),
          "if it was copied with isolation.level=read_committed");
    }
  }

  /** The offsets of a record's copies, up to one more than are expected. */
  private static List<Long> matches(
      int partition,
      long from,
      long timeMs,
      Predicate<TopicRecord> isCopy,
      int expected,
      TopicScan scan)
      throws IOException {
    List<Long> matches = new ArrayList<>();
    long[] leftBytes = {REPEATS_WITHIN_BYTES / scan.partitions};
    scan.read(
        partition,
        from,
        Long.MAX_VALUE,
        Fetches.limitBytes(1),
        record -> {
          if (isCopy.test(record)) {
            matches.add(record.offset());
          }
          if (!matches.isEmpty() || record.timeMs() > timeMs) {
            leftBytes[0] -= CutRules.weight(record);
          }
          return leftBytes[0] > 0 && matches.size() <= expected;
        });
    return matches;
  }

  private void refuseUnlessAccepted(String flaw, String when) {
    if (!acceptsInexact) {
      throw new IllegalArgumentException(
          "the source is not the exported job's topic, and may have other records: %s. Use another mirror, or add accept=%s to the address %s"
              .formatted(flaw, RISK, when));
    }
    notices.accept(flaw);
  }

  private String nameOf(int partition) {
    return "partition %d of topic '%s'".formatted(partition, mirror.pinned.topic());
  }

  private long inexact(Position at, String how, long offset) {
    String flaw =
        "%s %s the exported job's place, its offset %d"
            .formatted(nameOf(at.partition()), how, at.offset());
    if (!acceptsInexact) {
      throw new IllegalArgumentException(
          ("the source is not the exported job's topic, and no exact mirror of it: %s. Let the mirror catch up, or submit a new job with start= and a new sink."
                  + " Or add accept=%s to the address to go on at its offset %d, whereby records may be missed or scored twice")
              .formatted(flaw, RISK, offset));
    }
    notices.accept(flaw + "; it goes on at offset " + offset);
    return offset;
  }
}
