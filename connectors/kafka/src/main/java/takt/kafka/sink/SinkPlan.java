package takt.kafka.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.connectors.Pins;

/**
 * What decides where each of a job's rows goes. It is made when publishing first starts, and
 * changes only by an {@link AddedTopic}. The logs are the topics' partitions, in order.
 *
 * @param producerId the job's for life, with epoch 0, since a new epoch would start at sequence 0
 * @param topics one for each output, and then the one that lists whole batches
 * @param oldShards the first batch that each shard of version 1 had not published
 * @param cluster see {@link SinkHome}; null if nodes of 0.4.0 had to read the plan
 * @param gated the brokers of that cluster that said at the opening that they know the gate, so
 *     that a publisher need not ask one that is down; null if none did
 */
record SinkPlan(
    long producerId,
    List<Topic> topics,
    List<Long> oldShards,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cluster,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> gated) {
  private static final int VERSION = 4;

  SinkPlan(long producerId, List<Topic> topics, List<Long> oldShards) {
    this(producerId, topics, oldShards, null, null);
  }

  SinkPlan in(String clusterId) {
    return new SinkPlan(producerId, topics, oldShards, clusterId, gated);
  }

  SinkPlan gatedBy(List<Integer> brokers) {
    return new SinkPlan(producerId, topics, oldShards, cluster, brokers.isEmpty() ? null : brokers);
  }

  /** None once the job has moved to another cluster. */
  List<Integer> gatedAt(SinkHome home) {
    return gated != null && cluster != null && cluster.equals(home.cluster()) ? gated : List.of();
  }

  /**
   * @param inherited null unless the job goes on after rows that it has not written under this plan
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Topic(
      String name,
      int partitions,
      int maxBatchBytes,
      String compression,
      @Nullable Inheritance inherited) {
    Topic withLimit(int bytes) {
      return new Topic(name, partitions, bytes, compression, inherited);
    }
  }

  static SinkPlan read(String text) throws IOException {
    return Pins.read(text, VERSION, SinkPlan.class);
  }

  /** Version 2 only adds what is inherited, 3 the cluster, and 4 the gate. */
  String write() throws IOException {
    boolean inherits = topics.stream().anyMatch(topic -> topic.inherited() != null);
    return Pins.write(gated != null ? VERSION : cluster != null ? 3 : inherits ? 2 : 1, this);
  }
}
