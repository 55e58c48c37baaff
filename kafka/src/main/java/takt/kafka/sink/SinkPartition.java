package takt.kafka.sink;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;

/**
 * The questions that the sink puts to a partition's leader. Errors become {@link LogException}s.
 */
record SinkPartition(TopicLink link, String topic, int index) {
  /** The last version that names a topic, which brokers without topic ids need. */
  private static final short FETCH_VERSION = 12;

  private static final int FETCH_BYTES = 1 << 20;

  /** Zero on brokers without topic ids. */
  static long identity(Uuid topicId) {
    return topicId.getMostSignificantBits() ^ topicId.getLeastSignificantBits();
  }

  CompletableFuture<Long> identity() {
    return ask(new MetadataRequest.Builder(List.of(topic), false), MetadataResponse.class)
        .thenApply(
            answer -> {
              var found = answer.data().topics().iterator().next();
              check(found.errorCode(), null);
              return identity(found.topicId());
            });
  }

  /** The high watermark, below which all is on every copy in sync. */
  CompletableFuture<Long> end() {
    TopicLink.Call call = offsetCall(ListOffsetsRequest.LATEST_TIMESTAMP);
    return offset(call)
        .thenApply(
            end -> {
              link.confirm(call, end);
              return end;
            });
  }

  CompletableFuture<Long> start() {
    return offset(offsetCall(ListOffsetsRequest.EARLIEST_TIMESTAMP));
  }

  /** Some record batches below the high watermark, from the one that holds an offset. */
  CompletableFuture<Records> fetch(long offset) {
    var wanted =
        new FetchRequest.PartitionData(Uuid.ZERO_UUID, offset, -1, FETCH_BYTES, Optional.empty());
    return ask(
            FetchRequest.Builder.forConsumer(
                FETCH_VERSION, 0, 0, Map.of(new TopicPartition(topic, index), wanted)),
            FetchResponse.class)
        .thenApply(
            answer -> {
              check(answer.error().code(), null);
              var found = answer.data().responses().get(0).partitions().get(0);
              check(found.errorCode(), null);
              return FetchResponse.recordsOrFail(found);
            });
  }

  /** The last sequence that the leader remembers of a producer. It may not be replicated yet. */
  CompletableFuture<Optional<Integer>> lastSequence(long producerId) {
    var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
    request.addTopic(topic).partitionIndexes().add(index);
    return ask(request, DescribeProducersResponse.class)
        .thenApply(
            answer -> {
              var found = answer.data().topics().get(0).partitions().get(0);
              check(found.errorCode(), found.errorMessage());
              return found.activeProducers().stream()
                  .filter(producer -> producer.producerId() == producerId)
                  .map(ProducerState::lastSequence)
                  .findFirst();
            });
  }

  /** This partition's part of the answer to a write. Throws unless the write is durable. */
  PartitionProduceResponse stored(AbstractResponse answer) {
    var found =
        ((ProduceResponse) answer)
            .data().responses().iterator().next().partitionResponses().stream()
                .filter(each -> each.index() == index)
                .findFirst()
                .orElseThrow();
    check(found.errorCode(), found.errorMessage());
    return found;
  }

  /** To be thrown in a stage of a future. */
  CompletionException trouble(LogException.Kind kind, String which, String remedy) {
    return new CompletionException(new LogException(kind, this + ", " + which, remedy));
  }

  @Override
  public String toString() {
    return "partition " + index + " of the sink's topic '" + topic + "'";
  }

  private TopicLink.Call offsetCall(long which) {
    var wanted =
        new ListOffsetsTopic()
            .setName(topic)
            .setPartitions(
                List.of(new ListOffsetsPartition().setPartitionIndex(index).setTimestamp(which)));
    return new TopicLink.Call(
        index,
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(List.of(wanted)));
  }

  private CompletableFuture<Long> offset(TopicLink.Call call) {
    return ask(call, ListOffsetsResponse.class)
        .thenApply(
            answer -> {
              var found = answer.topics().get(0).partitions().get(0);
              check(found.errorCode(), null);
              return found.offset();
            });
  }

  private <T extends AbstractResponse> CompletableFuture<T> ask(
      AbstractRequest.Builder<?> request, Class<T> type) {
    return ask(new TopicLink.Call(index, request), type);
  }

  private <T extends AbstractResponse> CompletableFuture<T> ask(
      TopicLink.Call call, Class<T> type) {
    CompletableFuture<T> answer = call.answer.thenApply(type::cast);
    link.send(List.of(call));
    return answer;
  }

  private void check(short code, @Nullable String detail) {
    Errors error = Errors.forCode(code);
    if (error == Errors.NONE) {
      return;
    }
    link.refresh();
    String remedy =
        error.exception() instanceof AuthorizationException
            ? "Allow Takt to read and write the topic."
            : error.exception() instanceof RetriableException
                ? "See that its brokers are up and have room; publishing then goes on."
                : "Check the topic's settings and the brokers' logs; publishing is tried again.";
    throw trouble(
        LogException.Kind.REFUSED,
        "which answers %s (%s)".formatted(error, detail != null ? detail : error.message()),
        remedy);
  }
}
