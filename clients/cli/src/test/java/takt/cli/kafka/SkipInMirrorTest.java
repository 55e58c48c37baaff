package takt.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.kafka.KafkaCluster.takt;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.tools.bench.BenchCluster;

@Timeout(240)
class SkipInMirrorTest {
  @Test
  void neitherASkipNorAKeyIsLostUnasked(@TempDir Path dir) throws Exception {
    try (KafkaCluster cluster = new KafkaCluster(dir.resolve("cluster"))) {
      String at = "--cluster=" + cluster.local.folder();
      sendToBoth(cluster, 0);
      takt("submit", at, "--name=old", "fraud", "--source=" + cluster.address("in"));
      BenchCluster.await("a record", () -> cluster.client.job("old").records() == 1);
      takt("skip", at, "--name=old", "0:1");
      takt("stop", at, "--name=old");
      Path export = dir.resolve("export");
      takt("export", at, "--name=old", "--to=" + export);
      sendToBoth(cluster, 1);
      takt("resume", at, "--name=old");
      String request = KafkaJobsTest.lines(2, 3);
      assertThat(cluster.ingestOnce("old", "first", request).statusCode()).isEqualTo(200);
      String mirror = "--source=" + cluster.address("mirror");

      assertThatThrownBy(() -> takt("submit", at, "--name=restored", "--from=" + export, mirror))
          .hasMessageContainingAll("[0:1]", "start=", "accept=lost_skips");
      assertThat(cluster.client.catalog().job("restored")).isEmpty();

      String accepting = mirror + (mirror.contains("?") ? "&" : "?") + "accept=lost_skips";
      takt("submit", at, "--name=restored", "--from=" + export, accepting);
      BenchCluster.await("the next record", () -> cluster.client.job("restored").records() == 1);

      // The topic's first key came after the export. A job from this one's export lacks it too.
      assertRefusesKeys(cluster, "restored", request);
      takt("stop", at, "--name=restored");
      takt("export", at, "--name=restored", "--to=" + dir.resolve("again"));
      takt("submit", at, "--name=next", "--from=" + dir.resolve("again"), mirror);
      assertRefusesKeys(cluster, "next", request);
      takt("reconnect", at, "--name=next", accepting.replace("lost_skips", "lost_keys"));
      BenchCluster.await(
          "a new key", () -> cluster.ingestOnce("next", "second", request).statusCode() == 200);
      BenchCluster.await("its record", () -> cluster.client.job("next").records() == 1);
    }
  }

  private static void assertRefusesKeys(KafkaCluster cluster, String job, String request) {
    String url = cluster.client.catalog().leader().orElseThrow().coordinator().http();
    for (String way : List.of("/v1/ingest/", "/v1/decide/")) {
      HttpResponse<String> answer =
          cluster.post(url + way + job, request, List.of("Idempotency-Key", "first"));
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(409);
      assertThat(answer.body()).contains("accept=lost_keys");
    }
  }

  private static void sendToBoth(KafkaCluster cluster, int id) throws Exception {
    long nowMs = System.currentTimeMillis();
    byte[] value = KafkaJobsTest.lines(id, id + 1).strip().getBytes(UTF_8);
    try (var producer = cluster.topics.connection().producer(Map.of(), Map.of())) {
      for (String topic : List.of("in", "mirror")) {
        cluster.topics.createIfMissing(topic, 1, Map.of("message.timestamp.type", "CreateTime"));
        producer.send(new ProducerRecord<byte[], byte[]>(topic, 0, nowMs, null, value)).get();
      }
    }
  }
}
