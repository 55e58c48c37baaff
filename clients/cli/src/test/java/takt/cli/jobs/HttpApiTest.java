package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import takt.client.Json;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;

@ExtendWith(Shared.class)
@Timeout(180)
class HttpApiTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static String url(boolean leader) {
    return client().catalog().coordinators().stream()
        .filter(entry -> entry.id().equals(Shared.leader()) == leader)
        .findAny()
        .orElseThrow()
        .http();
  }

  private HttpResponse<String> send(String method, String url, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Authorization", "Bearer " + cluster().access().secret().token())
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }

  @Test
  void theStatusAndTheMetricsSayWhetherAJobIsProtected() throws Exception {
    String source = "--source=" + new SampleTraffic(15, 600).paced();
    takt("submit", "--name=bare", "fraud", source, "--twin=off").ok();
    takt("submit", "--name=covered", "fraud", source, "--twin=on").ok();
    try {
      awaitProtection("bare", "off");
      awaitProtection("covered", "protected");
      assertThat(protection("bare").path("why").asText()).contains("--twin off");
      Shared.await(
          "the status in words",
          () -> {
            String said = takt("status").ok();
            return said.contains("covered is protected by a second copy.")
                && said.contains(
                    "bare has no second copy, since it was submitted with --twin off.");
          });
      cluster().pause("worker-1");
      try {
        awaitProtection("covered", "missing");
        assertThat(protection("covered").path("why").asText()).isNotEmpty();
      } finally {
        cluster().resume("worker-1");
      }
      awaitProtection("covered", "protected");
    } finally {
      takt("cancel", "--name=bare").ok();
      takt("cancel", "--name=covered").ok();
    }
    assertThat(protection("bare").isMissingNode()).isTrue();
  }

  private static JsonNode protection(String job) throws Exception {
    return Json.MAPPER
        .readTree(takt("status", "--json").ok())
        .path("jobs")
        .valueStream()
        .filter(each -> each.path("name").asText().equals(job))
        .findAny()
        .orElseThrow()
        .path("protection");
  }

  /** Waits until both the status and the metrics have this state, and no other. */
  private void awaitProtection(String job, String state) {
    List<String> samples =
        Stream.of("protected", "missing", "off")
            .map(
                each ->
                    "takt_job_protection{name=\"%s\",state=\"%s\"} %d"
                        .formatted(job, each, each.equals(state) ? 1 : 0))
            .toList();
    Shared.await(
        job + " as " + state,
        () -> {
          try {
            return protection(job).path("state").asText().equals(state)
                && get(url(true) + "/metrics").body().lines().toList().containsAll(samples);
          } catch (Exception e) {
            throw new AssertionError(e);
          }
        });
  }

  @Test
  void aCommandForADeletedJobLeavesItsNamesakeAlone() {
    String source = "--source=" + new SampleTraffic(9, 600).paced();
    takt("submit", "--name=namesake", "fraud", source).ok();
    takt("cancel", "--name=namesake").ok();
    JobRecord deleted = client().catalog().jobOrThrow("namesake");
    takt("delete", "--name=namesake").ok();
    takt("submit", "--name=namesake", "fraud", source).ok();
    takt("cancel", "--name=namesake").ok();

    for (String late : List.of("POST /resume", "POST /imported", "DELETE ")) {
      assertThat(answerTo(late.split(" ", -1), deleted, "").body())
          .contains("another job has its name");
    }

    assertThat(client().job("namesake").state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void aRepeatOfADeleteGetsTheFirstAnswer() {
    takt("submit", "--name=deleted-twice", "fraud", "--source=" + new SampleTraffic(9, 600).paced())
        .ok();
    takt("cancel", "--name=deleted-twice").ok();
    JobRecord job = client().catalog().jobOrThrow("deleted-twice");

    assertThat(List.of("d1", "d1", "d2", ""))
        .map(token -> answerTo(new String[] {"DELETE", ""}, job, token).statusCode())
        .containsExactly(200, 200, 404, 404);
  }

  /** Asks until a leader has answered. */
  private HttpResponse<String> answerTo(String[] methodAndPath, JobRecord job, String token) {
    AtomicReference<HttpResponse<String>> answer = new AtomicReference<>();
    Shared.await(
        "an answer",
        () -> {
          URI uri = URI.create(url(true) + "/v1/jobs/" + job.spec().name() + methodAndPath[1]);
          HttpRequest request =
              HttpRequest.newBuilder(uri)
                  .header("Authorization", "Bearer " + cluster().access().secret().token())
                  .header("Takt-Job-Id", Long.toString(job.id()))
                  .header("Takt-Token", token)
                  .method(methodAndPath[0], HttpRequest.BodyPublishers.noBody())
                  .build();
          answer.set(http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join());
          return !List.of(307, 503).contains(answer.get().statusCode());
        });
    return answer.get();
  }

  private HttpResponse<String> get(String url) throws Exception {
    return send("GET", url, "");
  }

  @Test
  void aJobCanBeSubmittedTwiceWithOneTokenAndFollowedOnAStandby() throws Exception {
    String source = new SampleTraffic(9, 2).paced();
    String submit =
        Json.text(Map.of("name", "web", "job", "fraud", "source", source, "token", "t1"));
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
    assertThat(rows)
        .isNotEmpty()
        .isEqualTo(takt("read", "--name", "web", "--output", "decisions").rows());

    String json = get(jobs + "/web/outputs/decisions?format=json&through_batch=0").body();
    assertThat(
            Json.MAPPER
                .readTree(json.lines().findFirst().orElseThrow())
                .valueStream()
                .map(JsonNode::asText))
        .containsExactly(rows.get(0).split(",", -1));
    assertThat(get(jobs + "/web/batches").body())
        .isEqualTo(takt("read", "--name", "web", "--batches").ok());
    assertThat(get(jobs + "/web/outputs/none").statusCode()).isEqualTo(404);
    assertThat(get(url(true) + "/metrics").body())
        .contains(
            "\ntakt_job_records_total{name=\"web\"} 2000\n",
            "\ntakt_workers{standing=\"up\"} 2\n",
            "takt_job_state{name=\"web\",state=\"finished\"} 1\n");
    assertThat(get(url(false) + "/metrics").body()).endsWith("\ntakt_leader 0\n");
    assertThat(send("DELETE", jobs + "/web", "").statusCode()).isEqualTo(200);
    assertThat(get(jobs + "/web").statusCode()).isEqualTo(404);
  }
}
