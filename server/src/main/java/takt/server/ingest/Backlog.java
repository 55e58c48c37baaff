package takt.server.ingest;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.kafka.source.Inlet;

/** How many records wait for one job, as last measured, and since taken in. Thread-safe. */
final class Backlog {
  final Inlet inlet;

  /** How many requests for the job are under way. */
  final AtomicInteger requests = new AtomicInteger();

  private final AtomicLong admitted = new AtomicLong();

  /** The measured backlog, less what had been admitted when the measurement began. */
  private volatile long base;

  private volatile boolean measured;
  private volatile boolean over;
  private volatile JobRecord job;

  Backlog(JobRecord job) throws IOException {
    this.job = job;
    inlet = new Inlet(job.spec().source().pinned(), job.spec().name(), job.id());
  }

  JobRecord job() {
    return job;
  }

  void update(JobRecord now) {
    job = now;
  }

  /** Whether the job will read no more, unless it is resumed. */
  boolean hasEnded() {
    return job.state() == JobState.CANCELLED || job.state() == JobState.FINISHED;
  }

  void measure() throws IOException {
    long before = admitted.get();
    long records = inlet.backlog();
    base = records - before;
    measured = true;
    // Producers are let go only well below the bound, since each change costs a metadata write.
    over = records > (over ? inlet.bound() - inlet.bound() / 4 : inlet.bound());
  }

  /** Whether plain producers should be slowed for this job. */
  boolean presses() {
    return over && job.state().isActive();
  }

  long records() throws IOException {
    if (!measured) {
      measure();
    }
    return base + admitted.get();
  }

  void admit(int records) {
    admitted.addAndGet(records);
  }
}
