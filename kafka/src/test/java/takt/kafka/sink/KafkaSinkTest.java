package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.consume;
import static takt.kafka.SharedBroker.createTopic;
import static takt.kafka.SharedBroker.newName;
import static takt.kafka.SharedBroker.values;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SinkContext.Output;
import takt.api.connector.WholeBatch;
import takt.kafka.SharedBroker;

@Timeout(120)
class KafkaSinkTest {
  private static final List<Output> OUTPUTS =
      List.of(
          new Output(
              "words",
              List.of(
                  new Column("word", SinkContext.Type.TEXT),
                  new Column("n", SinkContext.Type.INTEGER))),
          new Output("rejects", List.of()));

  private final String topic = newName();

  @Test
  void aStalePublisherThatClaimsLastWritesNothingTwice() throws Exception {
    Sink sink = open("", 1);
    try (ShardWriter rightful = sink.claim(0)) {
      publish(rightful, 0, "a");
      rightful.write(1, 0, new Words("b"));
      try (ShardWriter stale = sink.claim(0)) {
        assertThat(stale.claimedAt().nextBatch()).isEqualTo(1);
        assertThatIOException().isThrownBy(() -> rightful.commit(new ShardProgress(2, 2)));
        publish(stale, 1, "b");
        stale.write(2, 0, new Words("c"));
        try (ShardWriter again = sink.claim(0)) {
          assertThat(again.claimedAt()).isEqualTo(new ShardProgress(2, 2));
          assertThatIOException().isThrownBy(() -> stale.commit(new ShardProgress(3, 3)));
          publish(again, 2, "c");
        }
      }
    }
    assertThat(values(topic)).containsExactly("a", "b", "c");
    assertThat(consume(topic))
        .map(record -> new String(record.headers().lastHeader("batch").value(), UTF_8))
        .containsExactly("0", "1", "2");
    assertThat(values(topic + "._batches"))
        .hasSize(3)
        .endsWith(
            """
            {"version":1,"job":"job","batch":2,"last_batch":2,"records":1,\
            "digest":"00000000000000ff"}\
            """);
  }

  @Test
  void aClaimFencesBothIdsOfTheWriterBefore() throws Exception {
    Sink sink = open("", 10);
    ShardWriter before = sink.claim(0);
    for (int batch = 0; batch < 3; batch++) {
      publish(before, batch, "w" + batch);
    }
    try (ShardWriter stale = before;
        ShardWriter next = sink.claim(0)) {
      assertThatIOException().isThrownBy(() -> publish(stale, 3, "stale"));
      publish(next, next.claimedAt().nextBatch(), "w3");
    }
    assertThat(values(topic)).containsExactly("w0", "w1", "w2", "w3");
    assertThat(ADMIN.describeProducers(List.of(new TopicPartition(topic, 0))).all().get().values())
        .singleElement()
        .satisfies(partition -> assertThat(partition.activeProducers()).hasSize(2));
  }

  @Test
  void anExpiredTransactionIsWrittenAgainOnce(@TempDir Path dir) throws Exception {
    Path file = Files.writeString(dir.resolve("brief"), "transaction.timeout.ms=2000");
    Sink sink = open("config=" + file, 2);
    try (ShardWriter frozen = sink.claim(0)) {
      frozen.write(0, 0, new Words("a"));
      while (transaction(2).state() != TransactionState.COMPLETE_ABORT) {
        Thread.sleep(50);
      }
      assertThatIOException().isThrownBy(() -> frozen.commit(new ShardProgress(1, 1)));
    }
    try (ShardWriter next = sink.claim(0)) {
      assertThat(next.claimedAt()).isEqualTo(ShardProgress.START);
      publish(next, 0, "a");
    }
    assertThat(values(topic)).containsExactly("a");
  }

  @Test
  void aRowTooLargeForTheBrokerGoesToRejects() throws Exception {
    createTopic(topic, 1, Map.of("max.message.bytes", "2000"));
    try (ShardWriter writer = open("", 3).claim(0)) {
      publish(writer, 0, "a", "x".repeat(2_001), "y".repeat(1_800));
    }
    assertThat(values(topic)).containsExactly("a", "y".repeat(1_800));
    assertThat(values(topic + ".rejects"))
        .singleElement()
        .asString()
        .contains("\"batch\":0", "2001 bytes", "max.message.bytes=2000", "xxxx");
  }

  @Test
  void shardsKeepToTheirOwnPartitionsAndSeeEachOthersProgress() throws Exception {
    Sink sink = open("shards=2&partitions=4", 4);
    try (ShardWriter even = sink.claim(0);
        ShardWriter odd = sink.claim(1)) {
      for (int batch = 0; batch < 150; batch++) {
        odd.commit(new ShardProgress(batch, batch));
        if (batch < 2) {
          publish(even, batch, "even");
          publish(odd, batch, "odd");
        }
      }
      assertThat(awaitOthers(even, 149)).isEqualTo(149);
      assertThat(awaitOthers(odd, 2)).isEqualTo(2);
    }
    assertThat(values(topic)).containsExactly("even", "odd", "even", "odd");
    try (ShardWriter even = sink.claim(0);
        ShardWriter ofAnotherJob = open("", 5).claim(0)) {
      assertThat(even.claimedAt().nextBatch()).as("found far back").isEqualTo(2);
      assertThat(ofAnotherJob.claimedAt()).isEqualTo(ShardProgress.START);
    }
  }

  @Test
  void nothingIsPublishedAgainAfterTheProgressTopicIsMadeAnew() throws Exception {
    Sink sink = open("", 6);
    ADMIN.deleteTopics(List.of(topic + "._progress")).all().get();
    createTopic(topic + "._progress", 1, Map.of());
    assertThatIOException().isThrownBy(() -> sink.claim(0)).withMessageContaining("._progress");
  }

  @Test
  void aTopicThatCouldLoseOutputIsRefused() throws Exception {
    createTopic(topic, 1, Map.of("flush.messages", "5"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> open("", 7))
        .withMessageContaining("flush.messages=5");
  }

  @Test
  void storedFormsOfVersion1AreStillReadAndWritten() throws Exception {
    String progress = "{\"version\":1,\"next_batch\":7,\"next_whole\":5}";
    assertThat(ProgressLog.decode(progress.getBytes(UTF_8))).isEqualTo(new ShardProgress(7, 5));
    String pin =
        """
        {"version":1,"connection":{"bootstrap":"h:1","settings":{}},"topics":["t","t.rejects"],\
        "markers":"t._batches","progress":"t._progress","progress_id":"id","format":"csv",\
        "shards":2}\
        """;
    assertThat(PinnedSink.read(pin).write()).isEqualTo(pin);
    try (ShardWriter writer = open("format=binary", 8).claim(0)) {
      publish(writer, 0, "hi");
    }
    assertThat(HexFormat.of().formatHex(consume(topic).get(0).value()))
        .isEqualTo("020000006869" + "0000000000000000" + "02");
  }

  /** Each commit raises the epoch of one of two ids, which has 15 bits, so this takes minutes. */
  @Test
  @Timeout(3_600)
  @EnabledIfSystemProperty(named = "takt.slow", matches = "true")
  void theProducerEpochRollsOverWithoutALossOrARepeat() throws Exception {
    int batches = 2 * (Short.MAX_VALUE + 100);
    Sink sink = open("", 9);
    try (ShardWriter stale = sink.claim(0);
        ShardWriter writer = sink.claim(0)) {
      long firstId = transaction(9).producerId();
      for (int batch = 0; batch < batches; batch++) {
        publish(writer, batch, "w" + batch);
      }
      assertThat(transaction(9).producerId()).isNotEqualTo(firstId);
      assertThatIOException().isThrownBy(() -> publish(stale, 0, "w0"));
    }
    assertThat(values(topic)).hasSize(batches).doesNotHaveDuplicates();
  }

  private Sink open(String options, long jobId) throws IOException {
    SinkContext job = new SinkContext("job", jobId, OUTPUTS);
    KafkaSinkProvider provider = new KafkaSinkProvider();
    return provider.open(provider.pin(SharedBroker.address(topic, options), job), job);
  }

  private TransactionDescription transaction(long jobId) throws Exception {
    String id = "takt-" + topic + "-" + jobId + "-0";
    return ADMIN.describeTransactions(List.of(id)).description(id).get();
  }

  private static long awaitOthers(ShardWriter writer, long wanted) throws IOException {
    long found = -1;
    while (found < wanted) {
      found = writer.othersNextBatch(wanted);
    }
    return found;
  }

  private static void publish(ShardWriter writer, long batch, String... words) throws IOException {
    writer.write(batch, 0, new Words(words));
    writer.whole(new WholeBatch(batch, batch, words.length, 255));
    writer.commit(new ShardProgress(batch + 1, batch + 1));
  }

  /** Rows of a text and a null, whose JSON and CSV are just the text. */
  private static final class Words implements Rows {
    private final String[] words;
    private int row = -1;

    Words(String... words) {
      this.words = words;
    }

    @Override
    public boolean next() {
      return ++row < words.length;
    }

    @Override
    public boolean isNull(int column) {
      return column == 1;
    }

    @Override
    public long getLong(int column) {
      throw new AssertionError();
    }

    @Override
    public double getDouble(int column) {
      throw new AssertionError();
    }

    @Override
    public boolean getBoolean(int column) {
      throw new AssertionError();
    }

    @Override
    public String getText(int column) {
      return words[row];
    }

    @Override
    public byte[] json() {
      return words[row].getBytes(UTF_8);
    }

    @Override
    public byte[] csv() {
      return json();
    }
  }
}
