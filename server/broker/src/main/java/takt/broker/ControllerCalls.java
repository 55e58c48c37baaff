package takt.broker;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.server.common.ControllerRequestCompletionHandler;
import org.apache.kafka.server.common.NodeToControllerChannelManager;
import org.jspecify.annotations.Nullable;

/**
 * Asks the controller on a broker's own connection, since an admin client might go through the slow
 * broker. A call is dropped while another is under way. The caller of a change sees in the metadata
 * what is left to do.
 */
final class ControllerCalls {
  private static final int TIMEOUT_MS = 2_000;

  /**
   * @param end the offset after what is committed, or -1 if a new controller does not know it yet
   */
  record Progress(int epoch, long end) {}

  private final NodeToControllerChannelManager channel;
  private final AtomicBoolean isBusy = new AtomicBoolean();

  ControllerCalls(NodeToControllerChannelManager channel) {
    this.channel = channel;
  }

  /** For {@link ClusterFacts} that are all in their names. */
  void replaceFacts(Set<String> old, Set<String> wanted) {
    List<AlterConfigOp> changes =
        Stream.concat(old.stream(), wanted.stream())
            .distinct()
            .map(
                name ->
                    wanted.contains(name)
                        ? new AlterConfigOp(new ConfigEntry(name, "true"), OpType.SET)
                        : new AlterConfigOp(new ConfigEntry(name, null), OpType.DELETE))
            .toList();
    send(
        new IncrementalAlterConfigsRequest.Builder(
            List.of(Growth.DEFAULTS), Map.of(Growth.DEFAULTS, changes), false));
  }

  void elect(List<TopicPartition> partitions) {
    if (!partitions.isEmpty()) {
      send(new ElectLeadersRequest.Builder(ElectionType.PREFERRED, partitions, TIMEOUT_MS));
    }
  }

  /** How far the metadata is committed, as far as the controller knows. */
  CompletableFuture<Optional<Progress>> progress() {
    return ask(
        new DescribeQuorumRequest.Builder(
            DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION)),
        DescribeQuorumResponse.class,
        answer ->
            answer.data().topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(log -> log.errorCode() == Errors.NONE.code())
                .map(log -> new Progress(log.leaderEpoch(), log.highWatermark())));
  }

  /** The epoch of any voter. It tells that as it refuses a fetch in the first, which is over. */
  CompletableFuture<Optional<Integer>> epoch() {
    var log =
        new FetchRequestData.FetchTopic()
            .setTopicId(Uuid.METADATA_TOPIC_ID)
            .setTopic(Topic.CLUSTER_METADATA_TOPIC_NAME)
            .setPartitions(
                List.of(
                    new FetchRequestData.FetchPartition()
                        .setCurrentLeaderEpoch(0)
                        .setLastFetchedEpoch(0)));
    return ask(
        new FetchRequest.SimpleBuilder(new FetchRequestData().setTopics(List.of(log))),
        FetchResponse.class,
        answer ->
            answer.data().responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(refusal -> refusal.errorCode() == Errors.FENCED_LEADER_EPOCH.code())
                .map(refusal -> refusal.currentLeader().leaderEpoch()));
  }

  private <A, T> CompletableFuture<Optional<T>> ask(
      AbstractRequest.Builder<? extends AbstractRequest> request,
      Class<A> kind,
      Function<A, Stream<T>> reading) {
    var read = new CompletableFuture<Optional<T>>();
    send(
        request,
        answer ->
            read.complete(
                kind.isInstance(answer)
                    ? reading.apply(kind.cast(answer)).findAny()
                    : Optional.empty()));
    return read;
  }

  private void send(AbstractRequest.Builder<? extends AbstractRequest> request) {
    send(request, answer -> {});
  }

  private void send(
      AbstractRequest.Builder<? extends AbstractRequest> request,
      Consumer<@Nullable AbstractResponse> answered) {
    if (isBusy.compareAndSet(false, true)) {
      channel.sendRequest(
          request,
          new ControllerRequestCompletionHandler() {
            @Override
            public void onComplete(ClientResponse response) {
              isBusy.set(false);
              answered.accept(response.responseBody());
            }

            @Override
            public void onTimeout() {
              isBusy.set(false);
              answered.accept(null);
            }
          });
    } else {
      answered.accept(null);
    }
  }
}
