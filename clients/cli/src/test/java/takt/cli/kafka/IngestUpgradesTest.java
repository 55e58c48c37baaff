package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.cli.jobs.Jars;
import takt.client.ExportFolder;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.runtime.Drops;
import takt.tools.bench.BenchCluster;

/** CSV over HTTP is read by the fields of the revision that gets its records. */
@Timeout(240)
class IngestUpgradesTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaCluster cluster;
  private static byte[] jar;
  private static byte[] rebuiltJar;

  @BeforeAll
  static void start() throws IOException {
    cluster = new KafkaCluster(dir.resolve("cluster"));
    String records =
        """
        public record First(long payer, long payee) {}
        public record Wider(long payer, long payee, String zip) {}
        public record Payer(long payer) {}
        public record Swapped(long payee, long payer) {}
        public record Replaced(long payer, long fee) {}
        public record Retyped(long payer, double payee) {}
        public record Renamed(long payer, @takt.api.Named("payee") long shop) {}
        """;
    String body =
        """
        if (new java.io.File(options.text("unless", "")).isFile()) {
          throw new IllegalStateException("out of order");
        }
        (switch (options.text("fields", "first")) {
          case "wider" -> pipeline.source(Wider.class, "zip")
              .map(String.class, it -> it.payer() + ">" + it.payee() + "@" + it.zip());
          case "payer" -> pipeline.source(Payer.class).map(String.class, it -> "" + it.payer());
          case "swapped" -> pipeline.source(Swapped.class)
              .map(String.class, it -> it.payer() + ">" + it.payee());
          case "replaced" -> pipeline.source(Replaced.class)
              .map(String.class, it -> it.payer() + "+" + it.fee());
          case "retyped" -> pipeline.source(Retyped.class).map(String.class, it -> "" + it.payee());
          case "renamed" -> pipeline.source(Renamed.class)
              .map(String.class, it -> it.payer() + ">" + it.shop());
          default -> pipeline.source(First.class)
              .map(String.class, it -> it.payer() + ">" + it.payee());
        }).output("out");
        """;
    jar = Files.readAllBytes(Jars.build(dir, "transfers", records, body));
    rebuiltJar =
        Files.readAllBytes(
            Jars.build(dir, "rebuilt", records, body + "options.text(\"more\", \"\");"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv"})
  void aFieldThatAnUpgradeAddsGetsItsTextAndARepeatItsFirstAnswer(String format) {
    String name = submit("wider-" + format, format);
    String first = "payee,payer,zip\n22,11,10115\n";
    String receipt = send(name, "a", first);
    awaitRecords(name, 1);

    upgrade(name, "wider");
    assertThat(send(name, "a", first)).isEqualTo(receipt);
    send(name, "b", "zip,payer,payee\n01234,1,2\n90210,3,4\n");

    assertThat(awaitRecords(name, 3)).containsExactlyInAnyOrder("11>22", "1>2@01234", "3>4@90210");
  }

  @Test
  void aRepeatGetsItsFirstAnswerThoughTheNewFieldsRefuseItsHeader() {
    String name = submit("sign", "json");
    String first = "payer,payee,zip?\n1,2,yes\n";
    String receipt = send(name, "a", first);

    upgrade(name, "wider");

    assertThat(send(name, "a", first)).isEqualTo(receipt);
    assertThat(answer(name, "b", first).statusCode()).isEqualTo(400);
  }

  @Test
  void aRecordThatWaitsForAnUpgradeKeepsItsColumns() {
    String name = submit("waits", "json");
    cluster.client.stop(name);
    BenchCluster.await("the stop", () -> cluster.client.job(name).state() == JobState.STOPPED);
    send(name, "a", "payer,payee,zip\n1,2,01234\n");

    upgrade(name, "wider");
    cluster.client.resume(name);

    assertThat(awaitRecords(name, 1)).containsExactly("1>2@01234");
  }

  @Test
  void theFieldsOfACsvTopicKeepTheirCells() {
    String name = submit("swapped", "csv");

    assertThatThrownBy(() -> upgrade(name, "swapped"))
        .hasMessageContaining("moves the input field payer from cell 1 to cell 2");
    upgrade(submit("by-name", "json"), "swapped");
  }

  @Test
  void soDoThoseOfABinaryTopic() {
    String name = submit("packed", "binary");

    assertThatThrownBy(() -> upgrade(name, "swapped"))
        .hasMessageContaining("moves the input field");
  }

  @Test
  void aCellOfACsvTopicGoesToNoOtherField() {
    String name = submit("replaced", "csv");

    assertThatThrownBy(() -> upgrade(name, "replaced"))
        .hasMessageContaining("reads cell 2, which holds the input field payee, as fee");
    upgrade(name, "renamed");
  }

  @Test
  void norDoesItOnceAnUpgradeHasDroppedItsField() {
    String name = submit("dropped", "csv");
    upgrade(name, "payer");

    assertThatThrownBy(() -> upgrade(name, "replaced"))
        .hasMessageContaining("reads cell 2, which holds the input field payee, as fee");
  }

  @Test
  void theFieldsOfAnEarlierReleasesJobAreLearnedFromItsCode() throws IOException {
    Path trouble = dir.resolve("trouble");
    upgrade(submit("old-csv", "csv"), "wider");
    upgrade(submit("old-narrow", "csv"), "payer");
    submit("old-binary", "binary");
    cluster.client.upgrade(
        submit("old-broken", "csv"), "t.jar", jar, Map.of("unless", trouble.toString()));
    EarlierRelease.forgetFields(
        cluster, List.of("old-csv", "old-narrow", "old-binary", "old-broken"));
    Files.createFile(trouble);

    assertThatThrownBy(() -> upgrade("old-csv", "swapped")).hasMessageContaining("moves the input");
    assertThatThrownBy(() -> upgrade("old-narrow", "replaced")).hasMessageContaining("cell 2");
    assertThatThrownBy(() -> upgrade("old-binary", "retyped")).hasMessageContaining("2 is LONG");
    upgrade("old-csv", "renamed");
    upgrade("old-binary", "renamed");

    assertThatThrownBy(() -> upgrade("old-broken", "wider"))
        .hasMessageContainingAll("out of order", "--drop takt.layout");
    cluster.client.upgrade(
        "old-broken", "t.jar", jar, Map.of(Drops.OPTION, Drops.LAYOUT + ",unless"));
  }

  @Test
  void anExportWithoutFieldsGoesOnWithItsOwnCode() throws IOException {
    ExportFolder export = earlierExport("exported", Map.of());

    assertThatThrownBy(() -> submitFrom(export, "restored", Map.of("fields", "swapped")))
        .hasMessageContainingAll("does not say which fields", "--drop takt.layout");
    submitFrom(export, "sworn-restored", Map.of("fields", "wider", Drops.OPTION, Drops.LAYOUT));
    submitFrom(export, "restored", Map.of());
    assertThatThrownBy(() -> upgrade("restored", "swapped"))
        .hasMessageContaining("moves the input");
  }

  @Test
  void oneOfAJarThatRanUnderTolerantRulesGoesOnWithARebuiltOne() throws IOException {
    var unused = earlierExport("lax", Map.of());
    ExportFolder export = EarlierRelease.tolerantExport(cluster, "lax", dir.resolve("tolerant"));
    assertThatThrownBy(() -> submitFrom(export, "strict", Map.of()))
        .hasMessageContaining("Rebuild the jar");

    String source = cluster.address("lax?format=csv&accept=unchecked_export");
    Map<String, String> sworn = Map.of(Drops.OPTION, Drops.LAYOUT);
    var rebuilt =
        new Submission("strict", "t.jar", rebuiltJar, sworn, source, "store", Settings.DEFAULT);
    cluster.client.submit(rebuilt, export, any -> {});
    send("strict", "b", "payer,payee\n3,4\n");
    awaitRecords("strict", 1);
    assertThat(cluster.stored("strict", "out")).singleElement().asString().contains("3>4");
  }

  /** An export has no value of an option. */
  @Test
  void optionsThatMayHaveChosenTheFieldsMustBeVouchedFor() throws IOException {
    Map<String, String> swapped = Map.of("fields", "swapped");
    Map<String, String> first = Map.of("fields", "first");
    ExportFolder export = earlierExport("chosen", first);

    Submission unaccepted = submission("rechosen", "chosen", "csv", swapped);
    assertThatThrownBy(() -> cluster.client.submit(unaccepted, export, any -> {}))
        .hasMessageContainingAll("the job's own options", "accept=unchecked_export");
    submitFrom(export, "vouched", first);

    ExportFolder withFacts = EarlierRelease.exportOfItsJob(cluster, "chosen", dir.resolve("again"));
    assertThatThrownBy(() -> submitFrom(withFacts, "rechosen", swapped))
        .hasMessageContainingAll("the options [fields] may choose", "--drop takt.layout");
    submitFrom(withFacts, "sworn", Map.of("fields", "first", Drops.OPTION, Drops.LAYOUT));
  }

  private static ExportFolder earlierExport(String name, Map<String, String> options)
      throws IOException {
    cluster.client.submit(submission(name, name, "csv", options));
    send(name, "a", "payer,payee\n1,2\n");
    awaitRecords(name, 1);
    return EarlierRelease.export(cluster, name, dir.resolve(name));
  }

  private static void submitFrom(ExportFolder from, String name, Map<String, String> options)
      throws IOException {
    String format = "csv&accept=unchecked_export";
    cluster.client.submit(submission(name, from.export().job(), format, options), from, any -> {});
  }

  @Test
  void aRequestThatIsStoredInPartIsNeverToldThatNothingWas() throws Exception {
    String name = submit("part", "json");
    send(name, "first", "payer,payee\n1,2\n");
    setLimit(name, 2_000);
    String large = new BigInteger(40_000, new Random(1)).toString(36);
    String body = "payer,payee,zip?\n3,4,a\n5,6,x" + large + "\n";
    List<String> headers = List.of("Content-Type", "text/csv", "Idempotency-Key", "a");
    for (int tries = 0; tries < 2; tries++) {
      BenchCluster.await(
          "an answer",
          () -> {
            HttpResponse<String> answer = cluster.ingest(name, body, headers);
            assertThat(answer.statusCode()).as(answer.body()).isIn(429, 503);
            return answer.body().contains("raise its max.message.bytes");
          });
    }

    upgrade(name, "wider");
    assertThat(answer(name, "a", body).statusCode()).isEqualTo(410);
  }

  private static void setLimit(String topic, int bytes) throws Exception {
    var limit = new ConfigEntry("max.message.bytes", "" + bytes);
    var change = List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET));
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    cluster.topics.admin().incrementalAlterConfigs(Map.of(resource, change)).all().get();
    // A broker lists a setting before it applies it.
    try (var probe =
        cluster.topics.connection().producer(Map.of(), Map.of("compression.type", "none"))) {
      while (true) {
        try {
          probe.send(new ProducerRecord<>(topic, new byte[bytes])).get();
        } catch (ExecutionException e) {
          if (e.getCause() instanceof RecordTooLargeException) {
            return;
          }
        }
      }
    }
  }

  private static String submit(String name, String format) {
    cluster.client.submit(submission(name, name, format, Map.of()));
    return name;
  }

  private static Submission submission(
      String name, String topic, String format, Map<String, String> options) {
    String source = cluster.address(topic + "?partitions=1&format=" + format);
    return new Submission(name, "t.jar", jar, options, source, "store", Settings.DEFAULT);
  }

  private static void upgrade(String name, String fields) {
    cluster.client.upgrade(name, "t.jar", jar, Map.of("fields", fields));
  }

  private static String send(String job, String key, String csv) {
    HttpResponse<?> answer = answer(job, key, csv);
    assertThat(answer.statusCode()).as("%s", answer.body()).isEqualTo(200);
    return answer.body().toString();
  }

  /** Sends a request until it is not told to try again, as a client should. */
  private static HttpResponse<?> answer(String job, String key, String csv) {
    HttpResponse<?>[] answer = new HttpResponse<?>[1];
    BenchCluster.await(
        "an answer",
        () -> {
          answer[0] =
              cluster.ingest(job, csv, List.of("Content-Type", "text/csv", "Idempotency-Key", key));
          return answer[0].statusCode() != 429 && answer[0].statusCode() != 503;
        });
    return answer[0];
  }

  private static List<String> awaitRecords(String job, int count) {
    BenchCluster.await(count + " records", () -> cluster.client.job(job).records() >= count);
    return cluster.stored(job, "out").stream()
        .map(row -> row.substring(row.lastIndexOf(',') + 1))
        .toList();
  }
}
