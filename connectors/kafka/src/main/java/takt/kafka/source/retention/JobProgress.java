package takt.kafka.source.retention;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Position;
import takt.kafka.Topics;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.cuts.CutTopic;

/**
 * Tells the brokers how far a job has read. Its {@link #lagGroup} is for people, and other jobs may
 * have the same, so the job also has groups of its own. Thread-safe.
 */
public final class JobProgress {
  /** How often a job that runs gives a sign of life. */
  public static final Duration ALIVE_EVERY = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(JobProgress.class);
  private static final Pattern BOOKKEEPING =
      Pattern.compile(Groups.PREFIX + "(hold|reach|reached|origin|census)-.*");
  private static final String OWN_PREFIX = "takt-reach-";
  private static final String ALIVE = ".alive";

  private final InputTopic topic;
  private final PinnedTopic pinned;
  private final long jobId;
  private final String ownGroup;
  private final String lagGroup;
  private final CutTopic.@Nullable Pin cuts;
  private volatile long aliveAtNanos = System.nanoTime() - ALIVE_EVERY.toNanos();
  private volatile boolean metStranger;

  public JobProgress(InputTopic topic, String jobName, long jobId) {
    this.topic = topic;
    this.jobId = jobId;
    pinned = topic.pinned;
    cuts = pinned.sharedCuts();
    ownGroup = ownGroup(jobName, jobId);
    lagGroup = lagGroup(pinned.group(), jobName);
  }

  /** Whether a group only tells how far jobs have read, and so holds no input. */
  static boolean isTrace(String group) {
    return group.startsWith(OWN_PREFIX) || DeletedJobs.isTrace(group);
  }

  /** The group that shows a job's progress unless its address names another. */
  public static String usualGroup(String jobName) {
    return Groups.PREFIX + jobName;
  }

  /**
   * The group that shows the progress of a job whose address names this one. The name gets Takt's
   * prefix, since any other may be an application's, even if the brokers do not know it just now.
   */
  static String lagGroup(String named, String jobName) {
    String group = Groups.hasOurPrefix(named) ? named : Groups.PREFIX + named;
    return BOOKKEEPING.matcher(group).matches() ? usualGroup(jobName) : group;
  }

  /** Whether a group is the {@link #usualGroup} of the job with this id, by all groups' names. */
  static boolean isUsualGroupOf(String group, long jobId, Set<String> groups) {
    return Groups.hasOurPrefix(group)
        && groups.contains(ownGroup(group.substring(Groups.PREFIX.length()), jobId));
  }

  static String ownGroup(String jobName, long jobId) {
    return OWN_PREFIX + jobName + "-" + jobId;
  }

  /** By job, the last sign of life of those that keep a topic's cuts in this home. */
  public static Map<Long, Long> aliveAtMs(
      Map<String, Map<TopicPartition, OffsetAndMetadata>> groups, String topic, int home)
      throws IOException {
    Map<Long, Long> jobs = new HashMap<>();
    for (var group : groups.entrySet()) {
      OffsetAndMetadata note = group.getValue().get(new TopicPartition(topic, 0));
      if (note != null && group.getKey().startsWith(OWN_PREFIX) && group.getKey().endsWith(ALIVE)) {
        long[] numbers = Groups.numbers(note);
        if (numbers.length > 2 && numbers[1] == home) {
          jobs.put(numbers[0], numbers[2]);
        }
      }
    }
    return jobs;
  }

  /** Lets the jobs that share its cuts know of this one, once it has been admitted. */
  public void announce() throws IOException {
    if (cuts != null && Groups.offsetsIfAllowed(topic.topics(), ownGroup + ALIVE).isEmpty()) {
      Groups.commitIfAllowed(topic.topics(), ownGroup + ALIVE, sign(cuts));
    }
  }

  /**
   * Says, if that is due, that the job still runs. To be called every few seconds while it does.
   */
  public void stayAlive() throws IOException {
    if (cuts != null && System.nanoTime() - aliveAtNanos >= ALIVE_EVERY.toNanos()) {
      aliveAtNanos = System.nanoTime();
      if (!read(ownGroup + ALIVE).isEmpty()) {
        write(ownGroup + ALIVE, sign(cuts));
      }
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> sign(CutTopic.Pin pin) {
    OffsetAndMetadata note = Groups.noted(0, jobId, pin.home(), System.currentTimeMillis());
    return Map.of(new TopicPartition(pinned.topic(), 0), note);
  }

  /** A range stores nothing, since that would tell later jobs that it has cut the input. */
  public void store(List<Position> positions) throws IOException {
    if (pinned.range() == null) {
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      for (Position at : positions) {
        offsets.put(new TopicPartition(pinned.topic(), at.partition()), noted(at.offset()));
      }
      write(ownGroup, offsets);
      show(offsets);
    }
  }

  /** An application may have a name with Takt's prefix too, and then keeps its group. */
  private void show(Map<TopicPartition, OffsetAndMetadata> offsets) throws IOException {
    var shown = Groups.offsets(once(), lagGroup);
    boolean isTaken =
        shown.isEmpty() ? Groups.wasJoined(once(), lagGroup) : Groups.haveStranger(shown);
    if (!isTaken) {
      Groups.commit(once(), lagGroup, offsets);
    } else if (!metStranger) {
      LOG.warn(
          "Group '{}' is an application's, so only '{}' shows the job's progress",
          lagGroup,
          ownGroup);
    }
    metStranger = isTaken;
  }

  /** By partition, for those in which the job has stored an offset. */
  public Map<TopicPartition, OffsetAndMetadata> offsets() throws IOException {
    Map<TopicPartition, OffsetAndMetadata> own = read(ownGroup);
    return own.isEmpty() ? shown() : own;
  }

  /** The job's offsets in the group that its address names, which is all that 0.1.0 wrote. */
  private Map<TopicPartition, OffsetAndMetadata> shown() throws IOException {
    Map<TopicPartition, OffsetAndMetadata> ours = new HashMap<>();
    for (var each : Groups.offsets(once(), pinned.group()).entrySet()) {
      if (each.getKey().topic().equals(pinned.topic())
          && Groups.number(each.getValue(), 0).orElse(~jobId) == jobId) {
        ours.put(each.getKey(), each.getValue());
      }
    }
    return ours;
  }

  private OffsetAndMetadata noted(long offset) {
    return cuts == null ? Groups.noted(offset, jobId) : Groups.noted(offset, jobId, cuts.home());
  }

  private Map<TopicPartition, OffsetAndMetadata> read(String group) throws IOException {
    return Groups.offsetsIfAllowed(once(), group);
  }

  private void write(String group, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws IOException {
    Groups.commitIfAllowed(once(), group, offsets);
  }

  /** A running job does not wait long for a group, since it comes back to it in any case. */
  private Topics once() throws IOException {
    return topic.topics().tryingOnce();
  }
}
