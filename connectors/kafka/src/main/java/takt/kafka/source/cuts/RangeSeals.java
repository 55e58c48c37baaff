package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import takt.api.connector.InputLostException;
import takt.kafka.BrokerRequests;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.SecondOpinion;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Reads the seals that the topic of cuts had at a range's submit, for one reader's partitions. It
 * writes nothing. For one thread.
 */
final class RangeSeals implements Fetches.Subject {
  private final CutTopic topic;
  private final TopicRange.Cuts stored;
  private final long fromMs;
  private final Map<Integer, Cursor> logs = new HashMap<>();

  /** By partition, the seals that have been read and not yet taken. */
  private final Map<Integer, List<Seal>> waiting = new HashMap<>();

  /**
   * @param fromMs earlier seals say nothing to the reader
   */
  RangeSeals(CutTopic topic, TopicRange.Cuts stored, List<Integer> partitions, long fromMs) {
    this.topic = topic;
    this.stored = stored;
    this.fromMs = fromMs;
    partitions.forEach(partition -> waiting.put(partition, new ArrayList<>()));
  }

  /** A partition's next seals in the stored order; empty once it has no more. */
  List<Seal> next(int partition) throws IOException {
    int log = logOf(partition);
    while (requireNonNull(waiting.get(partition)).isEmpty()
        && cursor(log).offset() < stored.endOffsets().get(log)) {
      fetch(cursor(log));
    }
    return requireNonNull(waiting.put(partition, new ArrayList<>()));
  }

  /** Keeps no more seals of a partition. */
  void forget(int partition) {
    waiting.remove(partition);
  }

  @Override
  public Uuid id() {
    return Uuid.fromString(stored.topicId());
  }

  @Override
  public void doubted() throws IOException {
    var found = topic.links.topics().describe(topic.pin.topic());
    if (found.isEmpty()) {
      SecondOpinion.confirmMissing(topic.links.topics(), topic.pin.topic());
    }
    if (found.isEmpty() || !found.get().topicId().equals(id())) {
      throw lost("it has been deleted");
    }
  }

  @Override
  public InputLostException unreadable(int partition, long offset, String flaws) {
    return lost("in its partition %d, %s".formatted(partition, flaws));
  }

  private InputLostException lost(String why) {
    return new InputLostException(
        ("the range follows the cuts that topic '%s' had at its submit, and %s. Submit it again,"
                + " with cuts=none to cut it by its timestamps alone")
            .formatted(topic.pin.topic(), why));
  }

  private int logOf(int partition) {
    return partition % stored.endOffsets().size();
  }

  private Cursor cursor(int log) throws IOException {
    if (logs.isEmpty()) {
      doubted();
      List<Long> ends = stored.endOffsets();
      var firsts =
          TimeSearch.firstFrom(topic.links.topics(), topic.pin.topic(), ends.size(), false, fromMs);
      for (int each = 0; each < ends.size(); each++) {
        long first = firsts.get(each).offset();
        logs.put(each, CutTopic.cursor(each, first < 0 ? ends.get(each) : first));
      }
    }
    return requireNonNull(logs.get(log));
  }

  private void fetch(Cursor cursor) throws IOException {
    List<TopicRecord> messages;
    BrokerRequests wire = topic.links.borrow();
    try (Fetches fetches = new Fetches(wire, this, System::currentTimeMillis)) {
      messages = new ArrayList<>(fetches.awaitMore(cursor));
      while (cursor.isInBatch()) {
        messages.addAll(fetches.awaitMore(cursor));
      }
    } catch (KafkaException e) {
      throw topic.links.failure(e);
    } finally {
      topic.links.giveBack(wire);
    }
    messages.removeIf(message -> message.offset() >= stored.endOffsets().get(cursor.partition));
    for (CutEntry entry : CutEntry.readAll(messages)) {
      waiting.forEach(
          (partition, seals) -> {
            Seal seal = logOf(partition) == cursor.partition ? entry.sealOf(partition) : null;
            if (seal != null) {
              seals.add(seal);
            }
          });
    }
  }
}
