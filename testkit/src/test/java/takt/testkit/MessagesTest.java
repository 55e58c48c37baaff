package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.BroadcastTable;
import takt.api.Headers;
import takt.api.Job;
import takt.api.Message;
import takt.api.MessageKey;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.connector.Semantics;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;

/** Keys, headers, timestamps and tombstones. */
class MessagesTest {
  record Merchant(long id, String name) {}

  record Sale(long merchant) {}

  record Seen(@Nullable MessageKey key, @Nullable Sale sale, Headers headers, long timeMs) {}

  /** Each row has the headers of the record before, so they pass through a shuffle and state. */
  private static final Job ECHO =
      (job, options) ->
          job.messages(Sale.class)
              .map(Seen.class, m -> new Seen(m.key(), m.value(), m.headers(), m.timestampMs()))
              .keyBy(MessageKey.class, seen -> MessageKey.of("all"))
              .map(
                  StateSpec.of("last", Headers.class),
                  Seen.class,
                  (seen, last, context) -> {
                    Headers before = last.orElse(Headers.NONE);
                    last.set(seen.headers);
                    return new Seen(seen.key, seen.sale, before, seen.timeMs);
                  })
              .output("seen");

  private static final Job NAMES =
      (job, options) -> {
        var sales = job.source("sales", Sale.class);
        var merchants = job.source("merchants", Merchant.class).filter(its -> its.id > 0);
        var byId = merchants.broadcast("by_id", Long.class, Merchant::id);
        var byText = merchants.broadcast("by_text", String.class, its -> "" + its.id);
        sales
            .lookUp(byId, Boolean.class, (sale, rows) -> rows.get(sale.merchant) != null)
            .output("known");
        sales.lookUp(byText, Integer.class, (sale, rows) -> rows.all().size()).output("count");
      };

  /** The topic's key is the merchant's id, and one table's is its name. */
  private static final Job TWO_KEYS =
      (job, options) ->
          defineTwoKeys(job.source("sales", Sale.class), job.source("merchants", Merchant.class));

  @Test
  void anyKeyAndHeadersReachTheOutputUnchanged() {
    MessageKey binary = MessageKey.ofBytes(new byte[] {0, -1, '%', '4', '1'});
    Headers odd = Headers.of("a=b", "c&d=e").with("a=b", null).with("", null).with("é", "");
    var driver = JobDriver.start(ECHO, Sale.class);
    driver.sendMessage(new Message<>(binary, new Sale(1), odd, 5)).runBatch();
    driver.sendMessage(new Message<>(MessageKey.of(""), null)).runBatch();
    driver.send(new Sale(2)).runBatch();
    assertThat(driver.take("seen", Seen.class))
        .containsExactly(
            new Seen(binary, new Sale(1), Headers.NONE, 5),
            new Seen(MessageKey.of(""), null, odd, Message.NO_TIMESTAMP),
            new Seen(null, new Sale(2), Headers.NONE, Message.NO_TIMESTAMP));
  }

  @Test
  void theSpellingLosesNoByte() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      byte[] bytes = new byte[random.nextInt(6)];
      random.nextBytes(bytes);
      String name = List.of("", "%", "a&", "=", "é", "trace").get(round % 6);
      Headers headers = Headers.parse(Headers.of(name, null).withBytes(name, bytes).toString());
      assertThat(headers.all()).extracting(Headers.Header::name).containsExactly(name, name);
      assertThat(headers.all().get(0).value()).isNull();
      assertThat(headers.bytes(name)).isEqualTo(bytes);
      assertThat(headers.without(name)).isEqualTo(Headers.NONE);
      assertThat(MessageKey.parse(MessageKey.ofBytes(bytes).toString()).bytes()).isEqualTo(bytes);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "\"7\"", "{\"id\":7}", "{\"schema\":{},\"payload\":{\"id\":7}}"})
  void aTombstoneDeletesItsRowFromEachTable(String key) {
    var driver = JobDriver.start(NAMES, Sale.class);
    driver.send("merchants", keyed(7, "a"), keyed(8, "b")).send(new Sale(7)).runBatch();
    driver
        .send("merchants", keyed(7, "c"), tombstone(MessageKey.of(key)))
        .send(new Sale(7))
        .runBatch();
    driver
        .send("merchants", tombstone(MessageKey.of(key)), keyed(7, "d"))
        .send(new Sale(7))
        .runBatch();
    assertThat(driver.takeRejects()).isEmpty();
    assertThat(driver.take("known", Boolean.class)).containsExactly(true, false, true);
    assertThat(driver.take("count", Integer.class)).containsExactly(2, 1, 2);
  }

  @Test
  void aTombstoneWhoseKeyIsNoneOfTheTablesIsRejectedAndDeletesNothing() {
    var driver = JobDriver.start(NAMES, Sale.class);
    MessageKey binary = MessageKey.ofBytes(new byte[] {0, 0, 0, 0, 0, 0, 0, 7});
    driver.send(
        "merchants",
        keyed(7, "a"),
        tombstone(null),
        tombstone(binary),
        tombstone(MessageKey.of("x")));
    driver.send(new Sale(7)).runBatch();
    List<JobDriver.Reject> rejects = driver.takeRejects();
    assertThat(rejects).hasSize(3);
    assertThat(rejects.get(0).reason()).contains("neither a value nor a key");
    assertThat(rejects.get(1).reason()).contains("%07", "'by_id'", "binary", "Pipeline.messages");
    assertThat(driver.take("count", Integer.class)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableWithAnotherKeyThanItsTopicRejectsATombstoneAndLosesNoRow(boolean inOneBatch) {
    var driver = JobDriver.start(TWO_KEYS, Sale.class);
    driver.send("merchants", keyed(7, "8"), keyed(8, "9"));
    if (!inOneBatch) {
      driver.runBatch().upgrade(TWO_KEYS);
    }
    driver.send("merchants", tombstone(MessageKey.of(8)), tombstone(MessageKey.of(6)));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.take("names", String.class)).containsExactly("[7, 8]");
    assertThat(driver.take("ids", String.class)).containsExactly("[7]");
    assertThat(driver.takeRejects())
        .allSatisfy(its -> assertThat(its.reason()).contains("'by_name'", "Pipeline.messages"))
        .map(JobDriver.Reject::offset)
        .containsExactly(2L, 3L);
  }

  @Test
  void aRowWhoseRecordHadNoKeyIsSafeFromAnotherRowsTombstone() {
    var driver = JobDriver.start(TWO_KEYS, Sale.class);
    driver.send("merchants", new Merchant(7, "8"), tombstone(MessageKey.of(8)));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.take("names", String.class)).as("the rows by name").containsExactly("[7]");
    assertThat(driver.takeRejects())
        .singleElement()
        .satisfies(its -> assertThat(its.reason()).contains("'by_name'", "again with its key"));
  }

  /** Its state is that of an earlier release: rows, and nothing about their records' keys. */
  @Test
  void aRowOfCodeThatReadNoKeysIsDeletedOnlyOnceItHasComeWithItsKey() {
    Job before =
        (job, options) ->
            defineTwoKeys(
                job.source("sales", Sale.class),
                job.messages("merchants", Merchant.class).map(Merchant.class, Message::value));
    var driver = JobDriver.start(before, Sale.class);
    driver.send("merchants", keyed(7, "8"), keyed(8, "9")).runBatch().upgrade(TWO_KEYS);
    driver.send("merchants", tombstone(MessageKey.of(8))).send(new Sale(7)).runBatch();
    assertThat(driver.takeRejects())
        .hasSize(2)
        .allSatisfy(its -> assertThat(its.reason()).contains("again with its key"));
    driver.send("merchants", keyed(8, "9"), tombstone(MessageKey.of(8)));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.take("names", String.class)).containsExactly("[7, 8]", "[7, 8]");
    assertThat(driver.take("ids", String.class)).containsExactly("[7, 8]", "[7]");
  }

  @Test
  void aRowThatARecordWithoutAKeyHasReplacedIsNotDeleted() {
    var driver = JobDriver.start(NAMES, Sale.class);
    driver.send("merchants", keyed(7, "a"), new Merchant(7, "b"), tombstone(MessageKey.of(7)));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.take("known", Boolean.class)).containsExactly(true);
  }

  @Test
  void aTableWithItsTopicsKeyRejectsNoTombstone() {
    var driver = JobDriver.start(NAMES, Sale.class);
    driver.send(
        "merchants",
        keyed(7, "a"),
        new Message<>(MessageKey.of("{\"id\":8}"), new Merchant(8, "b")),
        keyed(9, "c"));
    driver.send(
        "merchants",
        tombstone(MessageKey.of(7)),
        tombstone(MessageKey.of(8)),
        tombstone(MessageKey.of(6)));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.takeRejects()).isEmpty();
    assertThat(driver.take("count", Integer.class)).containsExactly(1);
  }

  @Test
  void aRowThatIsSentAgainUnderItsOwnKeyCanBeDeleted() {
    var driver = JobDriver.start(NAMES, Sale.class);
    driver.send(
        "merchants",
        new Message<>(MessageKey.of("x"), new Merchant(7, "a")),
        tombstone(MessageKey.of(7)));
    driver.send(new Sale(7)).runBatch();
    driver.send("merchants", keyed(7, "a"), tombstone(MessageKey.of(7)));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.take("known", Boolean.class)).containsExactly(true, false);
  }

  @Test
  void theInputsDigestCoversJustWhatTheJobCanSee() throws IOException {
    Sale sale = new Sale(1);
    MessageKey key = MessageKey.of(1);
    List<Message<Sale>> all =
        List.of(
            new Message<>(null, sale),
            new Message<>(MessageKey.of(""), sale),
            new Message<>(key, sale),
            new Message<>(key, sale, Headers.NONE, 1),
            new Message<>(key, sale, Headers.of("a", null), 1),
            new Message<>(key, sale, Headers.of("a", ""), 1));
    assertThat(all)
        .map(message -> run(ECHO, Semantics.LATEST, "", message).inputDigest())
        .doesNotHaveDuplicates();
    assertThat(all.subList(0, 3))
        .map(message -> run(ECHO, Semantics.LATEST, "", message).outputDigest())
        .doesNotHaveDuplicates();
    assertThat(all)
        .map(message -> run(NAMES, Semantics.LATEST, "sales", message).inputDigest())
        .containsOnly(run(NAMES, Semantics.V3, "sales", all.get(0)).inputDigest());
    assertThat(List.of(1, 2))
        .map(
            id ->
                run(NAMES, Semantics.LATEST, "merchants", tombstone(MessageKey.of(id)))
                    .inputDigest())
        .doesNotHaveDuplicates();
    assertThat(List.of(1, 2))
        .map(id -> new Message<>(MessageKey.of(id), new Merchant(1, "a")))
        .map(message -> run(NAMES, Semantics.LATEST, "merchants", message).inputDigest())
        .doesNotHaveDuplicates();
  }

  @Test
  void beforeV4ATombstoneStaysAReject() throws IOException {
    assertThat(run(NAMES, Semantics.V3, "merchants", tombstone(MessageKey.of(1))).rejects())
        .isOne();
  }

  @Test
  void aTombstoneThatDeletesItsRowIsNoRejectThoughAnotherRowHasAnotherKey() {
    var driver = JobDriver.start(NAMES, Sale.class);
    driver.send("merchants", keyed(7, "a"), new Message<>(MessageKey.of(9), new Merchant(8, "b")));
    driver.send("merchants", tombstone(MessageKey.of(7))).send(new Sale(7)).runBatch();
    assertThat(driver.take("known", Boolean.class)).containsExactly(false);
    assertThat(driver.takeRejects()).isEmpty();
  }

  @Test
  void batchesOfV4KeepTheirVerdictsOnTombstones() throws IOException {
    Message<?>[] all = {
      new Message<>(null, new Merchant(7, "a")),
      new Message<>(MessageKey.of(9), new Merchant(8, "b")),
      keyed(6, "c"),
      tombstone(MessageKey.of(7)),
      tombstone(MessageKey.of(6))
    };
    assertThat(run(NAMES, Semantics.V4, "merchants", all).rejects())
        .as("of two tables")
        .isEqualTo(6);
    assertThat(run(NAMES, Semantics.V5, "merchants", all).rejects()).isEqualTo(2);
  }

  @Test
  void aMessageCannotBeShuffled() {
    Job job = (pipeline, options) -> pipeline.messages(Sale.class).keyBy(Message::timestampMs);
    assertThatThrownBy(() -> JobDriver.start(job, Sale.class))
        .hasMessageContaining("Map it to a record");
  }

  @Test
  void aTombstoneOfAnotherColumnDeletesNoRow() {
    var driver = JobDriver.start(NAMES, Sale.class);
    MessageKey terminal = MessageKey.of("{\"terminal_id\":7}");
    driver.send(
        "merchants",
        new Message<>(MessageKey.of("{\"merchant_id\":7}"), new Merchant(7, "a")),
        new Message<>(terminal, new Merchant(0, "filtered out")));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.take("known", Boolean.class)).containsExactly(true);

    driver.send("merchants", tombstone(terminal)).send(new Sale(7)).runBatch();
    assertThat(driver.take("known", Boolean.class))
        .as("whether merchant 7 is known")
        .containsExactly(true);
  }

  @Test
  void aTableWhoseKeyHasAnotherTypeUndoesNoTombstone() {
    var driver = JobDriver.start(TWO_KEYS, Sale.class);
    driver.send(
        "merchants",
        new Message<>(MessageKey.of("1"), new Merchant(7, "1")),
        new Message<>(MessageKey.of("b"), new Merchant(8, "b")));
    driver.send("merchants", tombstone(MessageKey.of("1"))).send(new Sale(7)).runBatch();
    assertThat(driver.take("names", String.class)).containsExactly("[8]");

    driver.send("merchants", tombstone(MessageKey.of("b"))).send(new Sale(7)).runBatch();
    assertThat(driver.take("names", String.class)).as("the rows by name").containsExactly("[]");
  }

  @Test
  void aTombstoneIsRejectedOnlyOnce() {
    Job oneTable =
        (job, options) -> {
          var sales = job.source("sales", Sale.class);
          var byId =
              job.source("merchants", Merchant.class).broadcast("by_id", Long.class, Merchant::id);
          sales.lookUp(byId, String.class, (sale, rows) -> idsIn(rows)).output("ids");
        };
    var driver = JobDriver.start(oneTable, Sale.class);
    driver.send("merchants", new Merchant(7, "a"), tombstone(MessageKey.of(7))).runBatch();
    assertThat(driver.takeRejects()).map(JobDriver.Reject::offset).containsExactly(1L);

    driver
        .send(
            "merchants",
            new Message<>(MessageKey.of(9), new Merchant(8, "b")),
            tombstone(MessageKey.of(7)))
        .runBatch();
    assertThat(driver.takeRejects())
        .map(JobDriver.Reject::offset)
        .as("the rejected offsets")
        .containsExactly(3L);
  }

  record Shares(List<Float> all) {}

  @Test
  void aFloatThatADoubleWouldRoundIsTheSameInAKeyAndInANestedColumn() {
    float odd = Float.intBitsToFloat(0x15ae43fd);
    Job job =
        (pipeline, options) -> {
          var sales = pipeline.source(Sale.class);
          var table =
              pipeline.source("merchants", Merchant.class).broadcast("t", Float.class, any -> odd);
          sales.lookUp(table, String.class, (sale, rows) -> idsIn(rows)).output("ids");
          sales.map(Shares.class, sale -> new Shares(List.of(odd))).output("shares");
        };
    MessageKey key = MessageKey.of("7.038531E-26");
    var driver = JobDriver.start(job, Sale.class);
    driver
        .send("merchants", new Message<>(key, new Merchant(7, "a")), tombstone(key))
        .send(new Sale(7))
        .runBatch();

    assertThat(driver.take("ids", String.class)).containsExactly("[]");
    assertThat(driver.take("shares", Shares.class)).containsExactly(new Shares(List.of(odd)));
  }

  private static void defineTwoKeys(Stream<Sale> sales, Stream<Merchant> merchants) {
    var byId = merchants.broadcast("by_id", Long.class, Merchant::id);
    var byName = merchants.broadcast("by_name", String.class, Merchant::name);
    sales.lookUp(byId, String.class, (sale, rows) -> idsIn(rows)).output("ids");
    sales.lookUp(byName, String.class, (sale, rows) -> idsIn(rows)).output("names");
  }

  private static String idsIn(BroadcastTable.Rows<?, Merchant> rows) {
    return rows.all().stream().map(Merchant::id).sorted().toList().toString();
  }

  private static Message<Merchant> keyed(long id, String name) {
    return new Message<>(MessageKey.of(id), new Merchant(id, name));
  }

  private static Message<Merchant> tombstone(@Nullable MessageKey key) {
    return new Message<>(key, null);
  }

  private static LocalRun.Batch run(
      Job job, Semantics semantics, String source, Message<?>... messages) throws IOException {
    Program program = Programs.compile(job, Map.of(), semantics, System::nanoTime);
    SentInputs input = new SentInputs(program.inputs());
    for (Message<?> message : messages) {
      input.named(source).add(0, message);
    }
    try (LocalRun run = new LocalRun(program, input.source(), 100, 16, 2)) {
      return run.run(input, false);
    }
  }

  @Test
  void aRowThatCameWithoutAKeyIsDeletedOnceItHasComeWithOne() {
    var driver = JobDriver.start(NAMES, Sale.class);
    driver
        .send("merchants", new Merchant(7, "a"), tombstone(MessageKey.of(7)))
        .send(new Sale(7))
        .runBatch();
    assertThat(driver.take("known", Boolean.class)).containsExactly(true);
    assertThat(driver.takeRejects())
        .isNotEmpty()
        .allSatisfy(its -> assertThat(its.reason()).contains("again with its key"));

    driver.send("merchants", keyed(7, "a"), tombstone(MessageKey.of(7)));
    driver.send(new Sale(7)).runBatch();
    assertThat(driver.take("known", Boolean.class)).containsExactly(false);
    assertThat(driver.takeRejects()).isEmpty();
  }
}
