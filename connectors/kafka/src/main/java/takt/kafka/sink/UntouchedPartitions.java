package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.TopicEnds;

/**
 * Lets a job go on with its sequences in partitions that have never had a record, as in a topic
 * that was made anew. From Kafka 4.5 on these take only sequence 0, and the job cannot count anew
 * while another publisher may still use the old numbers. So an empty transaction leaves its marker
 * in each, which takes an offset and is shown to no consumer. Thread-safe.
 */
final class UntouchedPartitions {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long POLL_MS = 20;

  private final KafkaConnection connection;
  private final SinkPlan.Topic topic;
  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

  UntouchedPartitions(KafkaConnection connection, SinkPlan.Topic topic) {
    this.connection = connection;
    this.topic = topic;
  }

  /** Callers share a try that is under way. The markers may come a moment after it has ended. */
  synchronized CompletableFuture<Void> touch() {
    if (last.isDone()) {
      CompletableFuture<Void> done = new CompletableFuture<>();
      last = done;
      KafkaConnection.daemon("kafka-touch-" + topic.name(), () -> run(done)).start();
    }
    return last;
  }

  private void run(CompletableFuture<Void> done) {
    try (BrokerRequests wire = new BrokerRequests(connection, topic.name())) {
      List<Long> ends = TopicEnds.of(connection, topic.name(), topic.partitions());
      List<TopicPartition> untouched =
          IntStream.range(0, ends.size())
              .filter(index -> ends.get(index) == 0)
              .mapToObj(index -> new TopicPartition(topic.name(), index))
              .toList();
      if (!untouched.isEmpty()) {
        commitNothingTo(wire, untouched);
      }
      done.complete(null);
    } catch (IOException | RuntimeException e) {
      done.completeExceptionally(
          new LogException(
              LogException.Kind.REFUSED,
              "the sink's topic '%s', whose new partitions take the job's rows only after some other write (%s)"
                  .formatted(topic.name(), e.getMessage()),
              "Allow Takt to Write with transactional ids that start with 'takt-', or send each empty partition a record."));
    }
  }

  private void commitNothingTo(BrokerRequests wire, List<TopicPartition> partitions)
      throws IOException {
    String id = "takt-touch-" + UUID.randomUUID();
    var find =
        new FindCoordinatorRequestData()
            .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(List.of(id));
    var found =
        ((FindCoordinatorResponse) ask(wire, null, new FindCoordinatorRequest.Builder(find)))
            .coordinators()
            .get(0);
    Node coordinator = new Node(found.nodeId(), found.host(), found.port());
    var init =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs((int) PATIENCE.toMillis());
    var producer =
        ((InitProducerIdResponse) ask(wire, coordinator, new InitProducerIdRequest.Builder(init)))
            .data();
    ask(
        wire,
        coordinator,
        AddPartitionsToTxnRequest.Builder.forClient(
            id, producer.producerId(), producer.producerEpoch(), partitions));
    var end =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.producerEpoch())
            .setCommitted(true);
    ask(wire, coordinator, new EndTxnRequest.Builder(end, false));
  }

  /**
   * Asks until an answer has no error.
   *
   * @param broker null for any
   */
  private AbstractResponse ask(
      BrokerRequests wire, @Nullable Node broker, AbstractRequest.Builder<?> request)
      throws IOException {
    long startNanos = System.nanoTime();
    RuntimeException trouble = new TimeoutException("no broker answers");
    while (trouble instanceof RetriableException
        && System.nanoTime() - startNanos < PATIENCE.toNanos()) {
      wire.poll(POLL_MS);
      Node asked = broker != null ? broker : wire.leader(0);
      if (asked == null || !wire.isReady(asked)) {
        continue;
      }
      CompletableFuture<@Nullable AbstractResponse> answered = new CompletableFuture<>();
      wire.send(asked, request, 0, AbstractResponse.class, answered::complete);
      while (!answered.isDone()) {
        wire.poll(POLL_MS);
      }
      AbstractResponse answer = answered.join();
      if (answer != null) {
        Errors error = errorOf(answer);
        if (error == Errors.NONE) {
          return answer;
        }
        trouble = error.exception();
      }
    }
    throw connection.failure("run an empty transaction", trouble);
  }

  private static Errors errorOf(AbstractResponse answer) {
    return answer.errorCounts().entrySet().stream()
        .filter(each -> each.getValue() > 0)
        .map(Map.Entry::getKey)
        .filter(error -> error != Errors.NONE && error != Errors.OPERATION_NOT_ATTEMPTED)
        .findFirst()
        .orElse(Errors.NONE);
  }
}
