package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.sink.OpenSink.JOB;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.LogSink;
import takt.api.connector.Logs.Tip;
import takt.connectors.Pins;

/** A line of jobs, each from the export of the one before. A loss is played by too high a tip. */
@Timeout(240)
class EarlierJobsTest {
  private static final int WIDEST = KafkaSinkProvider.MOST_PARTITIONS;

  private final KafkaSinkProvider provider = new KafkaSinkProvider();
  private final SplittableRandom random = new SplittableRandom(1);
  private final String topic = newName();
  private OpenSink sink;
  private Tip two;

  @BeforeEach
  void begin() throws Exception {
    sink = OpenSink.begin(topic, "");
    two = sink.append(sink.start(0), "a", "b");
  }

  @AfterEach
  void close() {
    sink.close();
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "5, 20000"})
  void allAreWatchedAndTheJobsRecordStaysSmall(int jobs, int partitions) throws Exception {
    succeed(two, jobs, partitions);

    assertThat(sink.pinned().length()).isLessThan(13_000);
    WatchedJobs watched = new WatchedJobs(PinnedSink.read(sink.pinned()));
    assertThat(OpenSink.patiently(() -> watched.readPages(topic, two.identity()))).isTrue();
    assertThat(watched.atHand()).as("the earlier jobs that are watched").hasSize(jobs);
    assertThat(look().get().entries()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "5, 20000"})
  void aLossOfTheFirstOnesRowsIsNamed(int jobs, int partitions) throws Exception {
    succeed(new Tip(4, 4, two.identity(), 0, 4, 0), jobs, partitions);

    assertFailsWith("the last of an exported job's 4 rows");
  }

  @Test
  void soIsALossOfThePagesUntilAnOperatorAcceptsIt() throws Exception {
    succeed(two, 2, WIDEST);
    ADMIN.deleteTopics(List.of(topic + "._earlier")).all().get();
    assertFailsWith(topic + "._earlier' has lost");

    createTopic(topic + "._earlier", 1, Map.of());
    sink = sink.reconnect("");
    assertFailsWith(topic + "._earlier' has lost");

    sink = sink.reconnect("accept_gaps=" + OpenSink.SUBMITTED_MS);
    assertThat(look().get().entries()).isZero();
  }

  @Test
  void aTopicThatIsMadeAnewNeedsNoPages() throws Exception {
    succeed(two, 2, WIDEST);
    ADMIN.deleteTopics(List.of(topic, topic + "._earlier")).all().get();
    createTopic(topic, 1, Map.of());
    Tip empty = look().get();
    assertThat(empty.entries()).isZero();

    two = sink.append(empty, "c", "d");
    succeed(two, 1, WIDEST);
    assertThat(look().get().entries()).as("with a page of the new topic").isZero();
  }

  @Test
  void anExportAndAPageNameThePageBefore() throws Exception {
    String page = "{\"offsets\":[3,5],\"checksum\":77,\"topics\":{\"t\":7}}";
    String facts = "{\"version\":1,\"base\":\"t\",\"main\":\"all\",\"earlier_page\":" + page + "}";
    var named = new EarlierPage(List.of(3L, 5L), 77, Map.of("t", 7L));

    assertThat(SinkFacts.read(facts).earlierPage()).isEqualTo(named);
    assertThat(SinkFacts.read(facts).write()).isEqualTo(facts);
    assertThat(Pins.write(1, new EarlierPage.Content(List.of(), named)))
        .isEqualTo("{\"version\":1,\"jobs\":[],\"before\":" + page + "}");
  }

  /** Only the first job has rows in partition 0. Few are submitted, since that takes long. */
  private void succeed(Tip first, int jobs, int partitions) throws IOException {
    long producer = SinkPlan.read(sink.opening().plan()).producerId();
    String facts = export(sink.pinned(), producer, first, partitions);
    for (int job = 1; job < jobs; job++) {
      SinkFacts last = SinkFacts.read(facts);
      String pinned =
          partitions > 1 || job % 80 == 0
              ? provider.pinFrom(sink.address(), facts, JOB)
              : PinnedSink.read(sink.pinned())
                  .after(last.earlierJobs(), last.earlierPage())
                  .write();
      facts = export(pinned, Long.MAX_VALUE - job, new Tip(0, 2, two.identity()), partitions);
    }
    sink.close();
    sink = sink.restoredJob(facts);
  }

  private String export(String pinned, long producer, Tip first, int partitions)
      throws IOException {
    List<Tip> tips =
        LongStream.range(0, partitions)
            .map(at -> at == 0 ? 0 : random.nextLong(1, 100_000_000))
            .mapToObj(rows -> rows == 0 ? first : new Tip(rows, rows, two.identity(), 0, rows, 0))
            .toList();
    var topics = List.of(new SinkPlan.Topic(topic, partitions, 1 << 20, "lz4", null));
    String plan = new SinkPlan(producer, topics, List.of()).write();
    return provider.facts(pinned, JOB, new LogSink.Opening(plan, 1, tips));
  }

  private CompletableFuture<Tip> look() throws InterruptedException {
    return sink.findAfterReading(sink.opening().tips().get(0));
  }

  private void assertFailsWith(String words) throws InterruptedException {
    assertThat(look())
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableThat()
        .withMessageContaining(words);
  }
}
