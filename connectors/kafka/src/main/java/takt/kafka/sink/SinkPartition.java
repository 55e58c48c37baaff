package takt.kafka.sink;

import static org.apache.kafka.common.requests.ListOffsetsRequest.CONSUMER_REPLICA_ID;
import static org.apache.kafka.common.requests.ListOffsetsRequest.DEBUGGING_REPLICA_ID;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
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
import takt.kafka.GateWire;
import takt.kafka.Topics;

/**
 * The questions that the sink puts to a partition's leader. Errors become {@link LogException}s.
 */
public record SinkPartition(TopicLink link, String topic, int index) {
  /** The last version that names a topic, which brokers without topic ids need. */
  private static final short FETCH_VERSION = 12;

  private static final int FETCH_BYTES = 1 << 20;

  private static final String QUOTA_REMEDY = "Raise it, or let publishing go on at that pace.";

  /**
   * The offsets that a partition has.
   *
   * @param keepsGaps whether Takt runs the brokers, which keep lost offsets as a gap. From others,
   *     an answer without records may just be late, as from tiered storage.
   */
  public record Extent(long start, long end, long identity, int leaderEpoch, boolean keepsGaps) {}

  /** A partition's end, and the id of the broker that has told it. */
  record Told(long end, int broker) {}

  /** The last of a job's writes that a leader remembers. */
  record LastWrite(int era, int sequence) {}

  /** A write that was remembered, and the offset before which it lay. */
  record Remembered(LastWrite write, long before) {}

  static LogException overQuota(String topic) {
    return new LogException(
        LogException.Kind.REFUSED,
        "the brokers of the sink's topic '" + topic + "', which hold Takt to a quota",
        QUOTA_REMEDY);
  }

  /** Zero on brokers without topic ids. */
  static long identity(Uuid topicId) {
    return topicId.getMostSignificantBits() ^ topicId.getLeastSignificantBits();
  }

  CompletableFuture<Long> identity() {
    return describe().thenApply(SinkPartition::identity);
  }

  /** The topic is described last, so that no offset is taken for that of an earlier topic. */
  public CompletableFuture<Extent> extent() {
    return end()
        .thenCombine(start(), (end, start) -> new long[] {Math.min(start, end), end})
        .thenCompose(
            offsets ->
                describe()
                    .thenApply(
                        answer ->
                            new Extent(
                                offsets[0],
                                offsets[1],
                                identity(answer),
                                leaderEpoch(answer),
                                Topics.isOurs(String.valueOf(answer.clusterId())))));
  }

  /**
   * Fails, for now, while writes from before the link's first look are not on all copies. They may
   * be from before a restore of the cluster, and only the first look shows that. A broker that does
   * not tell its own end is not held to it.
   */
  CompletableFuture<Extent> extentWithEarlierWrites() {
    if (link.firstOwnEnds.getOrDefault(index, -1L) == 0) {
      return extent();
    }
    return ownEnd(true)
        .thenApply(end -> link.firstOwnEnds.merge(index, end, Math::min))
        .thenCombine(
            extent(),
            (ownEnd, extent) -> {
              if (ownEnd > extent.end()) {
                throw unreplicated();
              }
              link.firstOwnEnds.put(index, 0L);
              return extent;
            });
  }

  /** The high watermark, below which all is on every copy in sync. */
  CompletableFuture<Long> end() {
    return endAndTeller().thenApply(Told::end);
  }

  CompletableFuture<Told> endAndTeller() {
    TopicLink.Call call = offsetCall(ListOffsetsRequest.LATEST_TIMESTAMP, CONSUMER_REPLICA_ID);
    return offset(call)
        .thenApply(
            end -> {
              link.confirm(call, end);
              return new Told(end, call.broker);
            });
  }

  /** See {@link GateWire#uptime}. */
  CompletableFuture<Duration> leadersUptime() {
    return ask(GateWire.question(), ListOffsetsResponse.class).thenApply(GateWire::uptime);
  }

  /** Who has the partition, as a broker with a copy sees it. */
  CompletableFuture<MetadataResponsePartition> asSeenBy(int broker) {
    var call = new TopicLink.Call(index, new MetadataRequest.Builder(List.of(topic), false));
    return ask(call.toCopy(broker), MetadataResponse.class)
        .thenApply(
            answer -> {
              var found = answer.data().topics().iterator().next();
              check(found.errorCode(), null);
              return found.partitions().stream()
                  .filter(each -> each.partitionIndex() == index)
                  .findFirst()
                  .orElseThrow();
            });
  }

  /** Adds a record without a producer id, so a second try may repeat it, and gives its offset. */
  CompletableFuture<Long> append(byte @Nullable [] key, byte[] value) {
    var records =
        MemoryRecords.withRecords(
            Compression.NONE, new SimpleRecord(System.currentTimeMillis(), key, value));
    return write(records)
        .thenApply(
            stored -> {
              check(stored.errorCode(), stored.errorMessage());
              return stored.baseOffset();
            });
  }

  /** Sends one record batch, wherever the partition ends. The answer may have an error. */
  CompletableFuture<PartitionProduceResponse> write(MemoryRecords records) {
    var write = new PartitionProduceData().setIndex(index).setRecords(records);
    return end()
        .thenCompose(end -> ask(new TopicLink.Call(write, end), ProduceResponse.class))
        .thenApply(this::partOf);
  }

  /** Shows the record batches that have offsets from one up to another, and perhaps later ones. */
  public CompletableFuture<Void> scan(
      Extent extent, long from, long to, Consumer<RecordBatch> reader) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    scanOn(extent, from, to, reader, done);
    return done;
  }

  /** Shows some record batches from the one that holds an offset, and gives the offset after. */
  CompletableFuture<Long> read(Extent extent, long from, Consumer<RecordBatch> reader) {
    return read(extent, from, FETCH_BYTES, reader);
  }

  /** Fetches only the record batch that holds an offset, or else the next. */
  CompletableFuture<Optional<RecordBatch>> firstFrom(Extent extent, long offset) {
    List<RecordBatch> read = new ArrayList<>();
    return read(extent, offset, 1, read::add).thenApply(next -> read.stream().findFirst());
  }

  private CompletableFuture<Long> read(
      Extent extent, long from, int mostBytes, Consumer<RecordBatch> reader) {
    var wanted =
        new FetchRequest.PartitionData(Uuid.ZERO_UUID, from, -1, mostBytes, Optional.empty());
    var fetch =
        FetchRequest.Builder.forConsumer(
            FETCH_VERSION, 0, 0, Map.of(new TopicPartition(topic, index), wanted));
    return ask(extent.keepsGaps() ? GateWire.passing(fetch) : fetch, FetchResponse.class)
        .thenApply(answer -> show(extent, from, answer, reader));
  }

  /**
   * The last write of an era, or of a later one, that the leader remembers. Its memory includes
   * writes that are not yet replicated. So this fails, for now, unless the write is known to lie
   * before the high watermark that is given.
   */
  CompletableFuture<Optional<LastWrite>> lastWrite(Writers writers, int era, long end) {
    var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
    request.addTopic(topic).partitionIndexes().add(index);
    return ask(request, DescribeProducersResponse.class)
        .thenApply(
            answer -> {
              var found = answer.data().topics().get(0).partitions().get(0);
              check(found.errorCode(), found.errorMessage());
              return found.activeProducers().stream()
                  .map(each -> new LastWrite(writers.eraOf(each.producerId()), each.lastSequence()))
                  .filter(write -> write.era() >= era)
                  .max(Comparator.comparingInt(LastWrite::era));
            })
        .thenCompose(
            last ->
                last.isEmpty()
                    ? CompletableFuture.completedFuture(last)
                    : requireBefore(last.get(), end).thenApply(done -> last));
  }

  /** This partition's part of the answer to a write. */
  PartitionProduceResponse partOf(AbstractResponse answer) {
    return ((ProduceResponse) answer)
        .data().responses().iterator().next().partitionResponses().stream()
            .filter(each -> each.index() == index)
            .findFirst()
            .orElseThrow();
  }

  /** To be thrown in a stage of a future. */
  CompletionException trouble(LogException.Kind kind, String which, String remedy) {
    return new CompletionException(new LogException(kind, this + ", " + which, remedy));
  }

  @Override
  public String toString() {
    return "partition " + index + " of the sink's topic '" + topic + "'";
  }

  CompletableFuture<MetadataResponse> describe() {
    return ask(new MetadataRequest.Builder(List.of(topic), false), MetadataResponse.class)
        .thenApply(
            answer -> {
              LogException elsewhere = link.home.refusalOf(answer.clusterId());
              if (elsewhere != null) {
                link.refresh();
                throw new CompletionException(elsewhere);
              }
              check(answer.data().topics().iterator().next().errorCode(), null);
              return answer;
            });
  }

  private static long identity(MetadataResponse answer) {
    return identity(answer.data().topics().iterator().next().topicId());
  }

  /** The ids of the brokers that are assigned a copy, whether they are up or not. */
  static List<Integer> copiesIn(MetadataResponse answer, int index) {
    return answer.data().topics().iterator().next().partitions().stream()
        .filter(each -> each.partitionIndex() == index)
        .findFirst()
        .orElseThrow()
        .replicaNodes();
  }

  private int leaderEpoch(MetadataResponse answer) {
    return answer.data().topics().iterator().next().partitions().stream()
        .filter(each -> each.partitionIndex() == index)
        .mapToInt(each -> each.leaderEpoch())
        .findFirst()
        .orElse(RecordBatch.NO_PARTITION_LEADER_EPOCH);
  }

  CompletableFuture<Long> start() {
    return offset(offsetCall(ListOffsetsRequest.EARLIEST_TIMESTAMP, CONSUMER_REPLICA_ID));
  }

  /** Chains no futures, since a long scan would then overflow the stack as it ends. */
  private void scanOn(
      Extent extent,
      long from,
      long to,
      Consumer<RecordBatch> reader,
      CompletableFuture<Void> done) {
    if (from >= to) {
      done.complete(null);
      return;
    }
    var unused =
        read(extent, from, reader)
            .whenComplete(
                (next, failure) -> {
                  if (failure == null) {
                    scanOn(extent, next, to, reader, done);
                  } else {
                    done.completeExceptionally(failure);
                  }
                });
  }

  private long show(Extent extent, long from, FetchResponse answer, Consumer<RecordBatch> reader) {
    check(answer.error().code(), null);
    if (answer.data().responses().isEmpty()) {
      link.fetchRefused();
      throw new CompletionException(overQuota(topic));
    }
    var found = answer.data().responses().get(0).partitions().get(0);
    check(found.errorCode(), null);
    long next = from;
    for (RecordBatch batch : FetchResponse.recordsOrFail(found).batches()) {
      batch.ensureValid();
      next = Math.max(next, batch.nextOffset());
      if (batch.baseOffset() < extent.end()) {
        reader.accept(batch);
      }
    }
    if (next > from) {
      return next;
    }
    if (extent.keepsGaps() && found.highWatermark() >= extent.end()) {
      return extent.end();
    }
    throw trouble(
        LogException.Kind.REFUSED,
        "which gives no records at offset " + from,
        TopicLink.MEND_BROKERS);
  }

  /**
   * Others may keep the leader's own end ahead of the high watermark. So the end that was first
   * seen with this write counts, and a later try finds the high watermark past it.
   */
  private CompletableFuture<?> requireBefore(LastWrite write, long end) {
    return ownEnd(false)
        .thenAccept(
            ownEnd -> {
              Remembered first =
                  link.remembered.merge(
                      index,
                      new Remembered(write, ownEnd),
                      (old, now) -> old.write().equals(write) && old.before() < ownEnd ? old : now);
              if (first.before() > end) {
                throw unreplicated();
              }
            });
  }

  /** If it may be refused, a refusal that would last gives 0. */
  private CompletableFuture<Long> ownEnd(boolean mayBeRefused) {
    return offset(
        offsetCall(ListOffsetsRequest.LATEST_TIMESTAMP, DEBUGGING_REPLICA_ID), mayBeRefused);
  }

  private CompletionException unreplicated() {
    return trouble(
        LogException.Kind.REFUSED,
        "whose last records are not yet on all copies",
        TopicLink.MEND_BROKERS);
  }

  private TopicLink.Call offsetCall(long which, int replicaId) {
    return new TopicLink.Call(index, new SharedRequest.OffsetQuestion(which, replicaId));
  }

  private CompletableFuture<Long> offset(TopicLink.Call call) {
    return offset(call, false);
  }

  private CompletableFuture<Long> offset(TopicLink.Call call, boolean mayBeRefused) {
    return ask(call, ListOffsetsResponse.class)
        .thenApply(
            answer -> {
              var found =
                  answer.topics().get(0).partitions().stream()
                      .filter(each -> each.partitionIndex() == index)
                      .findFirst()
                      .orElseThrow();
              var error = Errors.forCode(found.errorCode()).exception();
              if (mayBeRefused && error != null && !(error instanceof RetriableException)) {
                return 0L;
              }
              check(found.errorCode(), null);
              return found.offset();
            });
  }

  <T extends AbstractResponse> CompletableFuture<T> ask(
      AbstractRequest.Builder<?> request, Class<T> type) {
    return ask(new TopicLink.Call(index, request), type);
  }

  private <T extends AbstractResponse> CompletableFuture<T> ask(
      TopicLink.Call call, Class<T> type) {
    CompletableFuture<T> answer = call.answer.thenApply(type::cast);
    link.send(List.of(call));
    return answer;
  }

  /** Throws for an error. */
  void check(short code, @Nullable String detail) {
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
