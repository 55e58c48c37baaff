package takt.runtime.time;

import takt.api.Timer;
import takt.api.migrations.Rule;
import takt.runtime.Errors;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.RecordGate;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * Gives origins to the records that an operator makes without an input record.
 *
 * <p>The partition is the operator's own, and lies above those of the source and of all operators
 * before it. The offset is the time, and the path starts with the key. Later stages therefore see
 * such records in the same order whichever order they were made in.
 *
 * <p>Once the input has ended, timers fire in rounds, and one may be for an earlier time than the
 * timer that set it. Since semantics V4 the later rounds therefore have the operator's last
 * partition and the last offset, and their paths start with the round, the kind and the time. So
 * does the path of a timer for that very offset. Users still see the time as the offset.
 */
public final class FiringOrigins {
  /** Where a path that {@linkplain #hasTimeInPath has the time} has it. */
  public static final int TIME_WORD = 2;

  private static final long LAST_OFFSET = Long.MAX_VALUE;

  /** A longer key is cut to this, and followed by its hash. */
  public static final int MAX_KEY_WORDS = 64;

  private static final int RECORDS_PER_DRAIN = 128;

  private final Stage stage;
  private final int firstPartition;
  private final RecordGate gate;
  private int entered;

  /**
   * @param edge one that leads to the operator
   */
  public FiringOrigins(Stage stage, Edge edge) {
    this.stage = stage;
    gate = stage.frame.newGate(Errors.Tally.Kind.FIRINGS, 0);
    firstPartition = Envelope.MAX_PARTITION + 1 + 2 * edge.id();
  }

  /** Holds only since semantics V4. */
  public static boolean hasTimeInPath(long partition, long offset) {
    return offset == LAST_OFFSET && partition > Envelope.MAX_PARTITION;
  }

  /** The edge whose operator has this partition. */
  public static int edgeOf(int partition) {
    return (partition - Envelope.MAX_PARTITION - 1) / 2;
  }

  /** See {@link RecordGate#expect}. */
  void expect() {
    gate.expect();
  }

  /** Starts on a new record, as {@link Frame#enter} does. */
  public void enter(Timer.Kind kind, long timeMs, Words key) {
    enter(0, kind, timeMs, key);
  }

  void enter(int round, Timer.Kind kind, long timeMs, Words key) {
    if (++entered % RECORDS_PER_DRAIN == 0) {
      stage.drainFullTapes();
    }
    stage.countFiring(gate);
    Frame frame = stage.frame;
    int words = key.size - key.at;
    if ((round > 0 || timeMs == LAST_OFFSET)
        && Rule.FIRINGS_HAVE_TIME_IN_PATH.holdsIn(stage.semantics())) {
      frame.enter(firstPartition + (round > 0 ? Timer.Kind.CLOCK : kind).ordinal(), LAST_OFFSET);
      frame.path.add(round);
      frame.path.add(kind.ordinal());
      frame.path.add(timeMs);
    } else {
      frame.enter(firstPartition + kind.ordinal(), timeMs);
    }
    frame.path.add(key.array, key.at, Math.min(words, MAX_KEY_WORDS));
    if (words > MAX_KEY_WORDS) {
      frame.path.add(Hashes.ofKey(key.array, key.at, words));
    }
  }
}
