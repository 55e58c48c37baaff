package takt.runtime.time;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.api.Windows;

/**
 * How far one partition's event time has come.
 *
 * @param lastMs with {@code secondMs} and {@code thirdMs}, the times of its last three records
 * @param firstBatch the one that had its first record
 * @param usualStepMs how far apart its records have lately been, if they are sparse; otherwise 0
 * @param records how many it has had, up to {@link #MAX_RECORDS} unless a leap is waiting
 * @param widestStepMs the widest leap that it has followed on few votes; it fades with each record
 * @param leaps those that do not count yet, lowest first; null in state of version 1
 * @param moves how often it has gone forward, once for each batch and leap; only the first few
 *     count
 * @param resumptions those that had not settled when its latest record came, oldest first; null in
 *     state from before semantics V4
 * @param earliestMs the least time of all its records; meaningless in state from before V4
 * @param historyEndBatch the one after the last in which it brought history; 0 if it never has, and
 *     in state from before V6
 */
public record Front(
    long timeMs,
    long movedBatch,
    long heardBatch,
    long lastMs,
    long secondMs,
    long thirdMs,
    long firstBatch,
    long usualStepMs,
    int records,
    long widestStepMs,
    @Nullable List<Leap> leaps,
    int moves,
    @Nullable List<Resumption> resumptions,
    long earliestMs,
    long historyEndBatch) {
  /** Below every time, and far enough from the end of the range to add and subtract. */
  static final long UNKNOWN = -4 * Windows.MAX_MS;

  /** A leap that this many records have followed outweighs any number before it. */
  static final int MAX_RECORDS = 100_000;

  static Front firstHeardIn(long batch) {
    return new Front(
        UNKNOWN, 0, 0, UNKNOWN, UNKNOWN, UNKNOWN, batch, 0, 0, 0, List.of(), 0, List.of(), UNKNOWN,
        0);
  }

  /** The least time that it remembers, or {@link #UNKNOWN}. */
  long earliestKnownMs() {
    return resumptions != null
        ? earliestMs
        : LongStream.of(timeMs, lastMs, secondMs, thirdMs)
            .filter(ms -> ms != UNKNOWN)
            .min()
            .orElse(UNKNOWN);
  }

  List<Resumption> recentResumptions() {
    return resumptions == null ? List.of() : resumptions;
  }
}
