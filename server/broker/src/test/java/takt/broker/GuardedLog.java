package takt.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.Cleaner;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogStartOffsetIncrementReason;
import org.apache.kafka.storage.internals.log.LogToClean;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.SkimpyOffsetMap;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.apache.kafka.storage.internals.utils.Throttler;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** One of Kafka's compacted logs with a broker's guards. {@link Patches} must come first. */
final class GuardedLog implements AutoCloseable {
  boolean isOnAllReplicas = true;

  private final Map<String, Object> settings =
      new HashMap<>(
          Map.of(
              "cleanup.policy",
              "compact",
              "index.interval.bytes",
              200,
              "segment.index.bytes",
              4_096));

  private final StoppedBrokers brokers;
  private final LogFolder folder;
  private final KafkaScheduler scheduler = new KafkaScheduler(1);
  private final RoomWatch room = new RoomWatch();
  private UnifiedLog log;
  private int sequence;

  GuardedLog(Path root) throws IOException {
    this(root, Map.of(), new AgreedClock(List.of()));
  }

  GuardedLog(Path root, Map<String, Object> overrides, AgreedClock clock) throws IOException {
    settings.putAll(overrides);
    brokers = new StoppedBrokers(root, 1);
    folder = brokers.folder(0);
    folder.ledger().reset(Map.of());
    var turn = new RepairTurn(brokers.options(0), leaving -> {});
    var patrol =
        new SegmentScrubber(folder, List.of(), turn, Map::of, (file, as, work) -> false, why -> {});
    Guards.OWNERS.put(
        folder.root().toString(),
        new Guards.Owner(
            room,
            patrol,
            folder.ledger(),
            new QuorumContact(System::nanoTime),
            clock,
            partition -> isOnAllReplicas));
    scheduler.startup();
    log = open();
  }

  private UnifiedLog open() throws IOException {
    return UnifiedLog.create(
        Files.createDirectories(folder.path(Folders.LOG)).toFile(),
        new LogConfig(settings),
        0,
        0,
        scheduler,
        new BrokerTopicStats(),
        Time.SYSTEM,
        60_000,
        new ProducerStateManagerConfig(60_000, false),
        60_000,
        new LogDirFailureChannel(1),
        true,
        Optional.of(Folders.TOPIC));
  }

  /** Appends one batch, whose records have their keys as values. */
  void append(long timeMs, String... keys) throws IOException {
    var records =
        Arrays.stream(keys)
            .map(key -> new SimpleRecord(timeMs, key.getBytes(UTF_8), key.getBytes(UTF_8)));
    log.appendAsLeader(
        MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new)), 0);
    log.updateHighWatermark(log.logEndOffset());
  }

  /** Copies a leader's batches of one record each, which lie so far after the one before. */
  void follow(String key, int... gaps) throws IOException {
    var batches = new ByteArrayOutputStream();
    long offset = log.logEndOffset();
    for (int gap : gaps) {
      var record = new SimpleRecord(1, key.getBytes(UTF_8), key.getBytes(UTF_8));
      offset += gap;
      batches.writeBytes(
          Utils.toArray(MemoryRecords.withRecords(offset++, Compression.NONE, 0, record).buffer()));
    }
    log.appendAsFollower(MemoryRecords.readableRecords(ByteBuffer.wrap(batches.toByteArray())), 0);
    log.updateHighWatermark(log.logEndOffset());
  }

  void truncateTo(long offset) {
    log.truncateTo(offset);
  }

  /** Stops Kafka, prepares the folder as a start does if it is whole, and opens it again. */
  void restart() throws IOException {
    log.close();
    FolderSurvey survey = survey();
    if (survey.isWhole()) {
      survey.prepare(PartitionStates.idFile(Folders.TOPIC), 0);
    } else {
      // A log that ends in a lone batch after a gap would be rebuilt, with new seals.
      Files.deleteIfExists(folder.path(Folders.LOG).resolve(Seals.FILE));
    }
    log = open();
  }

  FolderSurvey survey() throws IOException {
    return new FolderSurvey(folder.path(Folders.LOG), true, Set.of(), 0, RecordedLogEnd.NONE);
  }

  List<Path> segments() throws IOException {
    return KafkaSegment.list(folder.path(Folders.LOG));
  }

  /** Appends a transaction of one record, and aborts it. */
  void appendAborted(String key) throws IOException {
    var record = new SimpleRecord(1, key.getBytes(UTF_8), key.getBytes(UTF_8));
    log.appendAsLeader(
        MemoryRecords.withTransactionalRecords(Compression.NONE, 9, (short) 0, sequence++, record),
        0);
    var abort = new EndTransactionMarker(ControlRecordType.ABORT, 0);
    log.appendAsLeader(
        MemoryRecords.withEndTransactionMarker(9, (short) 0, abort),
        0,
        AppendOrigin.COORDINATOR,
        RequestLocal.noCaching(),
        VerificationGuard.SENTINEL,
        (short) 1);
    log.updateHighWatermark(log.logEndOffset());
  }

  /** Where the aborted transactions begin, as a fetch from the start is told. */
  List<Long> abortedFrom() throws IOException {
    return log
        .read(0, 1 << 16, FetchIsolation.TXN_COMMITTED, true)
        .abortedTransactions
        .orElseThrow()
        .stream()
        .map(aborted -> aborted.firstOffset())
        .toList();
  }

  void appendTombstone(String key) throws IOException {
    log.appendAsLeader(
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, key.getBytes(UTF_8), null)),
        0);
    log.updateHighWatermark(log.logEndOffset());
  }

  /** Copies a leader's batch of an idempotent producer, with a mark. */
  void followMarked(long producer, int rows, int mark) throws IOException {
    var records = new SimpleRecord[rows];
    Arrays.fill(records, new SimpleRecord(1, new byte[1], new byte[1]));
    var batch =
        MemoryRecords.withIdempotentRecords(
            log.logEndOffset(), Compression.NONE, producer, (short) 0, 0, 0, records);
    Marks.set(batch, mark);
    log.appendAsFollower(batch, 0);
    log.updateHighWatermark(log.logEndOffset());
  }

  LogGate gate() {
    return LogState.of(log).gate;
  }

  void expire() throws IOException {
    log.deleteOldSegments();
  }

  void trimTo(long offset) {
    log.maybeIncrementLogStartOffset(offset, LogStartOffsetIncrementReason.ClientRecordDeletion);
  }

  void roll() throws IOException {
    log.roll();
  }

  /** As a follower does for a batch that follows a gap. */
  void rollAt(long offset) throws IOException {
    log.roll(Optional.of(offset));
  }

  long end() {
    return log.logEndOffset();
  }

  /** Compacts the closed segments. The step runs whenever the cleaner is about to read. */
  void compact(Runnable step) throws IOException, GeneralSecurityException {
    var unlimited = new Throttler(Double.MAX_VALUE, Long.MAX_VALUE, "test", "bytes", Time.SYSTEM);
    var map = new SkimpyOffsetMap(1 << 16);
    new Cleaner(0, map, 1 << 16, 1 << 16, 0.9, unlimited, Time.SYSTEM, partition -> step.run())
        .clean(new LogToClean(log, 0, log.activeSegment().baseOffset(), false));
  }

  /** What a consumer takes from one fetch, each record as {@code OFFSET=VALUE}. */
  List<String> fetch(long from) throws IOException {
    List<String> got = new ArrayList<>();
    for (var record : log.read(from, 1 << 16, FetchIsolation.LOG_END, true).records.records()) {
      if (record.offset() >= from) {
        got.add(record.offset() + "=" + Utils.utf8(record.value()));
      }
    }
    return got;
  }

  List<Long> offsets() {
    List<Long> all = new ArrayList<>();
    for (var segment : log.logSegments()) {
      segment.log().records().forEach(record -> all.add(record.offset()));
    }
    return all;
  }

  /** Gives -1 if no record is that late. */
  long offsetAt(long timeMs) {
    return log.fetchOffsetByTimestamp(timeMs, Optional.empty())
        .timestampAndOffsetOpt()
        .map(found -> found.offset)
        .orElse(-1L);
  }

  Path firstSegment() throws IOException {
    return KafkaSegment.path(folder.path(Folders.LOG), 0);
  }

  Set<Path> suspects() {
    return folder.distrusted();
  }

  /** Flips bits in a batch of the first segment. A negative place counts from the batch's end. */
  void flip(int batchIndex, int place, int bits) throws IOException {
    try (var segment = new KafkaSegment(firstSegment())) {
      var batch = requireNonNull(segment.at(0));
      for (int index = 0; index < batchIndex; index++) {
        batch = requireNonNull(segment.at(batch.end()));
      }
      flip(firstSegment(), (place < 0 ? batch.end() : batch.position()) + place, bits);
    }
  }

  static void flip(Path path, long position, int bits) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int old = file.read();
      file.seek(position);
      file.write(old ^ bits);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      scheduler.shutdown();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    log.close();
    Guards.OWNERS.remove(folder.root().toString());
    room.close();
    brokers.close();
  }
}
