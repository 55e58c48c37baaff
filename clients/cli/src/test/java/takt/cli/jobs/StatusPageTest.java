package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Roster;
import takt.commands.cluster.LocalCluster;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.meta.Coordinators;
import takt.server.http.HttpApi;

@ExtendWith(Shared.class)
@EnabledIf(value = "takt.cli.Installed#chromium", disabledReason = "needs chromium on the PATH")
@Timeout(180)
class StatusPageTest {
  private static final String HOSTILE = "<img src=x onerror=alert(1)>";

  @TempDir Path folder;

  private Browser browser;

  @BeforeEach
  void startBrowser() throws IOException {
    browser = new Browser(Files.createDirectory(folder.resolve("browser")));
  }

  @AfterEach
  void stopBrowser() {
    browser.close();
  }

  /** Gives the secret as a person would in the browser's dialog. */
  private void open(String url) throws IOException {
    browser.open(url.replace("://", "://anyone:" + cluster().access().secret().token() + "@"));
  }

  @Test
  void thePageShowsAJobAndKeepsItsUsersTextAsText() throws Exception {
    Path input = Files.createDirectory(folder.resolve("<b>bold"));
    Files.writeString(
        input.resolve("a.csv"),
        "txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel\n1,2,3,4,5,6,7,0\n"
            + HOSTILE
            + "x".repeat(200)
            + "the end\n");
    takt(
            "submit",
            "--name",
            "shown",
            "fraud",
            "--source",
            "files:" + input + "?records=1",
            "--wait")
        .ok();

    open(client().status().http() + "/?job=shown");
    assertThat(browser.awaitText("From close to commit, batches 0 to 1"))
        .contains("2 of 2 workers up", "→ shuffle →", HOSTILE, "<b>bold")
        .doesNotContain("Not up to date");
    assertThat(browser.evaluate("document.querySelectorAll('img, td b').length")).isEqualTo("0");

    takt("submit", "--name", "newcomer", "fraud", "--source", new SampleTraffic(11, 600).paced())
        .ok();
    browser.awaitText("newcomer\trunning");
    assertThat(browser.complaints()).isEmpty();
    assertThat(browser.evaluate("document.querySelector('#tiles b').innerText"))
        .as("the rate of a job that has ended")
        .isEqualTo("–");
    browser.awaitText("metastore\t");
    browser.evaluate("document.querySelectorAll('#rejects summary').forEach(each => each.click())");
    browser.awaitText("the end");

    browser.evaluate(
        "window.link = [...document.links].find(a => a.text == 'shown'); link.focus(); getSelection().selectAllChildren(document.getElementById('summary')); window.chosen = String(getSelection())");
    takt("cancel", "--name", "newcomer").ok();
    browser.awaitText("newcomer\tcancelled");
    assertThat(
            browser.evaluate(
                "document.activeElement === link && chosen != '' && chosen == getSelection()"))
        .isEqualTo("true");

    browser.evaluate(
        "history.pushState(null, '', '?job=nobody'); dispatchEvent(new Event('popstate'))");
    assertThat(browser.awaitText("There is no job 'nobody'")).doesNotContain("records a second");
  }

  @Test
  void thePageOutlivesTheLeaderAndListsTheBatchesThatWereLate() throws IOException {
    takt("submit", "--name", "watched", "fraud", "--source", new SampleTraffic(12, 600).paced())
        .ok();
    open(client().status().http() + "/?job=watched");
    browser.awaitText("watched\trunning");
    String leader = Shared.leader();
    try {
      cluster().kill(leader);
      takt("stop", "--name", "watched").ok();
      browser.awaitText("watched\tstopped");
      browser.awaitText("The leader is at " + client().status().http());
      Shared.await(
          "the stopped job's backlog",
          () ->
              browser.evaluate("/[1-9][\\d.]* s\\s+backlog/.test(tiles.innerText)").equals("true"));
      takt("resume", "--name", "watched").ok();
      browser.awaitText("watched\trunning");
      Shared.await(
          "a late batch in the list",
          () -> browser.evaluate("document.querySelector('#late td') != null").equals("true"));
    } finally {
      LocalCluster.up(cluster().folder(), LocalCluster.Options.workers(Shared.WORKERS).temporary());
      takt("cancel", "--name", "watched").ok();
    }
  }

  private void submitWithRejects(String name, String reason) throws IOException {
    Path input = Files.createDirectory(folder.resolve(name));
    String good = "1,2,3,4,5,6,7,0\n";
    String bad = reason + "x".repeat(200) + "\n";
    Files.writeString(
        input.resolve("a.csv"),
        "txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel\n"
            + (good + bad).repeat(2)
            + bad
            + bad
            + good);
    takt("submit", "--name", name, "fraud", "--source", "files:" + input + "?records=2", "--wait")
        .ok();
  }

  private void awaitRejects(int count) {
    Shared.await(
        count + " rejects",
        () ->
            browser
                .evaluate("document.querySelectorAll('#rejects tr').length - 1")
                .equals("" + count));
  }

  @Test
  void aJobShowsAllItsFewRejectsAndNeverAnothersThatWereHeldOpen() throws IOException {
    submitWithRejects("one", "first");
    submitWithRejects("other", "second");
    open(client().status().http() + "/?job=one");
    awaitRejects(4);

    browser.evaluate("document.querySelector('#rejects summary').click()");
    browser.evaluate("[...document.links].find(a => a.text == 'other').click()");

    assertThat(browser.awaitText("secondxxx")).doesNotContain("firstxxx");
  }

  @Test
  void oldAndHugeRejectsAndCountersAreShownWhateverTheLinkCarries() throws IOException {
    Path input = Files.createDirectory(folder.resolve("old"));
    Files.writeString(
        input.resolve("a.csv"), "n\n" + "y".repeat(400_000) + "\nsmall\n" + "1\n".repeat(700));
    Path jar =
        Jars.build(
            folder,
            "counting",
            "public record N(long n) {}",
            "var all = pipeline.source(N.class); all.output(\"out\"); all.count(\"ones\", java.util.List.of(\"<b>\"), n -> \"<b>\");");
    takt("submit", "--name", "old", "" + jar, "--source", "files:" + input + "?records=1", "--wait")
        .ok();

    open(client().status().http() + "/?job=old&utm_source=chat");

    awaitRejects(2);
    assertThat(browser.awaitText("ones: <b>")).contains("700\nones", "small", "yyyy");
  }

  @Test
  void thePageSaysWhetherAJobIsProtected() throws IOException {
    String source = "--source=" + new SampleTraffic(16, 600).paced();
    takt("submit", "--name=unshielded", "fraud", source, "--twin=off").ok();
    takt("submit", "--name=shielded", "fraud", source, "--twin=on").ok();
    try {
      open(client().status().http() + "/?job=unshielded");
      browser.awaitText("It has no second copy, since it was submitted with --twin off.");
      browser.evaluate("[...document.links].find(a => a.text == 'shielded').click()");
      browser.awaitText("Protected by a second copy.");
      cluster().pause("worker-1");
      try {
        assertThat(browser.awaitText("It is not protected, since"))
            .doesNotContain("Protected by a second copy.");
      } finally {
        cluster().resume("worker-1");
      }
      browser.awaitText("Protected by a second copy.");
    } finally {
      takt("cancel", "--name=unshielded").ok();
      takt("cancel", "--name=shielded").ok();
    }
  }

  @Test
  void aJobWithoutWorkersIsShownAsWaiting() throws IOException {
    takt("submit", "--name", "stuck", "fraud", "--source", new SampleTraffic(14, 600).paced()).ok();
    Shared.awaitBatches("stuck", 2);
    open(client().status().http() + "/?job=stuck");
    List<String> workers = List.of("worker-0", "worker-1");
    workers.forEach(cluster()::pause);
    try {
      browser.awaitText("stuck\trunning, waiting");
      assertThat(browser.evaluate("document.getElementById('job-trouble').innerText")).isNotEmpty();
    } finally {
      workers.forEach(cluster()::resume);
      takt("cancel", "--name", "stuck").ok();
    }
    browser.awaitText("2 of 2 workers up");
  }

  @Test
  void aSelectionInTheTableOfJobsHidesNoChangeOfState() throws IOException {
    takt("submit", "--name", "marked", "fraud", "--source", new SampleTraffic(15, 600).paced())
        .ok();
    open(client().status().http() + "/?job=marked");
    assertThat(browser.awaitText("marked\trunning")).contains("logs have earlier ones");
    browser.evaluate("getSelection().selectAllChildren(document.getElementById('jobs'))");

    takt("cancel", "--name", "marked").ok();

    assertThat(browser.awaitText("marked\tcancelled")).doesNotContain("marked\trunning");
  }

  @Test
  void runningJobsComeFirstAndTheShownOneStaysWhenItEnds() throws IOException {
    List<String> names = List.of("a-of-two", "b-of-two");
    for (String name : names) {
      takt("submit", "--name", name, "fraud", "--source", new SampleTraffic(16, 600).paced()).ok();
    }
    try {
      open(client().status().http() + "/?job=a-of-two");
      browser.awaitText("From close to commit, batches");
      browser.evaluate("history.pushState(null, '', '/'); dispatchEvent(new Event('popstate'))");

      takt("cancel", "--name", "a-of-two").ok();

      assertThat(browser.awaitText("a-of-two\tcancelled"))
          .containsSubsequence("b-of-two\trunning", "a-of-two\tcancelled");
      assertThat(browser.evaluate("document.getElementById('job-name').innerText"))
          .isEqualTo("a-of-two");
    } finally {
      takt("cancel", "--name", "b-of-two").ok();
    }
  }

  @Test
  void aJobThatDiscardsItsRejectsGetsNoAdviceToReadThem() throws IOException {
    Path input = Files.createDirectory(folder.resolve("discarded"));
    Files.writeString(
        input.resolve("a.csv"),
        "txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel\n1,2,3,4,5,6,7,0\nx,2,3,4,5,6,7,0\n");
    takt(
            "submit",
            "--name=discarding",
            "fraud",
            "--source=files:" + input,
            "--sink=discard",
            "--wait")
        .ok();
    open(client().status().http() + "/?job=discarding");

    assertThat(browser.awaitText("discards its rejects")).doesNotContain("takt read");
  }

  @Test
  void aRevokedTokenIsCalledOne() throws IOException {
    browser.open(client().status().http().replace("://", "://anyone:takt_revoked@"));

    assertThat(browser.awaitText("That token is revoked"))
        .doesNotContain("not the cluster's secret");
  }

  @Test
  void aRefitShowsTheRejectsOfItsLoad() throws IOException {
    Path input = Files.createDirectory(folder.resolve("history"));
    Files.writeString(
        input.resolve("a.csv"),
        "txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel,label\n1,2,3,4,5,6,7,0,1\ntorn\ncut\n");
    takt(
            "submit",
            "--name",
            "fitted",
            "refit",
            "--source",
            "files:" + input,
            "--option",
            "iterations=700",
            "--wait")
        .ok();

    open(client().status().http() + "/?job=fitted");

    awaitRejects(2);
  }

  @Test
  void thePageAndTheMetricsSayThatTheMetastoreIsAway() throws Exception {
    takt("submit", "--name", "waiting", "fraud", "--source", new SampleTraffic(13, 600).paced())
        .ok();
    String url = client().status().http();
    HttpRequest metrics =
        HttpRequest.newBuilder(URI.create(url + "/metrics"))
            .header("Authorization", "Bearer " + cluster().access().secret().token())
            .build();
    String standby =
        client().catalog().coordinators().stream()
            .map(Coordinators.Entry::http)
            .filter(other -> !other.equals(url))
            .findAny()
            .orElseThrow();
    List<String> majority = List.of("metastore-0", "metastore-1");
    majority.forEach(cluster()::pause);
    try {
      open(url + "/?job=waiting");
      browser.awaitText("jobs wait for the metastore");
      assertThat(pagePolicy(standby)).contains(url);
      assertThat(HttpClient.newHttpClient().send(metrics, BodyHandlers.ofString()).body())
          .contains("takt_job_waiting{name=\"waiting\"} 1");
      HttpRequest rows =
          HttpRequest.newBuilder(metrics, (name, value) -> true)
              .uri(URI.create(url + "/v1/jobs/waiting/outputs/decisions"))
              .build();
      assertThat(HttpClient.newHttpClient().send(rows, BodyHandlers.ofString()).body())
          .contains("the metastore has not answered for 4 s");
    } finally {
      majority.forEach(cluster()::resume);
    }
    browser.awaitText("waiting\trunning");
  }

  /** It names the coordinators that a page from this one may follow. */
  private static String pagePolicy(String url) throws Exception {
    HttpRequest page =
        HttpRequest.newBuilder(URI.create(url + "/"))
            .header("Authorization", "Bearer " + cluster().access().secret().token())
            .build();
    return HttpClient.newHttpClient()
        .send(page, BodyHandlers.discarding())
        .headers()
        .firstValue("Content-Security-Policy")
        .orElseThrow();
  }

  @Test
  void aWrongSecretGetsAMessage() throws IOException {
    browser.open(client().status().http().replace("://", "://anyone:wrong@"));
    browser.awaitText("That is not the cluster's secret");
  }

  @Test
  void sixHundredWorkersAreOneCellEachWithTheTroubledOnesListed() throws Exception {
    List<Roster.Member> members = new ArrayList<>();
    for (int seat = 0; seat < 600; seat++) {
      Roster.Standing standing = seat == 417 ? Roster.Standing.DOWN : Roster.Standing.UP;
      members.add(new Roster.Member("w" + seat, "", "h", 1, 1, standing));
    }
    List<ClusterView.Event> events =
        Collections.nCopies(
            30, new ClusterView.Event(1, ClusterView.Kind.WORKER, "j".repeat(64), HOSTILE));
    long epoch = 1_000; // A leader of an earlier one than the cluster's would redirect.
    ClusterView clusterView =
        new ClusterView(epoch, 1, new Roster(1, 3, members), Map.of(), List.of(), events, 0, 0);
    Admin standIn =
        (Admin)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Admin.class},
                (self, method, arguments) -> CompletableFuture.completedFuture(clusterView));
    try (HttpApi api = HttpApi.bind(cluster().access(), "stand-in", "127.0.0.1", "127.0.0.1", 0)) {
      api.start(standIn);
      open(api.url() + "/");
      assertThat(browser.awaitText("599 of 600 workers up"))
          .contains("w417\tdown", HOSTILE)
          .doesNotContain("w418");
      assertThat(browser.evaluate("document.querySelectorAll('#heat i').length")).isEqualTo("600");
      assertThat(browser.evaluate("document.querySelectorAll('#events td.prose').length"))
          .isEqualTo("30");
      assertThat(
              browser.evaluate(
                  "document.querySelector('#events td.prose').offsetWidth > events.offsetWidth / 2"))
          .isEqualTo("true");
      assertThat(browser.evaluate("document.getElementById('heat').offsetHeight <= innerHeight"))
          .isEqualTo("true");
      assertThat(browser.complaints()).isEmpty();
    }
  }
}
