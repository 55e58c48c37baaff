package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.GatedLogs;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.kafka.KafkaConnection;
import takt.kafka.SharedBroker;

/** A publisher's side of the gate, on one of Takt's brokers. */
@Timeout(120)
class SinkGateTest {
  private final String topic = SharedBroker.newName();
  private OpenSink sink;
  private KafkaConnection connection;
  private GatedLogs logs;
  private Tip start;

  @BeforeEach
  void begin() throws IOException {
    sink = OpenSink.begin(topic, "");
    sink.claimFrom(0);
    connection = PinnedSink.read(sink.pinned()).connection();
    logs = reopened();
    start = patiently(() -> logs.find(0, sink.opening().tips().get(0)));
    OpenSink.patiently(() -> require(logs.gate() == GatedLogs.Gate.PRESENT));
  }

  @AfterEach
  void end() {
    logs.close();
    sink.close();
  }

  @Test
  void oneWriteTakesABacklogThatOpensBatchByBatch() throws IOException {
    Tip tip = write(start, 1, "a", "b", "c", "d");
    assertThat(tip.entries()).isEqualTo(4);
    awaitServed(1);

    logs.open(List.of(new GatedLogs.Opening(0, start, 3)));
    awaitServed(3);
    logs.open(List.of(new GatedLogs.Opening(0, tip, 4)));
    awaitServed(4);
    assertThat(logs.holdsAny().join()).as("under a new leader").isTrue();

    write(tip, 5, "e");
    awaitServed(5);
    assertThat(logs.holdsAny().join()).isFalse();
  }

  @Test
  void anotherPublisherFindsTheHeldRows() throws IOException {
    write(start, 0, "a", "b");

    try (GatedLogs other = reopened()) {
      assertThat(patiently(() -> other.find(0, start)).entries()).isEqualTo(2);
    }
    awaitServed(0);
  }

  @Test
  void rowsThatAJobLeftHeldAreNamedUntilItIsGivenUp() throws IOException {
    write(start, 0, "a", "b");
    SinkHistory history = new SinkHistory(sink.pinned());
    var unused = history.fillers();
    long id = OpenSink.JOB.jobId();

    assertThat(history.holder(1, null, Duration.ZERO))
        .contains(new SinkHistory.Holder(topic, "job"));
    assertThat(history.holder(id, "job", Duration.ZERO)).isEmpty();
    history.release(1, "another", 0);
    assertThat(logs.holdsAny().join()).isTrue();

    history.release(id, "job", 0);
    awaitServed(2);
    assertThat(history.holder(1, null, Duration.ofSeconds(30))).isEmpty();
  }

  @Test
  void butNotIfARestoredJobHasTakenThemOver() throws IOException {
    write(start, 0, "a", "b");
    patiently(() -> ((KafkaLogs) logs).takeOver(1));

    new SinkHistory(sink.pinned()).release(OpenSink.JOB.jobId(), "job", 0);
    assertThat(logs.holdsAny().join()).isTrue();
    assertThat(HeldRows.releaseAll(connection, topic)).isEqualTo(1);
    awaitServed(2);
  }

  @Test
  void aPlanNamesTheBrokersThatKnowItInTheirClusterAlone() throws IOException {
    var origin = new KafkaSink(PinnedSink.read(sink.pinned()), OpenSink.JOB);
    SinkPlan plan =
        SinkPlan.read(origin.withItsGate(origin.tiedToItsSystem(sink.opening())).plan());

    assertThat(plan.gatedAt(new SinkHome(plan.cluster()))).containsExactly(0);
    assertThat(plan.gatedAt(new SinkHome("a mirror"))).isEmpty();
    assertThat(new SinkPlan(9, List.of(), List.of()).in("a").gatedBy(List.of(0, 2)).write())
        .isEqualTo(
            """
            {"version":4,"producer_id":9,"topics":[],"old_shards":[],"cluster":"a","gated":[0,2]}\
            """);
  }

  private GatedLogs reopened() throws IOException {
    return (GatedLogs)
        new KafkaSinkProvider().open(sink.pinned(), OpenSink.JOB).open(sink.opening().plan());
  }

  /** Each word is a batch. */
  private Tip write(Tip at, long open, String... words) {
    List<Logs.Chunk> chunks =
        Stream.of(words)
            .<Logs.Chunk>map(word -> new Logs.Loose(List.of(logs.encode(0, 0, new Word(word)))))
            .toList();
    var write = new GatedLogs.Write(new Logs.Append(0, at, chunks, 0), open);
    return logs.write(List.of(write), System.currentTimeMillis()).get(0).join();
  }

  /** A consumer gets that many rows, and no more. */
  private void awaitServed(int rows) throws IOException {
    List<Object> served = new ArrayList<>();
    try (var consumer = connection.consumer()) {
      List<TopicPartition> partition = List.of(new TopicPartition(topic, 0));
      consumer.assign(partition);
      consumer.seekToBeginning(partition);
      do {
        consumer.poll(Duration.ofMillis(500)).forEach(served::add);
      } while (served.size() < rows);
      consumer.poll(Duration.ofMillis(200)).forEach(served::add);
    }
    assertThat(served).hasSize(rows);
  }

  private static <T> T patiently(Callable<CompletableFuture<T>> call) throws IOException {
    return OpenSink.patiently(() -> call.call().get());
  }

  private static boolean require(boolean holds) throws IOException {
    if (!holds) {
      throw new IOException("not yet");
    }
    return true;
  }
}
