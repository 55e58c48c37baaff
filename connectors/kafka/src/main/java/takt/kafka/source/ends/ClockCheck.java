package takt.kafka.source.ends;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.source.InputTopic;
import takt.kafka.source.Timestamps;
import takt.kafka.source.retention.Groups;
import takt.kafka.source.retention.JobProgress;

/**
 * Keeps a job whose cluster's clock is fast from closing batches for the other jobs of its topic,
 * which would then wait for that time to come. If the brokers agree on an earlier time with another
 * running job or with the topic's producers, the job's readers follow the brokers' clock. Two
 * clocks alone cannot show which is wrong, but where the brokers stamp the records, theirs is the
 * topic's clock. Thread-safe.
 */
public final class ClockCheck {
  /** Clocks that differ by less than this agree. */
  public static final long TOLERANCE_MS = 3_000;

  private static final Logger LOG = LoggerFactory.getLogger(ClockCheck.class);
  private static final long RECHECK_MS = 60_000;
  private static final int ASK_TIMEOUT_MS = 500;
  private static final Duration LISTEN = Duration.ofSeconds(1);

  /** What the last check found. Each offset is a clock's time less that of {@link #steadyMs}. */
  private record Finding(long atMs, long ownOffsetMs, OptionalLong limitOffsetMs) {}

  private final InputTopic input;
  private final int home;
  private final long jobId;
  private final Runnable listening;
  private volatile Finding last = new Finding(steadyMs() - RECHECK_MS, 0, OptionalLong.empty());

  public ClockCheck(InputTopic input, int home, long jobId) {
    this(input, home, jobId, () -> LockSupport.parkNanos(LISTEN.toNanos()));
  }

  /**
   * @param listening lets the time pass in which producers may show theirs
   */
  ClockCheck(InputTopic input, int home, long jobId, Runnable listening) {
    this.listening = listening;
    this.input = input;
    this.home = home;
    this.jobId = jobId;
  }

  /** The clock of a submit, which opens the first batch of an empty topic. */
  public static LongSupplier ofSubmit(Topics topics, Timestamps timestamps, LongSupplier clockMs)
      throws IOException {
    OptionalLong brokersMs = OptionalLong.empty();
    long askedAtMs = clockMs.getAsLong();
    try {
      brokersMs = timestamps == Timestamps.BROKERS ? brokersTimeMs(topics) : brokersMs;
    } catch (KafkaFailure e) {
      LOG.debug("The brokers' time is not known: {}", e.getMessage());
    }
    if (!wasAhead(askedAtMs, brokersMs)) {
      return clockMs;
    }
    long aheadMs = clockMs.getAsLong() - brokersMs.orElseThrow();
    return () -> clockMs.getAsLong() - aheadMs;
  }

  /** Goes by the time of the question, since a pause after the answer makes any clock look fast. */
  private static boolean wasAhead(long askedAtMs, OptionalLong brokersMs) {
    return askedAtMs - brokersMs.orElse(askedAtMs) > TOLERANCE_MS;
  }

  /** The clock by which readers close batches. */
  public LongSupplier limited(LongSupplier clockMs) {
    return () -> Math.min(clockMs.getAsLong(), limitMs());
  }

  /**
   * Whether a seal may be stored whose time lies far beyond the last one's. May ask the brokers.
   *
   * @param reachedMs how far the readers and the stored seals have come
   * @throws IOException when the clock is first found fast, since the readers must then start over
   */
  public boolean allows(long sealMs, long reachedMs, LongSupplier clockMs) throws IOException {
    Finding before = last;
    long ownOffsetMs = clockMs.getAsLong() - steadyMs();
    if (steadyMs() - before.atMs() >= RECHECK_MS
        || ownOffsetMs - before.ownOffsetMs() > TOLERANCE_MS) {
      last = new Finding(steadyMs(), ownOffsetMs, find(ownOffsetMs, reachedMs));
      if (isLimiting() && before.limitOffsetMs().isEmpty()) {
        throw new IOException(
            "this cluster's clock is %d s ahead of the brokers', which the records or another job of %s follow, so batches are closed by the brokers' clock"
                .formatted((clockMs.getAsLong() - limitMs()) / 1_000, input.pinned));
      }
    }
    return sealMs - TOLERANCE_MS <= limitMs();
  }

  /** While it is, every seal is to be shown to {@link #allows}. */
  public boolean isLimiting() {
    return last.limitOffsetMs().isPresent();
  }

  private long limitMs() {
    OptionalLong offsetMs = last.limitOffsetMs();
    return offsetMs.isPresent() ? steadyMs() + offsetMs.getAsLong() : Long.MAX_VALUE;
  }

  private OptionalLong find(long ownOffsetMs, long reachedMs) throws IOException {
    try {
      Topics topics = input.topics();
      long askedAtMs = steadyMs() + ownOffsetMs;
      OptionalLong brokersMs = brokersTimeMs(topics);
      long offsetMs = brokersMs.orElse(0) - steadyMs();
      if (!wasAhead(askedAtMs, brokersMs)) {
        return OptionalLong.empty();
      }
      if (isLimiting()) {
        // Its cuts are final, so it would stand still if it followed a clock that has gone back.
        return OptionalLong.of(Math.max(offsetMs, last.limitOffsetMs().getAsLong()));
      }
      long nowMs = brokersMs.getAsLong();
      // For that reason, records hold back no job that has passed their time.
      boolean hasPassed = reachedMs >= nowMs + TOLERANCE_MS;
      boolean outvoted =
          (!hasPassed && Timestamps.of(topics, input.pinned.topic()) == Timestamps.BROKERS)
              || anotherJobAgrees(topics, nowMs)
              || (!hasPassed && producersAgree(topics, offsetMs));
      return outvoted ? OptionalLong.of(offsetMs) : OptionalLong.empty();
    } catch (KafkaFailure e) {
      LOG.debug("The brokers' time is not known: {}", e.getMessage());
      return last.limitOffsetMs();
    }
  }

  private boolean anotherJobAgrees(Topics topics, long brokersMs) throws IOException {
    Map<Long, Long> others = JobProgress.aliveAtMs(Groups.all(topics), input.pinned.topic(), home);
    others.remove(jobId);
    long oldestMs = brokersMs - 3 * JobProgress.ALIVE_EVERY.toMillis();
    return others.values().stream().anyMatch(ms -> ms > oldestMs && ms < brokersMs + TOLERANCE_MS);
  }

  /** Only a record that is seen to come counts, since an old one can agree with slow brokers. */
  private boolean producersAgree(Topics topics, long brokersOffsetMs) throws IOException {
    long fromMs = steadyMs() + brokersOffsetMs - TOLERANCE_MS;
    long beforeMs = newestRecordMs(topics);
    listening.run();
    long afterMs = newestRecordMs(topics);
    return afterMs > Math.max(beforeMs, fromMs)
        && afterMs < steadyMs() + brokersOffsetMs + TOLERANCE_MS;
  }

  private long newestRecordMs(Topics topics) throws IOException {
    return topics.offsets(input.pinned.topic(), input.verify(), OffsetSpec.maxTimestamp()).stream()
        .mapToLong(Topics.Offset::timeMs)
        .max()
        .orElse(-1);
  }

  /** The leader of the brokers' metadata counts as having fetched from itself just now. */
  private static OptionalLong brokersTimeMs(Topics topics) throws IOException {
    var options = new DescribeMetadataQuorumOptions().timeoutMs(ASK_TIMEOUT_MS);
    QuorumInfo quorum =
        topics
            .connection()
            .await("ask for the time", topics.admin().describeMetadataQuorum(options).quorumInfo());
    return quorum.voters().stream()
        .filter(voter -> voter.replicaId() == quorum.leaderId())
        .flatMapToLong(voter -> voter.lastFetchTimestamp().stream())
        .findFirst();
  }

  private static long steadyMs() {
    return System.nanoTime() / 1_000_000;
  }
}
