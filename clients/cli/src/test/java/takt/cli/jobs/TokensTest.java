package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;

import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import takt.cli.Main;
import takt.engine.meta.Coordinators;
import takt.engine.meta.Tokens;
import takt.testsupport.KnownBug;

@ExtendWith(Shared.class)
@Timeout(180)
class TokensTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** What the command prints on both streams. */
  private static String token(String words) {
    String[] all = ("token " + words + " --cluster").split(" ", -1);
    all[all.length - 1] += "=" + cluster().folder();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    int unused = Main.commandLine(out, all).setErr(new PrintWriter(out, true, UTF_8)).execute(all);
    return out.toString(UTF_8).strip();
  }

  private HttpResponse<String> ask(String authorization, String method, String url) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Authorization", authorization)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  private static List<String> urls() {
    return client().catalog().coordinators().stream().map(Coordinators.Entry::http).toList();
  }

  @Test
  void everyCoordinatorLetsAReaderOnlyReadUntilItIsRevoked() {
    String text = token("create scraper --read");
    String bearer = "Bearer " + text;
    String basic = "Basic " + Base64.getEncoder().encodeToString(("a:" + text).getBytes(UTF_8));
    for (String url : urls()) {
      Shared.await("the token", () -> ask(bearer, "GET", url + "/metrics").statusCode() == 200);
      assertThat(ask(bearer, "POST", url + "/v1/jobs").statusCode()).isEqualTo(403);
      // The page's own token cannot be revoked, so a token's bearer must not get it.
      assertThat(ask(basic, "GET", url + "/page/session").body()).contains(text);
    }
    assertThat(token("list")).contains("scraper\tread").doesNotContain(text);
    assertThat(token("create scraper --send pay")).contains("already");

    assertThat(token("revoke scraper")).isEqualTo("scraper: revoked");
    for (String url : urls()) {
      Shared.await("its end", () -> ask(bearer, "GET", url + "/metrics").statusCode() == 401);
    }
    assertThat(token("revoke scraper")).contains("no token 'scraper'");
  }

  @Test
  void aSenderReachesOnlyItsJobsInput() {
    String bearer = "Bearer " + token("create till --send absent");
    for (String url : urls()) {
      Shared.await("the token", () -> ask(bearer, "GET", url + "/v1/status").statusCode() == 403);
      assertThat(ask(bearer, "POST", url + "/v1/ingest/other").statusCode()).isEqualTo(403);
      assertThat(ask(bearer, "POST", url + "/v1/ingest/absent").statusCode()).isNotIn(401, 403);
    }
  }

  @Test
  @KnownBug(id = "U15", failsWith = "[the answer for the later job]")
  void andNotThatOfALaterJobOfItsName() {
    String[] submit = {"--name=homonyms", "fraud", "--source=" + new SampleTraffic(3, 600).paced()};
    Shared.takt("submit", submit).ok();
    String bearer = "Bearer " + token("create former --send homonyms");
    try {
      Shared.takt("cancel", "--name=homonyms").ok();
      Shared.takt("delete", "--name=homonyms").ok();
      Shared.takt("submit", submit).ok();
      String url = urls().get(0);
      Shared.await("the token", () -> ask(bearer, "GET", url + "/v1/status").statusCode() == 403);

      assertThat(ask(bearer, "POST", url + "/v1/ingest/homonyms").statusCode())
          .as("the answer for the later job")
          .isEqualTo(403);
    } finally {
      client().tokens().revoke("former");
    }
  }

  @Test
  void aBadRequestForATokenStoresNothing() {
    assertThat(token("create bad")).contains("either --read or --send");
    assertThat(token("create bad --read --send pay")).contains("either --read or --send");
    assertThat(token("create bad --send=")).contains("a job's name has");
    assertThat(token("create bad/ --read")).contains("a token's name has");
    assertThat(token("list")).doesNotContain("bad");
  }

  @Test
  void tokensThatAreMadeAtOnceAreAllKept() {
    List<String> names = IntStream.range(0, 8).mapToObj(i -> "racer-" + i).toList();
    names.stream()
        .map(
            name ->
                CompletableFuture.supplyAsync(
                    () -> client().tokens().createReader(name), task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(client().tokens().list().all()).extracting(Tokens.Entry::name).containsAll(names);
  }
}
