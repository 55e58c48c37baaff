package takt.kafka.sink;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;

/**
 * Asks one partition's leader for the settings of all of a sink's topics. Its link reaches a broker
 * that Kafka's clients may not, and waits for no other.
 */
final class TopicSettings {
  private TopicSettings() {}

  /** The risks of those that exist, but for any in the brokers' own settings. */
  static CompletableFuture<Map<String, TopicRisks>> risks(SinkPartition asked, List<String> names) {
    var request = new DescribeConfigsRequestData();
    for (String name : names) {
      var topic = new DescribeConfigsResource().setResourceType(ConfigResource.Type.TOPIC.id());
      request.resources().add(topic.setResourceName(name).setConfigurationKeys(null));
    }
    return asked
        .ask(new MetadataRequest.Builder(names, false), MetadataResponse.class)
        .thenCombine(
            asked.ask(new DescribeConfigsRequest.Builder(request), DescribeConfigsResponse.class),
            (metadata, configs) -> risks(asked, metadata, configs));
  }

  private static Map<String, TopicRisks> risks(
      SinkPartition asked, MetadataResponse metadata, DescribeConfigsResponse configs) {
    Map<String, TopicRisks> all = new LinkedHashMap<>();
    for (var result : configs.data().results()) {
      if (result.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
        continue;
      }
      String name = result.resourceName();
      asked.check(result.errorCode(), "for the settings of topic '" + name + "'");
      var topic = metadata.data().topics().find(name);
      asked.check(topic.errorCode(), "about topic '" + name + "'");
      Map<String, String> settings = new TreeMap<>();
      result.configs().stream()
          .filter(entry -> entry.value() != null)
          .forEach(entry -> settings.put(entry.name(), entry.value()));
      int replicas =
          topic.partitions().stream().mapToInt(each -> each.replicaNodes().size()).min().orElse(0);
      // Takt's brokers see to their topics' replicas themselves.
      int wanted = Topics.isOurs(String.valueOf(metadata.clusterId())) ? Math.min(2, replicas) : 2;
      all.put(name, new TopicRisks(name, settings, replicas, wanted));
    }
    return all;
  }
}
