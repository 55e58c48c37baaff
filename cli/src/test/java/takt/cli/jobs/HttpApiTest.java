package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.jobs.Shared.await;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.Objects;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Fence;
import takt.base.Roster;
import takt.cli.Main;
import takt.cli.cluster.LocalCluster;
import takt.cli.cluster.LocalNode;
import takt.client.Json;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.Insight;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.plan.Heartbeat;
import takt.reference.FraudLoop;
import takt.reference.Log;
import takt.reference.RefitLoop;
import takt.reference.Row;
import takt.reference.TimedLog;
import takt.reference.Weights;
import takt.server.http.HttpApi;
import takt.server.node.Role;

@ExtendWith(Shared.class)
@Timeout(180)
class HttpApiTest {
  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static String url(boolean leader) {
    return client().catalog().coordinators().stream().filter(entry -> entry.id().equals(Shared.leader()) == leader).findAny().orElseThrow().http();
  }

  private HttpResponse<String> send(String method, String url, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Authorization", "Bearer " + cluster().access().secret().token())
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> get(String url) throws Exception {
    return send("GET", url, "");
  }

  @Test
  void aJobCanBeSubmittedTwiceWithOneTokenAndFollowedOnAStandby() throws Exception {
    String source = new Traffic(9, 2).paced();
    String submit = Json.text(Map.of("name", "web", "job", "fraud", "source", source, "token", "t1"));
    HttpResponse<String> redirect = send("POST", url(false) + "/v1/jobs", submit);
    assertThat(redirect.statusCode()).isEqualTo(307);
    String jobs = redirect.headers().firstValue("Location").orElseThrow();
    assertThat(send("POST", jobs, submit).statusCode()).isEqualTo(200);
    assertThat(send("POST", jobs, submit).statusCode()).isEqualTo(200);
    assertThat(send("POST", jobs, submit.replace("t1", "t2")).body()).contains("already");

    List<String> rows = new ArrayList<>();
    String next = "0";
    HttpResponse<String> answer;
    do {
      answer = get(url(false) + "/v1/jobs/web/outputs/decisions?wait_ms=5000&from_batch=" + next);
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
      answer.body().lines().skip(1).forEach(rows::add);
      next = answer.headers().firstValue("Takt-Next-Batch").orElseThrow();
    } while (answer.headers().allValues("Takt-Job-State").contains("running"));
    assertThat(rows).isNotEmpty().isEqualTo(takt("read", "--name", "web", "--output", "decisions").rows());

    String json = get(jobs + "/web/outputs/decisions?format=json&through_batch=0").body();
    assertThat(Json.MAPPER.readTree(json.lines().findFirst().orElseThrow()).valueStream().map(JsonNode::asText)).containsExactly(rows.get(0).split(",", -1));
    assertThat(get(jobs + "/web/batches").body()).isEqualTo(takt("read", "--name", "web", "--batches").ok());
    assertThat(get(jobs + "/web/outputs/none").statusCode()).isEqualTo(404);
    assertThat(get(url(true) + "/metrics").body())
        .contains("\ntakt_job_records_total{name=\"web\"} 2000\n", "\ntakt_workers{standing=\"up\"} 2\n", "takt_job_state{name=\"web\",state=\"finished\"} 1\n");
    assertThat(get(url(false) + "/metrics").body()).endsWith("\ntakt_leader 0\n");
    assertThat(send("DELETE", jobs + "/web", "").statusCode()).isEqualTo(200);
    assertThat(get(jobs + "/web").statusCode()).isEqualTo(404);
  }
}
