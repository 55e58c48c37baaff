package takt.engine.protocol;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.World;
import takt.engine.job.JobRecord;

/**
 * Writes a line to the {@linkplain World#trace node's trace} for each step that a paced job's
 * batches take on this worker. docs/many-machines.md gives the columns.
 */
public final class BatchTrace {
  /** A step, and what its details are. */
  public enum Step {
    /** A lane has run a stage: stage, round, ms from the close to its task, and busy µs. */
    RAN,
    /**
     * A hop has all its frames: stage, round, hop, the seat that sent last, and the sender and ms
     * of the frame that was longest on its way.
     */
    HOP,
    /** All stages are done. */
    COMPUTED,
    /** The rows are durable, and the cuts confirmed. */
    STORED,
    /** The receipts of this worker and of its children have gone on: 1 at the root, or else 0. */
    REPORTED,
    /**
     * The news of the commit has come: this worker's seat, its place's rank, the number of places,
     * its side and its partner's seat. The last two are -1 if there is none.
     */
    COMMITTED,
    /** This worker, as a publisher, has passed a {@link SinkMilestone}: its number, from 0. */
    SINK
  }

  private final @Nullable Consumer<String> lines;
  private final EventLoop loop;
  private final ClusterClock clock;
  private final JobRecord job;

  public BatchTrace(World world, ClusterClock clock, JobRecord job) {
    lines = job.mode().paced() ? world.trace() : null;
    loop = world.loop();
    this.clock = clock;
    this.job = job;
  }

  public boolean isOn() {
    return lines != null;
  }

  /** Notes that the batches from {@code first} through {@code last} have just taken a step. */
  public void note(Step step, long first, long last, long... details) {
    if (lines == null || first > last) {
      return;
    }
    StringBuilder line = new StringBuilder(96);
    line.append(job.id()).append(' ').append(job.fence().attempt()).append(' ').append(step);
    line.append(' ').append(first).append(' ').append(last);
    line.append(' ').append(clock.micros() - job.closesAtMs(first) * 1000);
    line.append(' ').append(loop.nanos() / 1000);
    for (long detail : details) {
      line.append(' ').append(detail);
    }
    lines.accept(line.toString());
  }

  /** How long after a batch's close a time of the cluster's clock is. */
  public long afterCloseMs(long batch, long atMs) {
    return atMs - job.closesAtMs(batch);
  }
}
