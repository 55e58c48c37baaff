package takt.kafka.practice;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** The topics of {@link PracticeBrokers}, and the answers about them. Its owner locks it. */
final class PracticeTopics {
  /** With a second copy, readers ask it who leads, as they do on real brokers. */
  private static final List<Integer> BROKERS = List.of(0, 1);

  /** Bounds the memory. A topic beyond it is refused. */
  private static final int MOST_LOGS = 64;

  /** Those that make a sink safe. */
  private static final Map<String, String> BROKER_SETTINGS =
      Map.of("producer.id.expiration.ms", "86400000", "connections.max.idle.ms", "600000");

  private record Topic(Uuid id, Map<String, String> settings, List<PracticeLog> logs) {}

  private final InetSocketAddress address;
  private final Map<String, Topic> byName = new TreeMap<>();
  private final Map<Uuid, Topic> byId = new HashMap<>();
  private int logCount;

  PracticeTopics(InetSocketAddress address) {
    this.address = address;
  }

  /** A request names a topic in one of the two ways, by its version. */
  @Nullable PracticeLog log(String name, Uuid id, int partition) {
    Topic topic = name.isEmpty() ? byId.get(id) : byName.get(name);
    return topic == null || partition >= topic.logs().size() ? null : topic.logs().get(partition);
  }

  CreateTopicsResponse create(CreateTopicsRequestData request) {
    var answer = new CreateTopicsResponseData();
    for (var wanted : request.topics()) {
      Errors error = Errors.NONE;
      if (byName.containsKey(wanted.name())) {
        error = Errors.TOPIC_ALREADY_EXISTS;
      } else if (wanted.numPartitions() < 1 || wanted.numPartitions() > MOST_LOGS - logCount) {
        error = Errors.INVALID_PARTITIONS;
      } else {
        add(wanted);
      }
      answer
          .topics()
          .add(new CreatableTopicResult().setName(wanted.name()).setErrorCode(error.code()));
    }
    return new CreateTopicsResponse(answer);
  }

  MetadataResponse describe(MetadataRequest request) {
    var answer = new MetadataResponseData().setClusterId("practice").setControllerId(0);
    for (int id : BROKERS) {
      answer
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(id)
                  .setHost(address.getAddress().getHostAddress())
                  .setPort(address.getPort()));
    }
    for (String name : request.isAllTopics() ? byName.keySet() : request.topics()) {
      answer.topics().add(describe(name));
    }
    return new MetadataResponse(answer, request.version());
  }

  private MetadataResponseTopic describe(String name) {
    var described = new MetadataResponseTopic().setName(name);
    Topic topic = byName.get(name);
    if (topic == null) {
      return described.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }
    for (int partition = 0; partition < topic.logs().size(); partition++) {
      described
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(partition)
                  .setLeaderId(partition % BROKERS.size())
                  .setLeaderEpoch(0)
                  .setReplicaNodes(BROKERS)
                  .setIsrNodes(BROKERS));
    }
    return described
        .setTopicId(topic.id())
        .setTopicAuthorizedOperations(
            1 << AclOperation.READ.code() | 1 << AclOperation.WRITE.code());
  }

  DescribeConfigsResponse settings(DescribeConfigsRequestData request) {
    var answer = new DescribeConfigsResponseData();
    for (var asked : request.resources()) {
      var result =
          new DescribeConfigsResponseData.DescribeConfigsResult()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName());
      Topic topic = byName.get(asked.resourceName());
      (topic == null ? BROKER_SETTINGS : topic.settings())
          .forEach(
              (name, value) ->
                  result
                      .configs()
                      .add(
                          new DescribeConfigsResourceResult()
                              .setName(name)
                              .setValue(value)
                              .setConfigSource(
                                  DescribeConfigsResponse.ConfigSource.DEFAULT_CONFIG.id())));
      answer.results().add(result);
    }
    return new DescribeConfigsResponse(answer);
  }

  private void add(CreatableTopic wanted) {
    Map<String, String> settings = new TreeMap<>();
    wanted.configs().forEach(each -> settings.put(each.name(), each.value()));
    boolean stampsTime = "LogAppendTime".equals(settings.get("message.timestamp.type"));
    List<PracticeLog> logs =
        Stream.generate(() -> new PracticeLog(stampsTime)).limit(wanted.numPartitions()).toList();
    Topic topic = new Topic(Uuid.randomUuid(), settings, logs);
    byName.put(wanted.name(), topic);
    byId.put(topic.id(), topic);
    logCount += logs.size();
  }
}
