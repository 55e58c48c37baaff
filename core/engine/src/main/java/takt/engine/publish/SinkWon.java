package takt.engine.publish;

import takt.base.StoredFormat;

/**
 * Says that a job has won a {@code Sink} of several shards, by a commit of shard 0. Until then a
 * job from the same export may win it, so the other shards wait.
 *
 * @param run in which it did. That rises whenever the job ends, since it may then be exported.
 */
public record SinkWon(long run) {
  public static final StoredFormat<SinkWon> FORMAT =
      new StoredFormat<>("won sink", 1, SinkWon.class);

  /** Stands for a sink without an entry. */
  public static final SinkWon NEVER = new SinkWon(-1);

  public boolean isIn(long present) {
    return run == present;
  }

  /** A win of an earlier run may be noted late. */
  public SinkWon orIn(long other) {
    return new SinkWon(Math.max(run, other));
  }
}
