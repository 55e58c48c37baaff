package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Roster;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.Insight;
import takt.server.http.HttpApi;

/** Needs {@code chromium} on the path. */
@ExtendWith(Shared.class)
@Timeout(180)
class StatusPageTest {
  private static final String HOSTILE = "<img src=x onerror=alert(1)>";

  @TempDir Path folder;

  /** The page's markup after its script has run. */
  private String render(String url, String password) throws Exception {
    Path markup = folder.resolve("page.html");
    Path log = folder.resolve("chromium.log");
    Process browser =
        new ProcessBuilder(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--no-proxy-server",
                "--enable-logging=stderr",
                "--user-data-dir=" + Files.createTempDirectory(folder, "profile"),
                "--virtual-time-budget=800",
                "--dump-dom",
                url.replace("://", "://anyone:" + password + "@"))
            .redirectOutput(markup.toFile())
            .redirectError(log.toFile())
            .start();
    try {
      assertThat(browser.waitFor(120, TimeUnit.SECONDS)).isTrue();
    } finally {
      browser.destroy();
    }
    assertThat(Files.readAllLines(log)).noneMatch(line -> line.contains(":CONSOLE"));
    return Files.readString(markup);
  }

  @Test
  void thePageShowsAJobAndKeepsItsUsersTextAsText() throws Exception {
    Path input = Files.createDirectory(folder.resolve("<b>bold"));
    Files.writeString(
        input.resolve("a.csv"),
        "txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel\n1,2,3,4,5,6,7,0\n"
            + HOSTILE
            + "\n");
    takt(
            "submit",
            "--name",
            "shown",
            "fraud",
            "--source",
            "files:" + input + "?records=1",
            "--wait")
        .ok();

    String page =
        render(client().status().http() + "/?job=shown", cluster().access().secret().token());
    assertThat(page)
        .contains(
            "2 of 2 workers up",
            "→ shuffle →",
            "From close to commit, batches 0 to 1",
            "shown</h2>")
        .contains(">&lt;img src=x onerror=alert(1)&gt;</td>", "&lt;b&gt;bold")
        .doesNotContain("Not up to date");
  }

  @Test
  void sixHundredWorkersAreOneCellEachWithTheTroubledOnesListed() throws Exception {
    List<Roster.Member> members = new ArrayList<>();
    for (int seat = 0; seat < 600; seat++) {
      Roster.Standing standing = seat == 417 ? Roster.Standing.DOWN : Roster.Standing.UP;
      members.add(new Roster.Member("w" + seat, "", "h", 1, 1, standing));
    }
    List<Insight.Event> events = List.of(new Insight.Event(1, Insight.Kind.WORKER, "", HOSTILE));
    Insight insight =
        new Insight(1, 1, new Roster(1, 3, members), Map.of(), List.of(), events, 0, 0);
    Admin standIn =
        (Admin)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Admin.class},
                (self, method, arguments) -> CompletableFuture.completedFuture(insight));
    try (HttpApi api = HttpApi.bind(cluster().access(), "stand-in", "127.0.0.1", "127.0.0.1", 0)) {
      api.start(standIn);
      String page = render(api.url() + "/", cluster().access().secret().token());
      assertThat(Pattern.compile("title=\"w[0-9]+ on h").matcher(page).results()).hasSize(600);
      assertThat(page)
          .contains(
              "599 of 600 workers up", ">w417</td>", ">&lt;img src=x onerror=alert(1)&gt;</td>")
          .doesNotContain(">w418</td>");
    }
  }
}
