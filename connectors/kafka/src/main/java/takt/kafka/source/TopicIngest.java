package takt.kafka.source;

import static java.util.stream.Collectors.toMap;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import takt.api.connector.LogException;
import takt.api.connector.Position;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.kafka.BrokerRequests;
import takt.kafka.ReservedTopics;
import takt.kafka.TopicEnds;
import takt.kafka.ingest.RequestAppender;
import takt.kafka.ingest.SharedAppenders;
import takt.kafka.source.fetch.FirstRecords;
import takt.kafka.source.restore.LostKeys;
import takt.kafka.source.retention.DeletedJobs;
import takt.kafka.source.retention.InputHold;
import takt.kafka.source.retention.JobProgress;
import takt.kafka.source.retention.RiskWatch;

/**
 * The producers' side of a job's topic. It measures the backlog, slows producers down, and appends
 * HTTP requests. Thread-safe.
 */
public final class TopicIngest implements Closeable {
  /** Knows which jobs have been deleted. */
  public interface Deletions {
    /** Those of these ids that are certainly of deleted jobs. Some may be of other clusters. */
    Set<Long> among(Set<Long> jobs) throws IOException;
  }

  /**
   * For {@code accept=}: HTTP requests need no Idempotency-Key. That gains a round of replication a
   * request. Off because a request that is sent again, as after a timeout, is then stored twice.
   * Turn it on if clients never send again, or the job drops repeats itself. See
   * journal/bugs/W15-resend-without-key.md.
   */
  public static final String KEYLESS = "requests_without_key";

  /** The rate of producers that are not slowed. */
  public static final double NO_QUOTA = Double.POSITIVE_INFINITY;

  private final PinnedTopic pinned;
  private final InputTopic topic;
  private final String jobName;
  private final long jobId;
  private final JobProgress progress;
  private final SharedAppenders.Loan loan;
  private final UsualBacklog usual = new UsualBacklog();
  private final RiskWatch risks;
  private final FirstRecords firsts;
  private volatile int partitions;

  /** Does not wait for the network. */
  public TopicIngest(String pinnedSource, String jobName, long jobId) throws IOException {
    this(pinnedSource, jobName, jobId, 0);
  }

  /** The same, for a job with this {@link takt.api.connector.SourceContext#rereadMs}. */
  public TopicIngest(String pinnedSource, String jobName, long jobId, long rereadMs)
      throws IOException {
    pinned = PinnedTopic.read(pinnedSource);
    topic = new InputTopic(pinned);
    risks = new RiskWatch(topic, rereadMs);
    firsts = new FirstRecords(topic);
    loan = SharedAppenders.borrow(pinned.connection(), pinned.topic(), pinned.topicId());
    partitions = pinned.firstOffsets().size();
    this.jobName = jobName;
    this.jobId = jobId;
    progress = new JobProgress(topic, jobName, jobId);
  }

  public Format format() {
    return Format.named(pinned.format());
  }

  /** In the order of a CSV record's cells. */
  public List<InputField> fields() {
    return pinned.fields();
  }

  /** The id of the Kafka cluster if Takt runs it, or else empty. */
  public String ownCluster() {
    return pinned.ownCluster();
  }

  /** The backlog above which producers are held back. */
  public long bound() {
    return pinned.backlog() == UsualBacklog.CHOSEN ? usual.bound() : pinned.backlog();
  }

  /** Whether the job reads only what the topic had at its submit. */
  public boolean isRange() {
    return pinned.range() != null;
  }

  /** Whether the source's address accepts {@link #KEYLESS}. */
  public boolean takesKeyless() {
    return pinned.takesKeyless();
  }

  /** The brokers' addresses, as the job was given them. */
  public String brokers() {
    return pinned.connection().toString();
  }

  /** How many offsets lie beyond the job's progress, as its consumer group shows it. */
  public long backlog() throws IOException {
    List<Long> ends = ends();
    Map<Integer, Long> offsets = new HashMap<>();
    progress.offsets().forEach((partition, at) -> offsets.put(partition.partition(), at.offset()));
    return backlog(ends, offsets);
  }

  /** How many offsets lie beyond these. It needs no particular broker to be in reach. */
  public long backlog(List<Position> done) throws IOException {
    return backlog(ends(), done.stream().collect(toMap(Position::partition, Position::offset)));
  }

  private long backlog(List<Long> ends, Map<Integer, Long> offsets) {
    long backlog = 0;
    long allDone = 0;
    for (int partition = 0; partition < ends.size(); partition++) {
      long done = Math.max(offsets.getOrDefault(partition, 0L), pinned.firstOffset(partition));
      backlog += Math.max(0, ends.get(partition) - done);
      allDone += done;
    }
    usual.note(allDone, backlog, System.nanoTime() / 1_000_000);
    return backlog;
  }

  private List<Long> ends() throws IOException {
    int count = topic.verify();
    watchSettings();
    partitions = count;
    BrokerRequests wire = topic.links.borrow();
    try {
      return TopicEnds.ofAnyCopy(wire, count);
    } catch (LogException e) {
      throw new IOException("the backlog cannot be measured without " + e.getMessage(), e);
    } catch (KafkaException e) {
      throw topic.links.failure(e);
    } finally {
      topic.links.giveBack(wire);
    }
  }

  /**
   * Keeps {@link #whyUnsafe} current from now on, as a measurement of the backlog does too. May
   * block.
   */
  public void watchSettings() throws IOException {
    risks.start();
  }

  /** Names the settings with which the topic could now lose input, unless they are accepted. */
  public Optional<String> whyUnsafe() {
    return risks.refusal();
  }

  /**
   * Why no request may be stored now: the topic is a sink's list of batches, or is {@linkplain
   * #whyUnsafe unsafe}.
   */
  public Optional<String> whyClosed() {
    return ReservedTopics.isOne(pinned.topic())
        ? Optional.of(
            "Takt keeps its own records in topic '%s', so it takes no input"
                .formatted(pinned.topic()))
        : whyUnsafe();
  }

  /** Why a request with a key that the topic does not know may not be stored now. */
  public Optional<String> whyNoNewKey() {
    return LostKeys.refusal(pinned, System.currentTimeMillis());
  }

  /** A sentence for the job's status while its brokers add replicas, or one sits out. */
  public Optional<String> replicaNotice() {
    return risks.notice();
  }

  public RequestAppender appender() {
    return loan.appender();
  }

  /**
   * Where requests with this key go. Only the job's first partitions count, so it never changes.
   */
  public int partitionOf(String key) {
    return Math.floorMod(key.hashCode(), pinned.firstOffsets().size());
  }

  /** The job reads no record of a partition before this offset. */
  public long firstOffset(int partition) {
    return pinned.firstOffset(partition);
  }

  /** Whether the job begins only after this stored record. It fails with an {@link IOException}. */
  public CompletableFuture<Boolean> passesOver(int partition, long offset) {
    return firsts.passesOver(partition, offset);
  }

  /** Empty unless this machine would stamp a record before the job's start. */
  public Optional<String> whyTooEarly() {
    return System.currentTimeMillis() < pinned.startMs()
        ? Optional.of("this coordinator's clock is before the job's start; set it right")
        : Optional.empty();
  }

  /** How many the topic had when the backlog was last measured. */
  public int partitions() {
    return partitions;
  }

  /** The quotas of this topic's brokers, which must be Takt's. */
  public ProducerQuotas quotas() throws IOException {
    return new ProducerQuotas(topic.topics());
  }

  public String topicName() {
    return pinned.topic();
  }

  /** Makes the hold of an admitted job last, also if it has to wait long for its workers. */
  public void keepJob() throws IOException {
    new InputHold(topic.topics(), pinned, jobName, jobId).confirm();
    progress.announce();
  }

  /** Lets the input of a job that has been deleted be trimmed. May be called again. */
  public void forgetJob() throws IOException {
    forgetJobs(jobs -> Set.of(jobId));
  }

  /** The same for all deleted jobs that have left something on this job's brokers. */
  public void forgetJobs(Deletions deletions) throws IOException {
    DeletedJobs.forget(topic.topics(), deletions, false);
  }

  /** Removes all that a deleted job has left, but for the hold that its archive needs. */
  public void forgetAllButTheHold() throws IOException {
    DeletedJobs.forget(topic.topics(), jobs -> Set.of(jobId), true);
  }

  @Override
  public void close() {
    risks.close();
    topic.close();
    loan.close();
  }
}
