package takt.runtime.migrations;

import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Step;
import takt.runtime.exec.Stage;
import takt.runtime.time.Follower;
import takt.runtime.time.Front;

/**
 * Chooses the {@link Follower} of a job's semantics. Each earlier one stores and digests a record
 * of its own, which becomes a {@link Front} when it is read.
 */
public final class Followers {
  /** A front as earlier semantics store it. */
  interface StoredFront {
    Front front();
  }

  private Followers() {}

  public static Class<? extends Record> storedType(Semantics semantics) {
    if (Rule.HISTORY_IS_WAITED_FOR.holdsIn(semantics)) {
      return Front.class;
    } else if (Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(semantics)) {
      return FollowerV5.Stored.class;
    } else if (Rule.LEAPS_MAY_BE_OUTNUMBERED.holdsIn(semantics)) {
      return FollowerV3.Stored.class;
    }
    return Rule.LEAPS_WAIT_FOR_VOTES.holdsIn(semantics)
        ? FollowerV2.Stored.class
        : FollowerV1.Stored.class;
  }

  /** For a partition, in the stage's current batch. */
  public static Follower of(Stage stage, int partition, Front front, long lagMs) {
    Semantics semantics = stage.semantics();
    Step step = stage.frame.step();
    if (!Rule.LEAPS_WAIT_FOR_VOTES.holdsIn(semantics)) {
      return new FollowerV1(front, step, lagMs);
    }
    boolean hasArrivalTimes = stage.hasArrivalTimes(partition);
    if (Rule.HISTORY_IS_WAITED_FOR.holdsIn(semantics)) {
      return new Follower(front, step, lagMs, hasArrivalTimes);
    } else if (Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(semantics)) {
      return new FollowerV5(front, step, lagMs, hasArrivalTimes);
    }
    return Rule.LEAPS_MAY_BE_OUTNUMBERED.holdsIn(semantics)
        ? new FollowerV3(front, step, lagMs, hasArrivalTimes)
        : new FollowerV2(front, step, lagMs, hasArrivalTimes);
  }

  /** Takes a value of a {@link #storedType}. */
  public static Front frontOf(Object stored) {
    return stored instanceof Front front ? front : ((StoredFront) stored).front();
  }
}
