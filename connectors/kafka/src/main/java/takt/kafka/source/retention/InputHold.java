package takt.kafka.source.retention;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import takt.api.connector.Position;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.kafka.ingest.OpenClaims;
import takt.kafka.source.Pause;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.cuts.OriginChoice;

/**
 * Keeps a job's input from being trimmed, on brokers that Takt runs. It is a consumer group that
 * holds the whole topic at first, and then follows the job's checkpoints after a delay. Records are
 * deleted only once every group on the topic is past them. For one thread at a time.
 *
 * <p>The delay runs from when the job released the records, and not from their timestamps, so
 * history that was loaded a moment ago stays for a backfill.
 */
public final class InputHold {
  public static final String PREFIX = "takt-hold-";

  private static final Pattern NAME = Pattern.compile(PREFIX + ".*-(\\d+)");
  private static final Duration TRIAL = Duration.ofHours(1);

  /** A trim that has not begun this long after it was announced is given up. */
  private static final Duration TRIM_WITHIN = Duration.ofSeconds(20);

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * What the group says of one partition.
   *
   * @param floor nothing from here on is trimmed
   * @param released the next floor
   * @param releasedAtMs when the job released that; 0 if it has released nothing
   * @param lapsesAtMs when the hold ends, unless its job is admitted
   * @param agedMs how long the job has run since that release
   * @param trimmingAtMs when a trim began that may still be under way, or 0
   */
  private record Note(
      long floor,
      long released,
      long releasedAtMs,
      long lapsesAtMs,
      long agedMs,
      long trimmingAtMs) {
    static final Note WHOLE = new Note(0, 0, 0, NEVER, 0, 0);

    static Note of(OffsetAndMetadata hold) throws IOException {
      return new Note(
          hold.offset(),
          Groups.number(hold, 0).orElse(0),
          Groups.number(hold, 1).orElse(0),
          Groups.number(hold, 2).orElse(NEVER),
          Groups.number(hold, 3).orElse(0),
          Groups.number(hold, 4).orElse(0));
    }

    OffsetAndMetadata stored() {
      return Groups.noted(floor, released, releasedAtMs, lapsesAtMs, agedMs, trimmingAtMs);
    }

    Note trimmingAt(long nowMs) {
      return new Note(floor, released, releasedAtMs, lapsesAtMs, agedMs, nowMs);
    }
  }

  private final Topics topics;
  private final PinnedTopic pinned;
  private final String group;
  private final OpenClaims claims;
  private long lastReleaseMs = NEVER;

  public InputHold(Topics topics, PinnedTopic pinned, String jobName, long jobId) {
    this.topics = topics;
    this.pinned = pinned;
    group = group(jobName, jobId);
    claims = new OpenClaims(topics, pinned.topic(), pinned.topicId());
  }

  /**
   * Holds a whole topic for a while, since the submit may yet be refused. Returns once no trim is
   * under way that may have missed this hold, so the offsets that are read afterwards stay.
   */
  public static void takeOnTrial(Topics topics, String topic, String jobName, long jobId)
      throws IOException {
    Note trial = new Note(0, 0, 0, System.currentTimeMillis() + TRIAL.toMillis(), 0, 0);
    Groups.commit(
        topics, group(jobName, jobId), Map.of(new TopicPartition(topic, 0), trial.stored()));
    long startNanos = System.nanoTime();
    while (isBeingTrimmed(topics, topic)
        && System.nanoTime() - startNanos < 2 * TRIM_WITHIN.toNanos()) {
      Pause.briefly("topic '" + topic + "' was trimmed");
    }
  }

  /** Makes the hold last, once its job has been admitted. May be called again at any time. */
  public void confirm() throws IOException {
    if (pinned.ours()) {
      TopicPartition first = new TopicPartition(pinned.topic(), 0);
      OffsetAndMetadata hold = Groups.offsets(topics, group).get(first);
      if (hold == null || Note.of(hold).lapsesAtMs() != NEVER) {
        Map<TopicPartition, OffsetAndMetadata> whole = new HashMap<>();
        Topics.partitions(pinned.topic(), pinned.firstOffsets().size())
            .forEach(each -> whole.put(each, Note.WHOLE.stored()));
        Groups.commit(topics, group, whole);
      }
    }
  }

  /** The id of the job whose hold a group is, if it is one. */
  static OptionalLong jobOf(String group) {
    Matcher name = NAME.matcher(group);
    return name.matches()
        ? OptionalLong.of(new BigInteger(name.group(1)).longValue())
        : OptionalLong.empty();
  }

  /**
   * Hears that the job no longer needs what lies before these positions, and trims what it may.
   *
   * @param nowMs on a clock that does not jump between calls
   * @return whether it was time to trim
   */
  public boolean release(List<Position> positions, long nowMs) throws IOException {
    if (!pinned.ours()) {
      return false;
    }
    long ranMs = Math.max(0, nowMs - lastReleaseMs);
    lastReleaseMs = nowMs;
    var held = Groups.offsets(topics, group);
    Map<TopicPartition, Note> notes = new HashMap<>();
    // These stay until the trim is done, so that one which is put off or fails is due again at
    // once.
    Map<TopicPartition, Note> untrimmed = new HashMap<>();
    Map<TopicPartition, Long> floors = new HashMap<>();
    for (Position at : positions) {
      TopicPartition partition = new TopicPartition(pinned.topic(), at.partition());
      Note old = held.containsKey(partition) ? Note.of(held.get(partition)) : Note.WHOLE;
      long floor = Math.min(old.floor(), at.offset());
      long released = Math.min(old.released(), at.offset());
      long agedMs = old.agedMs() + ranMs;
      boolean waits = old.releasedAtMs() > 0;
      // The time that the job has run counts too, since the clocks of two machines may differ.
      boolean due =
          pinned.keepMs() == 0
              || (waits
                  && Math.min(agedMs, Math.abs(nowMs - old.releasedAtMs())) >= pinned.keepMs());
      if (due) {
        floor = pinned.keepMs() == 0 ? at.offset() : released;
        floors.put(partition, floor);
      }
      Note anew = new Note(floor, at.offset(), nowMs, NEVER, 0, 0);
      Note aging = waits ? new Note(floor, released, old.releasedAtMs(), NEVER, agedMs, 0) : anew;
      notes.put(partition, due ? anew : aging);
      untrimmed.put(partition, aging);
    }
    // A range is a look at a topic that others own, so it trims nothing.
    boolean trims = !floors.isEmpty() && pinned.range() == null;
    if (trims && pinned.keepMs() < OpenClaims.MATTER_FOR.toMillis()) {
      claims.free(floors);
    }
    if (trims) {
      long startNanos = System.nanoTime();
      store(untrimmed, System.currentTimeMillis());
      store(trim(floors, nowMs, startNanos) ? notes : untrimmed, 0);
    } else {
      store(notes, 0);
    }
    return trims;
  }

  /** Needed only after a {@link #release}. Does not wait for one that is under way. */
  public void close() {
    KafkaConnection.daemon("kafka-claims-close", claims::close).start();
  }

  private void store(Map<TopicPartition, Note> notes, long trimmingAtMs) throws IOException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    notes.forEach((at, note) -> offsets.put(at, note.trimmingAt(trimmingAtMs).stored()));
    Groups.commit(topics, group, offsets);
  }

  /** Returns false if it must be tried again, since a group may or may not read the topic. */
  private boolean trim(Map<TopicPartition, Long> floors, long nowMs, long startNanos)
      throws IOException {
    var readers = Groups.reading(topics, pinned.topic());
    if (readers.isEmpty()) {
      return false;
    }
    for (var other : readers.get().entrySet()) {
      var offsets = other.getValue();
      if (other.getKey().startsWith(OriginChoice.GROUP_PREFIX)
          || JobProgress.isTrace(other.getKey())) {
        continue;
      }
      if (other.getKey().startsWith(PREFIX) && hasLapsed(offsets, nowMs)) {
        Groups.delete(topics, other.getKey());
      } else {
        // A reader that has not come to a partition yet needs all of it.
        floors.replaceAll(
            (partition, floor) ->
                Math.min(
                    floor, offsets.getOrDefault(partition, new OffsetAndMetadata(0)).offset()));
      }
    }
    if (System.nanoTime() - startNanos > TRIM_WITHIN.toNanos()) {
      throw new IOException("the brokers were too slow to trim " + pinned + " safely");
    }
    Map<TopicPartition, RecordsToDelete> spent = new HashMap<>();
    floors.forEach((partition, floor) -> spent.put(partition, RecordsToDelete.beforeOffset(floor)));
    topics.connection().await("trim " + pinned, topics.admin().deleteRecords(spent).all());
    return true;
  }

  private static boolean isBeingTrimmed(Topics topics, String topic) throws IOException {
    for (var other : Groups.all(topics).entrySet()) {
      for (var each : other.getValue().entrySet()) {
        if (other.getKey().startsWith(PREFIX)
            && each.getKey().topic().equals(topic)
            && System.currentTimeMillis() - Note.of(each.getValue()).trimmingAtMs()
                < 2 * TRIM_WITHIN.toMillis()) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasLapsed(Map<TopicPartition, OffsetAndMetadata> holds, long nowMs)
      throws IOException {
    for (OffsetAndMetadata hold : holds.values()) {
      if (Note.of(hold).lapsesAtMs() >= nowMs) {
        return false;
      }
    }
    return true;
  }

  private static String group(String jobName, long jobId) {
    return PREFIX + jobName + "-" + jobId;
  }
}
