package takt.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import takt.client.Json;
import takt.connectors.format.Format;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * A synthetic log laid over a topic, partition for partition.
 *
 * @param firstOffsets where each partition's first record will lie, if nothing else writes to it
 */
public record TopicFeed(
    KafkaConnection connection,
    String topic,
    Format format,
    SyntheticLog log,
    List<Long> firstOffsets) {
  /** Few, since a broker fsyncs each partition by itself. */
  private static final int USUAL_PARTITIONS = 8;

  /** Creates the topic if it is missing. The log gets the topic's number of partitions. */
  public static TopicFeed prepare(String address, Profile profile) throws IOException {
    KafkaAddress to = KafkaAddress.parse(address, List.of("format", "config", "partitions"));
    Format format = to.format();
    if (format.isFramed()) {
      throw new IllegalArgumentException("takt load writes json, csv or binary");
    }
    int wanted = (int) to.number("partitions", 1, 10_000, USUAL_PARTITIONS);
    try (Topics topics = new Topics(to.connection())) {
      int partitions = topics.createIfMissing(to.topic(), wanted, Map.of()).partitions().size();
      ObjectNode fitted = (ObjectNode) Json.MAPPER.readTree(profile.json());
      return new TopicFeed(
          topics.connection(),
          to.topic(),
          format,
          new SyntheticLog(Profile.parse(fitted.put("partitions", partitions).toString())),
          topics.offsets(to.topic(), partitions, OffsetSpec.latest()).stream()
              .map(Topics.Offset::offset)
              .toList());
    }
  }

  /** Whether a job has seen nothing but this feed, so that its scores can be worked out. */
  boolean isAllOfTopic() {
    return firstOffsets.stream().allMatch(offset -> offset == 0);
  }

  /** The offset in the log of an answer's record, or -1 if it is not one of this feed's. */
  long indexOf(Answer answer) {
    if (answer.partition < 0 || answer.partition >= firstOffsets.size()) {
      return -1;
    }
    long index = answer.offset - firstOffsets.get(answer.partition);
    return (index >= 0 && index < log.endOffset(answer.partition)) ? index : -1;
  }
}
