package takt.server.ingest;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.client.InputProgress;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.kafka.source.TopicIngest;
import takt.kafka.source.schemas.TopicLayout;

/**
 * How many records wait for one source of a job, as last measured, and since taken in. Thread-safe.
 */
final class SourceBacklog {
  /** Empty if the source has no name. */
  final String source;

  final TopicIngest topicIngest;
  final String pinned;
  final TopicLayout layout;

  /** How many requests for the job are under way. */
  final AtomicInteger requests = new AtomicInteger();

  /** Whether this leader has made sure that the job's hold on its input lasts. */
  volatile boolean held;

  private final TaktClient client;
  private final ProducerQuota producers = new ProducerQuota();
  private final AtomicLong admitted = new AtomicLong();

  /** The measured backlog, less what had been admitted when the measurement began. */
  private volatile long base;

  private volatile InputProgress progress = InputProgress.NONE;
  private volatile boolean measured;
  private volatile double quota = TopicIngest.NO_QUOTA;
  private volatile JobRecord job;
  private volatile @Nullable String lost;

  SourceBacklog(JobRecord job, Endpoint.Member part, TaktClient client) throws IOException {
    this.client = client;
    source = part.name();
    pinned = part.pinned();
    layout = TopicLayout.of(pinned);
    this.job = job;
    topicIngest =
        new TopicIngest(
            part.pinned(),
            Endpoint.partName(job.spec().name(), source),
            job.id(),
            job.spec().settings().rereadMs());
  }

  /** Tells this source from all others, for messages and tasks. */
  String title() {
    return "job '%s' (%d)".formatted(Endpoint.partName(job.spec().name(), source), job.id());
  }

  JobRecord job() {
    return job;
  }

  FieldsInForce fields() throws IOException {
    return FieldsInForce.of(job, index(), layout, System.currentTimeMillis());
  }

  /** Its place among the job's sources. */
  private int index() {
    return job.spec().source().parts().stream().map(Endpoint.Member::name).toList().indexOf(source);
  }

  /** Why the job can no longer read its topic, as last measured. */
  Optional<String> lost() {
    return Optional.ofNullable(lost);
  }

  void update(JobRecord now) {
    job = now;
  }

  /** Whether the job will read no new input, unless it is resumed. */
  boolean hasEnded() {
    return topicIngest.isRange()
        || job.state() == JobState.CANCELLED
        || job.state() == JobState.FINISHED;
  }

  void hold() throws IOException {
    topicIngest.keepJob();
    held = true;
  }

  void measure() throws IOException {
    long before = admitted.get();
    long records;
    try {
      records = count();
    } catch (InputLostException e) {
      lost = e.getMessage();
      throw e;
    }
    lost = null;
    base = records - before;
    measured = true;
    quota = producers.after(records, topicIngest.bound(), System.nanoTime() / 1_000_000);
  }

  /**
   * The job's consumer group stands in for its commit log, whose older parts lie on the workers. It
   * comes second, since one broker alone keeps it.
   */
  private long count() throws IOException {
    Optional<InputProgress> now;
    try {
      now = client.progress(job, progress);
    } catch (TaktException e) {
      throw new IOException(e.getMessage(), e);
    }
    if (now.isEmpty()) {
      return topicIngest.backlog();
    }
    progress = now.get();
    return topicIngest.backlog(now.get().in(index(), job.spec().source().parts().size()));
  }

  /** The bytes a second to which plain producers should be slowed for this job. */
  double quota() {
    return job.state().isActive() && !job.spec().isShadow() ? quota : TopicIngest.NO_QUOTA;
  }

  long records() throws IOException {
    if (!measured) {
      measure();
    }
    return base + admitted.get();
  }

  /** Like {@link #records}, but it measures nothing, and gives 0 if it does not know. */
  long lastKnown() {
    return measured && !hasEnded() ? Math.max(0, base + admitted.get()) : 0;
  }

  void admit(int records) {
    admitted.addAndGet(records);
  }
}
