package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.kafka.KafkaConnection;

/**
 * A reader of one partition on brokers that a test scripts. The test also sets the reader's clock,
 * on which batch 0 opens at {@link #ORIGIN_MS}. Broker 0 leads at first.
 */
public abstract class ScriptedPartition {
  public static final long ORIGIN_MS = 1_800_000_000_000L;
  static final String HELD_UP = "the batch of a record that its broker held up";

  public final List<Long> timesMs = new CopyOnWriteArrayList<>();
  public final List<Long> batches = new ArrayList<>();
  public final AtomicLong clock = new AtomicLong(ORIGIN_MS);
  public final Set<Integer> askedForEnd = ConcurrentHashMap.newKeySet();
  public final AtomicInteger fetchesAtEnd = new AtomicInteger();
  final AtomicInteger askedForSettings = new AtomicInteger();
  public final AtomicInteger askedForProducers = new AtomicInteger();
  public volatile int producers;
  public volatile int epoch = 1;
  public volatile boolean probed;
  public volatile boolean pausesAll;
  public volatile int askedBytes = Integer.MAX_VALUE;
  public volatile int firstAskedBytesAtFive;

  /** How many records broker 0 has, and how many are committed there, at most. */
  public volatile int stored = Integer.MAX_VALUE;

  public volatile int committed = Integer.MAX_VALUE;

  /** The offset at which a transaction is open. */
  public volatile int stable = Integer.MAX_VALUE;

  /** The stamps of records that the leader has yet to write. */
  public final BlockingQueue<Long> appending = new LinkedBlockingQueue<>();

  /** By broker, how far its clock is behind. Only Takt's brokers tell. */
  public final Map<Integer, Long> behindMs = new ConcurrentHashMap<>();

  public final AtomicInteger fetchesOfFollowers = new AtomicInteger();
  public volatile List<Integer> copies = FakeBrokers.COPIES;

  /** The brokers that serve only the other brokers. */
  public final Set<Integer> hidden = ConcurrentHashMap.newKeySet();

  public volatile boolean frozen;
  public volatile boolean fenced;

  /** Whether all records but the first are in one aborted transaction, with 100 of them. */
  public volatile boolean aborted;

  public volatile boolean paused;

  /** Whether a paused broker does not even greet. */
  public volatile boolean outOfReach;

  /** By how much the reader's clock leaps during each fetch. */
  public volatile long fetchLeapMs;

  /** How long each fetch takes, on the true clock. */
  public volatile long fetchTakesMs = 2;

  /** The same for every request. */
  public volatile long requestTakesMs;

  volatile boolean holdsRequest;
  public volatile TimestampType stamps = TimestampType.CREATE_TIME;
  public volatile Errors othersSay = Errors.NONE;
  public volatile Errors leaderSays = Errors.NONE;

  private Brokers brokers;
  public KafkaConnection connection;
  private String pinned;
  public Source source;
  public SourceReader reader;
  public Position at = new Position(0, 0, 0);
  public long batch;

  @BeforeEach
  void readOneRecord() throws Exception {
    brokers = new Brokers();
    connection = brokers.start(0);
    pinned = pin(connection, FakeBrokers.TOPIC, FakeBrokers.ID.toString());
    timesMs.add(clock.get());
    clock.addAndGet(200);
    open();
    cutUntil(() -> batch >= 1, 0);
  }

  @AfterEach
  void close() throws IOException {
    frozen = false;
    hidden.clear();
    paused = false;
    reader.close();
    source.close();
    brokers.close();
  }

  /** A topic with one partition, a grace of 50 ms and no stored cuts. */
  public static String pin(KafkaConnection connection, String topic, String topicId)
      throws IOException {
    return pin(connection, topic, topicId, "");
  }

  /** From the next {@link #open} on. */
  public void takeBrokersForTakts() throws IOException {
    pinned = pin(connection, FakeBrokers.TOPIC, FakeBrokers.ID.toString(), "fake");
  }

  private static String pin(
      KafkaConnection connection, String topic, String topicId, String ownCluster)
      throws IOException {
    return new PinnedTopic(
            connection,
            topic,
            topicId,
            "json",
            "",
            List.of(),
            List.of(0L),
            ORIGIN_MS,
            50,
            1 << 20,
            "group",
            0,
            ownCluster,
            0,
            0,
            false,
            null,
            null,
            0,
            List.of(),
            Map.of(),
            null,
            false,
            null,
            null,
            0)
        .write();
  }

  /** As another worker, which knows nothing of the brokers yet. */
  public void open() throws IOException {
    var job = new SourceContext("job", 1, 100, ReaderRun.Word.class, Set.of());
    source = new KafkaSourceProvider().open(pinned, job);
    reader = source.open(List.of(at), new ReaderContext(ORIGIN_MS, clock::get, () -> {}, 1));
  }

  public void startOver() throws IOException {
    reader.close();
    source.close();
    at = new Position(0, 0, 0);
    batch = 0;
    batches.clear();
    open();
  }

  public void startStampedBy(TimestampType type) throws Exception {
    stamps = type;
    startOver();
    awaitSettingHeard();
    cutUntil(() -> batch >= 1);
  }

  /** A reader has taken in a broker's answer by the time that it next fetches from it. */
  public void awaitSettingHeard() throws Exception {
    int asked = askedForSettings.get();
    cutUntil(() -> askedForSettings.get() > asked, 0);
    askedBytes = 0;
    cutUntil(() -> askedBytes > 0, 0);
  }

  public void idle() throws Exception {
    clock.addAndGet(60_000);
    long nowBatch = batchOf(clock.get());
    // The leap looks like a stall. Only the wait after it is hurried, so that no answer looks slow.
    while (batch < nowBatch) {
      cutUntil(() -> batch >= nowBatch || reader.isPatient(), 1);
      cutUntil(() -> batch >= nowBatch || !reader.isPatient(), 50);
    }
  }

  /** Returns once the reader waits for the paused leader. */
  public void pause() throws Exception {
    paused = true;
    cutUntil(() -> holdsRequest, 0);
  }

  public static long batchOf(long timeMs) {
    return (timeMs - ORIGIN_MS) / 100;
  }

  /** The record comes as soon as the reader waits for it, or has closed its batch. */
  public void assertKeepsItsBatch(long sentMs) throws Exception {
    cutUntil(() -> reader.isPatient() || batch > batchOf(sentMs));
    assertComesInItsBatch(sentMs);
  }

  public void assertKeepsItsBatchFor(long heldMs, long sentMs) throws Exception {
    cutUntil(() -> reader.isPatient() || batch > batchOf(sentMs));
    cutUntil(() -> clock.get() > sentMs + heldMs, 100);
    assertComesInItsBatch(sentMs);
  }

  public void assertComesInItsBatch(long sentMs) throws Exception {
    int index = batches.size();
    timesMs.addAll(List.of(sentMs, clock.get()));
    cutUntil(() -> batches.size() > index);
    assertThat(batches.get(index)).as(HELD_UP).isEqualTo(batchOf(sentMs));
  }

  public void changeLeader() {
    epoch = 2;
    clock.addAndGet(2_500);
  }

  /** The clock runs, and no batch but the one that was open is closed. */
  public void assertWaitsFor(String what) throws Exception {
    boolean byChoice = what.contains("producers");
    cutUntil(
        () -> (reader.waitingFor().contains(what) && reader.isPatient() == byChoice) || batch > 2);
    assertThat(batch).isLessThanOrEqualTo(2);
  }

  public void cutUntil(BooleanSupplier done) throws Exception {
    cutUntil(done, 10);
  }

  public void cutUntil(BooleanSupplier done, long tickMs) throws Exception {
    while (!done.getAsBoolean()) {
      if (reader.ready(batch)) {
        Cut cut = reader.read(batch, at, (offset, bytes, start, length) -> batches.add(batch));
        at = cut.end();
        batch = cut.nextBatch();
      } else {
        Thread.sleep(5);
        clock.addAndGet(tickMs);
      }
    }
  }

  /** Once broker 0 stores no more, it is cut off, and hears of no later epoch. */
  private final class Brokers extends FakeBrokers {
    Brokers() throws IOException {}

    @Override
    public int epoch(int id) {
      return id == 0 && stored < Integer.MAX_VALUE ? 1 : epoch;
    }

    @Override
    TimestampType timestamps() {
      TimestampType answer = stamps;
      askedForSettings.incrementAndGet();
      return answer;
    }

    @Override
    List<Integer> copies() {
      return copies;
    }

    @Override
    void heard(int id) {
      LockSupport.parkNanos(requestTakesMs * 1_000_000);
      while (hidden.contains(id)) {
        LockSupport.parkNanos(2_000_000);
      }
      if (outOfReach) {
        sitOutPause(id);
      }
    }

    @Override
    int producers() {
      askedForProducers.incrementAndGet();
      return producers;
    }

    @Override
    void lockLog() {
      appending.drainTo(timesMs);
    }

    @Override
    public boolean isFenced(int id) {
      return id == 0 && fenced;
    }

    @Override
    void hungUp(int id) {
      if (id == 0 && fenced) {
        probed = true;
      }
      while (id == 0 && frozen) {
        LockSupport.parkNanos(2_000_000);
      }
    }

    @Override
    public PartitionData fetch(int id, FetchPartition asked) {
      askedBytes = asked.partitionMaxBytes();
      if (asked.fetchOffset() == 5 && firstAskedBytesAtFive == 0) {
        firstAskedBytesAtFive = asked.partitionMaxBytes();
      }
      LockSupport.parkNanos(fetchTakesMs * 1_000_000);
      sitOutPause(id);
      clock.addAndGet(fetchLeapMs);
      if (id != epoch - 1) {
        fetchesOfFollowers.incrementAndGet();
      }
      int watermark = highWatermark(id);
      int end = Math.min(stable, watermark);
      int from = (int) asked.fetchOffset();
      if (from > 100) {
        fetchesAtEnd.incrementAndGet();
      }
      ByteBuffer bytes = ByteBuffer.allocate(1_000);
      for (int offset = from; offset < Math.min(end, from + 10); offset++) {
        var record = new SimpleRecord(timesMs.get(offset), new byte[1]);
        int written = offset == 0 ? 1 : epoch;
        MemoryRecords one =
            aborted && offset > 0
                ? MemoryRecords.withTransactionalRecords(
                    offset, Compression.NONE, 7, (short) 0, offset, written, record)
                : MemoryRecords.withRecords(offset, Compression.NONE, written, record);
        one.batches().forEach(its -> its.setMaxTimestamp(stamps, record.timestamp()));
        bytes.put(one.buffer());
      }
      var transaction = new AbortedTransaction().setProducerId(7).setFirstOffset(1);
      return new PartitionData()
          .setAbortedTransactions(aborted ? List.of(transaction) : List.of())
          .setLogStartOffset(Math.max(0, from - 1))
          .setHighWatermark(watermark)
          .setLastStableOffset(end)
          .setRecords(MemoryRecords.readableRecords(bytes.flip()));
    }

    @Override
    public ListOffsetsPartitionResponse end(int id, int askedEpoch, boolean ofLog) {
      sitOutPause(id);
      if (id == askedEpoch - 1) {
        askedForEnd.add(id);
      }
      Errors error =
          askedEpoch < epoch(id)
              ? Errors.FENCED_LEADER_EPOCH
              : id == epoch(id) - 1 ? leaderSays : othersSay;
      return new ListOffsetsPartitionResponse()
          .setErrorCode(error.code())
          .setTimestamp(clock.get() - behindMs.getOrDefault(id, 0L))
          .setOffset(ofLog ? logEnd(id) : highWatermark(id));
    }

    private void sitOutPause(int id) {
      while (paused && (id == 0 || pausesAll)) {
        holdsRequest = true;
        LockSupport.parkNanos(2_000_000);
      }
    }

    private int logEnd(int id) {
      return Math.min(timesMs.size(), id == 0 ? stored : Integer.MAX_VALUE);
    }

    private int highWatermark(int id) {
      return Math.min(logEnd(id), committed);
    }
  }
}
