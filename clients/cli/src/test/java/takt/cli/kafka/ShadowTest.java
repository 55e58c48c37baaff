package takt.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import takt.cli.Main;
import takt.cli.jobs.Jars;
import takt.tools.bench.BenchCluster;

/**
 * A feature that needs history is released from Kafka to Kafka, with the commands that a user has.
 */
@EnabledIf(value = "takt.cli.Installed#kcat", disabledReason = "needs kcat")
class ShadowTest {
  private static final String RECORDS =
      """
      public record Payment(long id, long card) {}
      public record Decision(long id, long seen) {}
      """;

  private static final String CODE =
      """
      pipeline.source(Payment.class)
          .keyBy(Payment::card)
          .map(StateSpec.of("%s", Long.class), Decision.class, (payment, seen, context) -> {
            seen.set(seen.orElse(0L) + 1);
            return new Decision(payment.id(), seen.get());
          })
          .output("decisions");
      """;

  @TempDir Path dir;
  private KafkaCluster cluster;

  @Test
  void aShadowReadsHistoryIsComparedAndTakesOver() throws IOException {
    Path first = Jars.build(dir, "v1", RECORDS, CODE.formatted("week"));
    Path second = Jars.build(dir, "v2", RECORDS, CODE.formatted("month"));
    try (KafkaCluster up = new KafkaCluster(dir.resolve("cluster"))) {
      cluster = up;
      String topic = cluster.address("payments?format=json&partitions=1");
      cluster.topics.createIfMissing(
          "payments", 1, Map.of("message.timestamp.type", "LogAppendTime"));
      send(0, 3, 7);
      // The live job's clock is rounded down to a batch, and must begin after these.
      long sentMs = System.currentTimeMillis();
      BenchCluster.await("the next batch", () -> System.currentTimeMillis() > sentMs + 200);
      run(
          "submit",
          "pay",
          first.toString(),
          "--source",
          topic + "&start=latest",
          "--sink",
          cluster.address("decisions?format=json"));
      BenchCluster.await("the first batch", () -> cluster.client.job("pay").committedBatch() >= 0);
      assertThat(
              refusal(
                  "submit",
                  "pay2",
                  second.toString(),
                  "--source",
                  topic,
                  "--shadow-of",
                  "pay",
                  "--sink",
                  cluster.address("decisions")))
          .contains("leave out --sink");
      assertThat(
              refusal("submit", "pay2", second.toString(), "--source", topic, "--shadow-of", "pay"))
          .contains("has about 3 records from before", "start=2", "accept=early_records");
      String whole = topic + "&accept=early_records";
      run("submit", "pay2", second.toString(), "--source", whole, "--shadow-of", "pay");
      send(3, 5, 7);
      send(5, 6, 8);
      BenchCluster.await("the shadow's rows", () -> cluster.client.job("pay2").records() == 6);

      assertThat(KafkaCluster.takt("status", "--cluster", cluster.local.folder().toString()))
          .contains("pay2: a shadow of pay, level with it");
      assertThat(cluster.ingest("pay2", "application/json", "{}").statusCode()).isEqualTo(409);
      assertThat(run("compare", "pay2", "--show", "1"))
          .contains(
              "2 rows differ",
              "seen 2",
              "record 0:3",
              "live:   {\"id\":3,\"seen\":1}",
              "shadow: {\"id\":3,\"seen\":4}")
          .doesNotContain("record 0:4");
      assertThat(cluster.get("/v1/jobs/pay2/comparison?output=decisions"))
          .contains("\"same\":1,\"changed\":2");
      assertThat(refusal("promote", "pay2")).contains("--drop week");

      run("promote", "pay2", "--drop", "week");
      send(6, 8, 7);

      assertThat(cluster.consume("decisions", 5))
          .containsExactlyInAnyOrder(
              decision(3, 1), decision(4, 2), decision(5, 1), decision(6, 6), decision(7, 7));
      assertThat(refusal("resume", "pay2")).contains("has been promoted");
      assertThat(refusal("rollback", "pay")).contains("would lose [month]", "ended [week]");
      run("export", "pay", "--to", dir.resolve("export").toString());
      run("rollback", "pay", "--drop", "month", "--drop", "week");
      send(8, 9, 7);
      assertThat(cluster.consume("decisions", 6)).contains(decision(8, 1));
    }
  }

  private static String decision(int id, int seen) {
    return "{\"id\":%d,\"seen\":%d}".formatted(id, seen);
  }

  private void send(int firstId, int endId, int card) {
    String lines =
        IntStream.range(firstId, endId)
            .mapToObj(id -> "{\"id\":%d,\"card\":%d}\n".formatted(id, card))
            .collect(Collectors.joining());
    cluster.kcat(lines, "-P", "-t", "payments");
  }

  private String run(String command, String job, String... rest) {
    return KafkaCluster.takt(arguments(command, job, rest));
  }

  private String refusal(String command, String job, String... rest) {
    String[] all = arguments(command, job, rest);
    StringWriter err = new StringWriter();
    assertThat(
            Main.commandLine(new ByteArrayOutputStream(), all)
                .setErr(new PrintWriter(err))
                .execute(all))
        .isOne();
    return err.toString();
  }

  private String[] arguments(String command, String job, String... rest) {
    return Stream.concat(
            Stream.of(command, "--cluster", cluster.local.folder().toString(), "--name", job),
            Stream.of(rest))
        .toArray(String[]::new);
  }
}
