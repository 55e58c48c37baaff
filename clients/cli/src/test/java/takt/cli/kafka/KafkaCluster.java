package takt.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import takt.cli.Main;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.tools.bench.BenchCluster;

/** A real cluster with one broker, and the outside tools to talk to it. */
final class KafkaCluster implements AutoCloseable {
  final LocalCluster local;
  final TaktClient client;
  final Topics topics;
  private final HttpClient http = HttpClient.newHttpClient();

  KafkaCluster(Path dir) throws IOException {
    this(
        LocalCluster.up(
            dir, LocalCluster.Options.workers(3).withCores(1).withKafka(1).temporary()));
  }

  KafkaCluster(LocalCluster local) throws IOException {
    this.local = local;
    client = new TaktClient(local.access());
    topics = new Topics(new KafkaConnection(local.kafka(), Map.of()));
  }

  String address(String topic) {
    return "kafka://" + local.kafka() + "/" + topic;
  }

  void submitFraud(String name, String source, String sink) {
    client.submit(
        new Submission(name, "fraud", new byte[0], Map.of(), source, sink, Settings.DEFAULT));
  }

  /** Runs a command, which must succeed, and gives its output. */
  static String takt(String... arguments) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    StringWriter err = new StringWriter();
    int exit = Main.commandLine(out, arguments).setErr(new PrintWriter(err)).execute(arguments);
    assertThat(exit).as("%s%s", out.toString(UTF_8), err).isZero();
    return out.toString(UTF_8);
  }

  /** The rows that the cluster's own store holds, without the header. */
  List<String> stored(String job, String output) {
    return takt("read", "--cluster", local.folder().toString(), "--name", job, "--output", output)
        .lines()
        .skip(1)
        .toList();
  }

  HttpResponse<String> ingest(String job, String contentType, String body) {
    String key = UUID.randomUUID().toString();
    return ingest(job, body, List.of("Content-Type", contentType, "Idempotency-Key", key));
  }

  HttpResponse<String> ingestOnce(String job, String key, String body) {
    return ingest(job, body, List.of("Idempotency-Key", key));
  }

  HttpResponse<String> ingest(String job, String body, List<String> headers) {
    String url = client.catalog().leader().orElseThrow().coordinator().http();
    return post(url + "/v1/ingest/" + job, body, headers);
  }

  /** The leader's answer. */
  String get(String path) {
    String url = client.catalog().leader().orElseThrow().coordinator().http();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Authorization", "Bearer " + local.access().secret().token())
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
  }

  HttpResponse<String> post(String url, String body, List<String> headers) {
    try {
      return http.send(
          HttpRequest.newBuilder(URI.create(url))
              .header("Authorization", "Bearer " + local.access().secret().token())
              .headers(headers.toArray(String[]::new))
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Waits until kcat, which reads only committed records, finds this many in a topic. */
  List<String> consume(String topic, int count) {
    List<String> found = new ArrayList<>();
    BenchCluster.await(
        count + " records in " + topic,
        () -> {
          found.clear();
          found.addAll(kcat("", "-C", "-e", "-q", "-X", "fetch.wait.max.ms=20", "-t", topic));
          return found.size() >= count;
        });
    return found;
  }

  List<String> kcat(String input, String... arguments) {
    List<String> command = new ArrayList<>(List.of("kcat", "-b", local.kafka()));
    command.addAll(List.of(arguments));
    try {
      Path in = Files.writeString(local.folder().resolve("kcat-input"), input);
      Process kcat =
          new ProcessBuilder(command).redirectInput(in.toFile()).redirectErrorStream(true).start();
      String out = new String(kcat.getInputStream().readAllBytes(), UTF_8);
      assertThat(kcat.onExit().join().exitValue()).as(out).isZero();
      return out.lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    topics.close();
    client.close();
    local.down();
  }
}
