package takt.kafka.source.cuts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.retention.Groups;

/**
 * The records of a {@link CutMark}. Each <em>note</em> says that cuts may be written from its time
 * on, for as long as it {@linkplain #COVERS covers}. A log of cuts looks the same whether its
 * entries have expired or were deleted by hand, and the notes tell which it was. Calls block.
 */
public final class CutNotes {
  /** Far longer than {@link #EVERY}, and well within {@link CutTopic#MARGIN}. */
  static final Duration COVERS = Duration.ofHours(8);

  private static final Logger LOG = LoggerFactory.getLogger(CutNotes.class);
  private static final Duration EVERY = Duration.ofHours(1);
  private static final Duration AFTER_FAILURE = Duration.ofMinutes(1);

  private final CutTopic cuts;
  private volatile long dueAtNanos = System.nanoTime();

  public CutNotes(CutTopic cuts) {
    this.cuts = cuts;
  }

  /** To be called every few seconds while a job runs. The job needs no note to go on. */
  public void renew() {
    long nowNanos = System.nanoTime();
    if (nowNanos - dueAtNanos < 0) {
      return;
    }
    dueAtNanos = nowNanos + EVERY.toNanos();
    String name = cuts.pin.topic();
    try {
      CutMark.make(cuts.links.topics(), name);
      write(cuts.links.topics(), name, "running", System.currentTimeMillis());
    } catch (IOException | IllegalArgumentException e) {
      dueAtNanos = System.nanoTime() + AFTER_FAILURE.toNanos();
      LOG.warn(
          "Without '{}', a loss of cuts may go unnoticed: {}", CutMark.name(name), e.getMessage());
    }
  }

  /** A submit's note has the logs' ends, since it says nothing of the entries before them. */
  static void ofSubmit(Topics topics, TopicDescription cuts) throws IOException {
    String ends =
        topics.offsets(cuts.name(), cuts.partitions().size(), OffsetSpec.latest()).stream()
            .map(end -> " " + end.offset())
            .collect(Collectors.joining());
    write(topics, cuts.name(), cuts.topicId() + ends, System.currentTimeMillis());
  }

  static void write(Topics topics, String topicOfCuts, String text, long timeMs)
      throws IOException {
    try (BrokerRequests wire = new BrokerRequests(topics.connection(), CutMark.name(topicOfCuts))) {
      PlainWrites.append(
          wire, topics.connection(), 0, new SimpleRecord(timeMs, text.getBytes(UTF_8)));
    }
  }

  /**
   * Whether all entries that the logs have lost were written under notes from before this time.
   * False if that is unknown.
   *
   * @param starts the logs' first offsets
   */
  static boolean lostOnlyBefore(
      long timeMs, Topics topics, TopicDescription cuts, List<Topics.Offset> starts)
      throws IOException {
    String name = CutMark.name(cuts.name());
    try (BrokerRequests wire = new BrokerRequests(topics.connection(), name);
        Fetches fetches =
            new Fetches(wire, new CutTopic.Incarnation(wire), System::currentTimeMillis)) {
      if (!CutMark.exists(topics, cuts.name())) {
        return false;
      }
      long start = topics.offsets(name, 1, OffsetSpec.earliest()).get(0).offset();
      long end = topics.offsets(name, 1, OffsetSpec.latest()).get(0).offset();
      long recent = TimeSearch.firstFrom(topics, name, 1, false, timeMs).get(0).offset();
      // Without an earlier note, nothing tells when the first entries were written.
      if (recent < 0 ? start == end : recent == start) {
        return false;
      }
      return recent < 0
          || isAfter(starts, cuts, fetches.awaitRecords(CutTopic.cursor(0, recent)).get(0));
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
      return false;
    }
  }

  /** Whether the note is a submit's, and the logs still have all that was written since. */
  private static boolean isAfter(
      List<Topics.Offset> starts, TopicDescription cuts, TopicRecord note) {
    String[] words = new String(note.bytes(), note.start(), note.length(), UTF_8).split(" ", -1);
    boolean isWhole =
        words.length == starts.size() + 1 && words[0].equals(cuts.topicId().toString());
    for (int log = 0; isWhole && log < starts.size(); log++) {
      isWhole = starts.get(log).offset() <= Long.parseLong(words[log + 1]);
    }
    return isWhole;
  }
}
