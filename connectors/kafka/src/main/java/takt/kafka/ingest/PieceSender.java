package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;

/**
 * Sends pieces, and looks for them in their partitions. It builds its own requests, since Kafka's
 * producer does not let its caller choose the producer id, and hides the brokers' reasons for a
 * refusal. Thread-safe.
 */
class PieceSender implements Closeable {
  private static final Compression COMPRESSION = Compression.zstd().level(1).build();
  private static final short ALL_REPLICAS = -1;
  private static final long RETRY_MS = 50;
  private static final Duration DURABLE_WITHIN = Duration.ofSeconds(3);
  private static final int FETCH_BYTES = 4 << 20;
  private static final int MAX_SEARCHES = 1_000;

  /** How Takt's brokers begin to explain that they have stored nothing, for lack of disk space. */
  private static final String NO_ROOM = "no room:";

  /** Later versions name a topic by an id, which some brokers do not give. */
  private static final short LAST_VERSION = 12;

  /** From this version on, a broker refuses a write that is meant for another topic's id. */
  private static final short PRODUCE_BY_ID = 13;

  /** On the first record of a piece that leaves out parts of its claim. */
  private static final String OMITTED_HEADER = "takt-omitted";

  private record Answer<T>(Errors error, @Nullable String detail, T value) {
    Answer(short code, @Nullable String detail, T value) {
      this(Errors.forCode(code), detail, value);
    }

    boolean lacksRoom() {
      return detail != null && detail.startsWith(NO_ROOM);
    }

    /**
     * Whether the error shows that nothing was stored. Most errors can also follow an append that
     * then becomes durable.
     */
    boolean camePriorToAppend() {
      return error == Errors.NOT_ENOUGH_REPLICAS || lacksRoom();
    }
  }

  /** What a partition has of some pieces, from the start of its log up to an offset. */
  record Search(Map<Piece, Piece.Stored> found, long start, long end) {
    /** Whether all offsets were still there at which the piece could lie. */
    boolean covers(Piece piece) {
      return piece.floor() >= start;
    }
  }

  /** Where a piece was appended. The topic's id is zero if the broker does not say. */
  private record Written(long offset, Uuid topicId) {}

  private final KafkaConnection connection;
  private final String topic;
  private final Uuid topicId;

  /** Wires that are not in use. Their number is bounded by the most calls that have run at once. */
  private final Deque<BrokerRequests> idle = new ConcurrentLinkedDeque<>();

  /** How far the searches came that ran out of time, so that the next ones go on from there. */
  private final Map<Piece, Long> searchedTo = new ConcurrentHashMap<>();

  /** Half the size of the smallest piece that was refused as too large. */
  private final AtomicInteger fittingBytes = new AtomicInteger(Integer.MAX_VALUE);

  private final AtomicInteger refusals = new AtomicInteger();
  private volatile boolean missesTopic;

  PieceSender(KafkaConnection connection, String topic, String topicId) {
    this.topicId = Uuid.fromString(topicId);
    this.connection = connection;
    this.topic = topic;
  }

  /** The partition's high watermark. */
  long end(int partition, Deadline deadline) throws IOException {
    return offset(partition, ListOffsetsRequest.LATEST_TIMESTAMP, deadline);
  }

  long start(int partition, Deadline deadline) throws IOException {
    return offset(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP, deadline);
  }

  /** The most that a piece should hold, given the topic's limit as it was read. */
  int fittingBytes(int limitBytes) {
    return Math.min(limitBytes, fittingBytes.get());
  }

  /** How many records from the start make one piece, by the topic's limit as it was read. */
  int fitting(List<byte[]> records, int limitBytes) {
    return Piece.fitting(records, fittingBytes(limitBytes));
  }

  /** How often the topic has refused a piece as too large, since its limit was lowered. */
  int refusals() {
    return refusals.get();
  }

  /**
   * Stores a piece, or as many of its first records as the topic takes in one batch.
   *
   * @throws NotStoredException if this call has certainly stored nothing
   */
  Piece.Stored store(Piece piece, List<byte[]> records, Deadline deadline) throws IOException {
    for (int count = piece.records(); ; count /= 2) {
      List<byte[]> part = records.subList(0, count);
      try {
        OptionalLong offset = send(piece.first(count), part, deadline);
        // A sequence is refused once the piece is stored, in this size or in another.
        return offset.isPresent()
            ? new Piece.Stored(offset.getAsLong(), count)
            : readBack(piece, deadline);
      } catch (TooLargeException e) {
        refusals.incrementAndGet();
        if (count == 1) {
          throw e;
        }
        int sizeBytes = part.stream().mapToInt(record -> record.length).sum();
        fittingBytes.accumulateAndGet(sizeBytes / 2, Math::min);
      }
    }
  }

  /**
   * Gives the piece's first offset once it is durable, or is empty if the sequence is refused.
   * Nothing is sent after the deadline, nor sent again without a search.
   *
   * @throws NotStoredException if this call has certainly stored nothing
   */
  OptionalLong send(Piece piece, List<byte[]> records, Deadline deadline) throws IOException {
    KafkaFailure doubt = null;
    while (true) {
      try {
        Piece.Stored found = doubt == null ? null : find(piece, deadline).orElse(null);
        if (found == null) {
          return sendOnce(piece, records, deadline);
        }
        return found.records() == piece.records()
            ? OptionalLong.of(found.offset())
            : OptionalLong.empty();
      } catch (NotStoredException e) {
        throw doubt == null ? e : doubt;
      } catch (KafkaFailure e) {
        if (!e.is(RetriableException.class)) {
          throw e;
        }
        doubt = e;
      }
    }
  }

  /** Stops at the first answer, or lack of one, after which the piece may be stored. */
  OptionalLong sendOnce(Piece piece, List<byte[]> records, Deadline deadline) throws IOException {
    OptionalLong offset = deliver(piece.partition(), batchOf(piece, records), deadline);
    if (offset.isPresent() && offset.getAsLong() < piece.floor()) {
      throw new IOException(
          ("partition %d of topic '%s' had reached offset %d, yet acknowledges the records at %d;"
                  + " it has taken them for earlier ones, or has lost some")
              .formatted(piece.partition(), topic, piece.floor(), offset.getAsLong()));
    }
    return offset;
  }

  /** Appends records that belong to no piece, at most once, and gives the first one's offset. */
  long write(int partition, List<byte[]> records, Deadline deadline) throws IOException {
    MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, stamped(records));
    return deliver(partition, batch, deadline).orElseThrow();
  }

  private OptionalLong deliver(int partition, MemoryRecords batch, Deadline deadline)
      throws IOException {
    Answer<Written> answer =
        ask(
            partition,
            wire -> produce(partition, batch, wire.timeoutMs()),
            ProduceResponse.class,
            response -> {
              var its = response.data().responses().iterator().next();
              var found = its.partitionResponses().get(0);
              return new Answer<>(
                  found.errorCode(),
                  found.errorMessage(),
                  new Written(found.baseOffset(), its.topicId()));
            },
            deadline);
    if (answer.error != Errors.NONE) {
      return OptionalLong.empty();
    }
    if (!answer.value.topicId.equals(topicId)) {
      requireSameTopic(idAtLeader(partition, deadline));
    }
    return OptionalLong.of(answer.value.offset);
  }

  /** For an older broker, which has taken a write by the topic's name. */
  private Uuid idAtLeader(int partition, Deadline deadline) throws IOException {
    try {
      return ask(
              partition,
              wire -> new MetadataRequest.Builder(List.of(topic), false),
              MetadataResponse.class,
              response -> {
                var found = response.data().topics().iterator().next();
                return new Answer<>(found.errorCode(), null, found.topicId());
              },
              deadline)
          .value;
    } catch (NotStoredException e) {
      throw connection.failure(
          "confirm an append to '" + topic + "'", new TimeoutException(e.getMessage()));
    }
  }

  /** Whether the last call found no topic of its name, or one with another id. */
  boolean missesTopic() {
    return missesTopic;
  }

  /** Zero stands for an unknown id. */
  private boolean isAnother(Uuid found) {
    return !found.equals(topicId)
        && !found.equals(Uuid.ZERO_UUID)
        && !topicId.equals(Uuid.ZERO_UUID);
  }

  /** The job reads only the topic that it was submitted with. */
  private void requireSameTopic(Uuid found) throws IOException {
    if (isAnother(found)) {
      throw new IOException(
          "topic '" + topic + "' has been deleted and made anew, so the job cannot read it");
    }
  }

  /**
   * Searches the log for a piece that may have been sent before. A broker refuses a repeat only
   * while it remembers the producer, and its operator decides how long that is.
   *
   * @throws TrimmedException if it is not found, and may have been deleted
   */
  Optional<Piece.Stored> find(Piece piece, Deadline deadline) throws IOException {
    Search search = search(List.of(piece), deadline);
    if (search.found().isEmpty() && !search.covers(piece)) {
      throw new TrimmedException(topic, piece, search.start());
    }
    return Optional.ofNullable(search.found().get(piece));
  }

  /** Finds the piece that has taken a slot. It may be a moment short of being durable. */
  Piece.Stored readBack(Piece piece, Deadline deadline) throws IOException {
    Deadline soon = Deadline.after(DURABLE_WITHIN);
    try {
      while (true) {
        Optional<Piece.Stored> found = find(piece, deadline);
        if (found.isPresent() || soon.hasPassed()) {
          return found.orElseThrow(piece::outOfSequence);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS / 5));
      }
    } catch (NotStoredException e) {
      // The slot may hold the caller's own piece.
      throw connection.failure(
          "confirm an append to '" + topic + "'", new TimeoutException(e.getMessage()));
    }
  }

  /** Looks for pieces of one partition, in one pass. */
  Search search(List<Piece> pieces, Deadline deadline) throws IOException {
    int partition = pieces.get(0).partition();
    long end = end(partition, deadline);
    long start = start(partition, deadline);
    if (searchedTo.size() > MAX_SEARCHES) {
      searchedTo.clear();
    }
    List<Piece> sought = new ArrayList<>(pieces);
    long next =
        sought.stream()
            .mapToLong(piece -> Math.max(start, searchedTo.getOrDefault(piece, piece.floor())))
            .min()
            .orElseThrow();
    Map<Piece, Piece.Stored> found = new HashMap<>();
    try {
      while (next < end && !sought.isEmpty()) {
        for (Piece piece : sought) {
          searchedTo.put(piece, next);
        }
        for (RecordBatch batch :
            fetch(partition, next, (int) RETRY_MS, false, deadline).batches()) {
          for (Piece piece : sought) {
            if (batch.producerId() == piece.producerId()
                && batch.baseSequence() == piece.sequence()) {
              int records = (int) (batch.nextOffset() - batch.baseOffset());
              found.put(piece, new Piece.Stored(batch.baseOffset(), records, omittedBy(batch)));
            }
          }
          next = Math.max(next, batch.nextOffset());
        }
        sought.removeIf(found::containsKey);
      }
    } catch (KafkaException e) {
      throw new IOException(connection.failure("read topic '" + topic + "'", e).getMessage());
    }
    pieces.forEach(searchedTo::remove);
    return new Search(found, start, end);
  }

  @Override
  public void close() {
    for (BrokerRequests wire = idle.poll(); wire != null; wire = idle.poll()) {
      wire.close();
    }
  }

  private long offset(int partition, long which, Deadline deadline) throws IOException {
    var wanted = new ListOffsetsPartition().setPartitionIndex(partition).setTimestamp(which);
    var request =
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(
                List.of(new ListOffsetsTopic().setName(topic).setPartitions(List.of(wanted))));
    return ask(
            partition,
            wire -> request,
            ListOffsetsResponse.class,
            response -> {
              var found = response.topics().get(0).partitions().get(0);
              return new Answer<>(found.errorCode(), null, found.offset());
            },
            deadline)
        .value;
  }

  /**
   * Gives the record batches from an offset on, or none once it has waited for them.
   *
   * @param doubtsLeader has the brokers asked who leads, since a deposed leader may not know it
   */
  Records fetch(int partition, long offset, int waitMs, boolean doubtsLeader, Deadline deadline)
      throws IOException {
    var wanted =
        new FetchRequest.PartitionData(Uuid.ZERO_UUID, offset, -1, FETCH_BYTES, Optional.empty());
    var request =
        FetchRequest.Builder.forConsumer(
            LAST_VERSION, waitMs, 1, Map.of(new TopicPartition(topic, partition), wanted));
    return ask(
            partition,
            wire -> {
              if (doubtsLeader) {
                wire.refresh();
              }
              return request;
            },
            FetchResponse.class,
            response -> {
              // The answer to a client that is over its quota names no topic.
              if (response.error() != Errors.NONE || response.data().responses().isEmpty()) {
                return new Answer<Records>(response.error(), null, MemoryRecords.EMPTY);
              }
              var found = response.data().responses().get(0).partitions().get(0);
              return new Answer<>(found.errorCode(), null, FetchResponse.recordsOrFail(found));
            },
            deadline)
        .value;
  }

  /** Asks the partition's leader until it succeeds, refuses a sequence, or may have stored. */
  private <R extends AbstractResponse, T> Answer<T> ask(
      int partition,
      Function<BrokerRequests, AbstractRequest.Builder<?>> request,
      Class<R> type,
      Function<R, Answer<T>> reading,
      Deadline deadline)
      throws IOException {
    BrokerRequests polled = idle.poll();
    BrokerRequests wire = polled != null ? polled : new BrokerRequests(connection, topic);
    boolean mayHaveStored = false;
    KafkaException trouble = new TimeoutException("it took too long");
    try {
      while (!mayHaveStored && !deadline.hasPassed()) {
        R response = wire.ask(partition, () -> request.apply(wire), type, deadline.left());
        requireSameTopic(wire.topicId());
        Answer<T> answer = response == null ? null : reading.apply(response);
        Errors error = answer == null ? Errors.NETWORK_EXCEPTION : answer.error;
        if (answer != null
            && (error == Errors.NONE || error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER)) {
          return answer;
        }
        if (error == Errors.MESSAGE_TOO_LARGE || error == Errors.RECORD_LIST_TOO_LARGE) {
          throw new TooLargeException(topic);
        }
        if (error == Errors.INVALID_RECORD) {
          throw new RefusedException(
              "topic '%s' refuses the records as invalid. Those sent over HTTP have no key, so it must not have cleanup.policy=compact"
                  .formatted(topic));
        }
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED && type == ProduceResponse.class) {
          throw new RefusedException(
              "Takt's login lacks Write on topic '" + topic + "'; add the ACL");
        }
        mayHaveStored =
            type == ProduceResponse.class && (answer == null || !answer.camePriorToAppend());
        trouble = error.exception(answer == null ? null : answer.detail);
        if (!(trouble instanceof RetriableException) || (answer != null && answer.lacksRoom())) {
          break;
        }
        wire.refresh();
        for (long waitedMs = 0; waitedMs < RETRY_MS; waitedMs += RETRY_MS / 5) {
          wire.poll(RETRY_MS / 5);
        }
      }
      throw connection.failure("append to topic '" + topic + "'", trouble);
    } catch (KafkaFailure e) {
      throw mayHaveStored ? e : new NotStoredException(String.valueOf(e.getMessage()));
    } finally {
      missesTopic = wire.missesTopic() || isAnother(wire.topicId());
      idle.push(wire);
    }
  }

  private static MemoryRecords batchOf(Piece piece, List<byte[]> records) {
    SimpleRecord[] all = stamped(records);
    if (!piece.omitted().isEmpty()) {
      Header[] note = {new RecordHeader(OMITTED_HEADER, piece.omitted().toByteArray())};
      all[0] = new SimpleRecord(all[0].timestamp(), null, records.get(0), note);
    }
    return MemoryRecords.withIdempotentRecords(
        COMPRESSION, piece.producerId(), (short) 0, piece.sequence(), all);
  }

  private static SimpleRecord[] stamped(List<byte[]> records) {
    long nowMs = System.currentTimeMillis();
    return records.stream()
        .map(value -> new SimpleRecord(nowMs, value))
        .toArray(SimpleRecord[]::new);
  }

  private static BitSet omittedBy(RecordBatch batch) {
    var records = batch.iterator();
    return Stream.of(records.hasNext() ? records.next().headers() : new Header[0])
        .filter(header -> header.key().equals(OMITTED_HEADER))
        .map(header -> BitSet.valueOf(header.value()))
        .findAny()
        .orElse(Piece.WHOLE);
  }

  private ProduceRequest.Builder produce(int partition, MemoryRecords batch, int timeoutMs) {
    var write = new PartitionProduceData().setIndex(partition).setRecords(batch);
    ProduceRequestData data =
        new ProduceRequestData().setAcks(ALL_REPLICAS).setTimeoutMs(timeoutMs);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setTopicId(topicId)
                .setPartitionData(List.of(write)));
    return new ProduceRequest.Builder(
        ApiKeys.PRODUCE.oldestVersion(),
        topicId.equals(Uuid.ZERO_UUID) ? LAST_VERSION : PRODUCE_BY_ID,
        data);
  }
}
