package takt.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.kafka.SharedBroker;
import takt.kafka.source.fetch.ReaderPartitions;

/** Drives a source as the engine does, and keeps what it gave. */
public final class ReaderRun implements AutoCloseable {
  public static final long INTERVAL_MS = 100;
  private static final AtomicLong IDS = new AtomicLong();

  public record Word(String text) {}

  public final SourceContext job;
  public String pinned;
  public Source source;
  public long originMs;

  /** As "batch partition value". */
  public final List<String> records = new ArrayList<>();

  /** Where the partitions stood before the first batch that was cut, and after each. */
  public final List<List<Position>> cuts = new ArrayList<>();

  public long late;

  private final Semaphore woken = new Semaphore(0);
  private final List<SourceReader> readers = new ArrayList<>();
  private int lanes = 1;
  private long batch;
  private long aheadMs;
  private boolean counts = true;
  private long keptBytes = ReaderPartitions.USUAL_KEPT_BYTES;

  public ReaderRun(String topic, String options) throws IOException {
    this(SharedBroker.address(topic, options));
  }

  public ReaderRun(String address) throws IOException {
    this(address, UnaryOperator.identity());
  }

  public ReaderRun(String address, UnaryOperator<String> rewrite) throws IOException {
    this(address, rewrite, null, "");
  }

  private ReaderRun(
      String address, UnaryOperator<String> rewrite, @Nullable ReaderRun exported, String facts)
      throws IOException {
    long id = IDS.incrementAndGet();
    job = new SourceContext("job" + id, id, INTERVAL_MS, Word.class, Set.of());
    var provider = new KafkaSourceProvider();
    List<Position> resumed = exported == null ? List.of() : exported.positions();
    pinned =
        rewrite.apply(
            exported == null ? provider.pin(address, job) : provider.pinFrom(address, facts, job));
    source = new KafkaSourceProvider().open(pinned, job);
    try {
      source.checkStart(resumed);
    } catch (IllegalArgumentException refused) {
      source.close();
      throw refused;
    }
    originMs =
        exported == null
            ? source.origin(System.currentTimeMillis()).orElseThrow()
            : exported.originMs;
    batch = exported == null ? 0 : exported.batch;
    cuts.add(resumed);
    reopen();
  }

  /**
   * A job from this one's export.
   *
   * @param withFacts false for an export of a release that stored none
   */
  public ReaderRun restoredJob(String options, boolean withFacts) throws IOException {
    String address = SharedBroker.address(PinnedTopic.read(pinned).topic(), options);
    String facts = withFacts ? new KafkaSourceProvider().facts(pinned) : "";
    return new ReaderRun(address, UnaryOperator.identity(), this, facts);
  }

  /** A job from this one's export, on another topic. This one then stands where that begins. */
  public ReaderRun inMirror(
      String topic, String options, String landmarks, Consumer<String> notices) throws IOException {
    var provider = new KafkaSourceProvider();
    String address = SharedBroker.address(topic, options);
    String facts = provider.facts(pinned);
    String mirror = provider.pinFrom(address, facts, job);
    List<Position> found =
        provider.find(address, mirror, positions(), landmarks, notices).orElseThrow();
    return new ReaderRun(address, UnaryOperator.identity(), backAt(found, batch), facts);
  }

  public String landmarks() throws IOException {
    return new KafkaSourceProvider().landmarks(pinned, positions());
  }

  /** Stops, and stands where an earlier checkpoint did. */
  public ReaderRun backAt(List<Position> positions, long nextBatch) throws IOException {
    pause();
    cuts.add(positions);
    batch = nextBatch;
    return this;
  }

  /** Becomes a source beside another, whose job goes on with its next batch. */
  ReaderRun beside(ReaderRun other) throws IOException {
    originMs = other.originMs;
    batch = other.batch;
    reopen();
    return this;
  }

  /** Does what {@code takt delete} does on the brokers. */
  public void delete() throws IOException {
    pause();
    try (TopicIngest deleted = new TopicIngest(pinned, job.jobName(), job.jobId())) {
      deleted.forgetJob();
    }
  }

  /** A job whose source is stored as the last release did it. */
  public static ReaderRun ofVersion1(String topic) throws IOException {
    return new ReaderRun(
        SharedBroker.address(topic, "cuts=none"),
        pinned ->
            pinned
                .replace("\"version\":3", "\"version\":1")
                .replaceAll(",\"backlog_end_ms.*", "}"));
  }

  /** Stops, and goes on in a process that remembers nothing once it is reopened. */
  public void moveToAnotherWorker() throws IOException {
    close();
    source = new KafkaSourceProvider().open(pinned, job);
  }

  public ReaderRun inLanes(int count) throws IOException {
    lanes = count;
    reopen();
    return this;
  }

  /** Sets its readers' clock ahead. It still steps by the true time. */
  public ReaderRun ahead(Duration by) throws IOException {
    pause();
    aheadMs = by.toMillis();
    reopen();
    return this;
  }

  /** Prolongs the moment in which its readers have not heard of a new partition. */
  public ReaderRun unaware() throws IOException {
    counts = false;
    reopen();
    return this;
  }

  public ReaderRun keeping(long bytes) throws IOException {
    keptBytes = bytes;
    reopen();
    return this;
  }

  public long nextBatch() {
    return batch;
  }

  /** Shows its progress in its consumer group. */
  public ReaderRun report() throws IOException {
    source.committed(positions());
    return this;
  }

  public List<Position> positions() {
    return cuts.get(cuts.size() - 1);
  }

  /** Starts a new attempt, with any new partitions. */
  public SourceReader reopen() throws IOException {
    return reopenWith(source.partitions());
  }

  public SourceReader reopenWith(int partitions) throws IOException {
    pause();
    List<Position> from = new ArrayList<>(positions());
    IntStream.range(from.size(), partitions).mapToObj(source::start).forEach(from::add);
    cuts.set(cuts.size() - 1, from);
    var context =
        new ReaderContext(
            originMs, () -> System.currentTimeMillis() + aheadMs, woken::release, from.size());
    for (int i = 0; i < lanes; i++) {
      int lane = i;
      readers.add(
          ((KafkaSource) source)
              .open(
                  from.stream().filter(at -> at.partition() % lanes == lane).toList(),
                  context,
                  keptBytes,
                  counts ? from.size() : 0));
    }
    return readers.get(0);
  }

  /** Reads nothing more until it is reopened. */
  public void pause() throws IOException {
    for (SourceReader reader : readers) {
      reader.close();
    }
    readers.clear();
  }

  public ReaderRun until(int count) throws IOException, InterruptedException {
    while (records.size() < count) {
      step();
    }
    return this;
  }

  /** Starts a new attempt. */
  public ReaderRun recoverUntil(int count) throws IOException, InterruptedException {
    reopen();
    return until(count);
  }

  /** Does what {@code takt reconnect} does. It goes on once it is reopened. */
  public ReaderRun reconnect(String options) throws IOException {
    String address = SharedBroker.address(PinnedTopic.read(pinned).topic(), options);
    return repinned(new KafkaSourceProvider().repin(pinned, address, job));
  }

  public ReaderRun repinned(String next) throws IOException {
    pinned = next;
    moveToAnotherWorker();
    return this;
  }

  /** A source as release 2b5a7ad3 stored it. */
  public static String ofVersion5(String pinned) {
    return pinned
        .replace("\"version\":6", "\"version\":5")
        .replaceFirst("(\"accepts_loss\":\\w+),\"topic_id\":\"[^\"]*\"", "$1");
  }

  /** Cuts every batch that has opened by now. */
  public ReaderRun untilNow() throws IOException, InterruptedException {
    long last = (System.currentTimeMillis() - originMs) / INTERVAL_MS;
    while (batch <= last) {
      step();
    }
    return this;
  }

  /** Cuts batches until the first reader says what it waits for. */
  public String untilStuck() throws IOException, InterruptedException {
    SourceReader reader = readers.get(0);
    while (true) {
      if (reader.ready(batch)) {
        step();
      } else if (reader.waitingFor().isEmpty()) {
        Thread.sleep(5);
      } else {
        return reader.waitingFor();
      }
    }
  }

  public ReaderRun untilEnd() throws IOException, InterruptedException {
    while (batch != Cut.ENDED) {
      step();
    }
    return this;
  }

  public void step() throws IOException, InterruptedException {
    Thread.sleep(Math.max(0, originMs + (batch + 1) * INTERVAL_MS - System.currentTimeMillis()));
    while (!readers.stream().allMatch(reader -> reader.ready(batch))) {
      woken.acquire();
    }
    List<Position> ends = new ArrayList<>();
    List<CompletableFuture<Void>> confirmations = new ArrayList<>();
    long next = Long.MAX_VALUE;
    for (Position from : positions()) {
      String prefix = batch + " " + from.partition() + " ";
      Cut cut =
          readers
              .get(from.partition() % lanes)
              .read(
                  batch,
                  from,
                  (offset, bytes, start, length) ->
                      records.add(prefix + new String(bytes, start, length, UTF_8)));
      ends.add(cut.end());
      confirmations.add(cut.confirmed());

      late += cut.late();
      next = Math.min(next, cut.nextBatch());
    }
    confirmations.forEach(CompletableFuture::join);
    cuts.add(ends);
    batch = next;
  }

  public List<String> values() {
    return records.stream().map(record -> record.split(" ", 3)[2]).toList();
  }

  @Override
  public void close() throws IOException {
    pause();
    source.close();
  }
}
