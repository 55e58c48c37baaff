package takt.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.platform.HostAndPort;

class HealthPortTest {
  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void aNodeThatWaitsIsAliveAndOneThatHangsIsNot() throws Exception {
    try (HealthPort port = HealthPort.open(HostAndPort.loopback(0))) {
      assertThat(get(port, "/health")).startsWith("200");
      assertThat(get(port, "/health/ready")).startsWith("503").contains("starting");
      port.use(new HealthPort.Check(Runnable::run, () -> ""));
      assertThat(get(port, "/health/ready")).startsWith("200");
      assertThat(get(port, "/metrics")).startsWith("404");
      port.use(new HealthPort.Check(neverRun -> {}, () -> ""));
      assertThat(get(port, "/health")).startsWith("503").contains("does not answer");
    }
  }

  @Test
  @Timeout(90)
  void unfinishedRequestsKeepNoCheckOutAndAreCut() throws Exception {
    try (HealthPort port = HealthPort.open(HostAndPort.loopback(0));
        var unfinished = new UnfinishedRequests(port.port(), 2000)) {
      assertThat(get(port, "/health")).startsWith("200");
      unfinished.awaitAllCut();
    }
  }

  @Test
  void aNodeThatIsCutOffIsAliveAndNotReady() throws Exception {
    try (HealthPort port = HealthPort.open(HostAndPort.loopback(0))) {
      port.use(new HealthPort.Check(Runnable::run, () -> "", () -> "nobody answers"));
      assertThat(get(port, "/health")).startsWith("200");
      assertThat(get(port, "/health/ready")).startsWith("503").contains("nobody answers");
    }
  }

  private String get(HealthPort port, String path) throws Exception {
    URI uri = URI.create("http://" + HostAndPort.loopback(port.port()) + path);
    var answer =
        http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    return answer.statusCode() + " " + answer.body();
  }
}
