package takt.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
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

  private String get(HealthPort port, String path) throws Exception {
    URI uri = URI.create("http://" + HostAndPort.loopback(port.port()) + path);
    var answer =
        http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    return answer.statusCode() + " " + answer.body();
  }
}
