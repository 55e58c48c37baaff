package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.testsupport.KnownBug;

/** A job from an export gives what the exported job gives, whatever commands that one has had. */
@ExtendWith(Shared.class)
@Timeout(300)
class RestoredJobsTest {
  private static final String SOURCE = "--source=" + new SampleTraffic(31, 600).paced();
  private static final String RECORDS =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
      public record Out(long n, long factor, String model, String tag, long card) {}
      """;

  /** The option "parts" says whether it has the state and the parameters. */
  private static final String BODY =
      """
      String tag = options.text("tag", "");
      if (options.text("parts", "").equals("none")) {
        pipeline.source(Txn.class).map(Out.class, txn -> new Out(0, 0, "", tag, 0)).output("out");
        return;
      }
      Parameter<Long> factor = pipeline.parameter("factor", Long.class, 1L);
      Parameter<String> model = pipeline.fileParameter("model", () -> "", String::new);
      pipeline.source(Txn.class)
          .keyBy(Txn::card)
          .map(StateSpec.of("seen", Long.class), Out.class, (txn, state, context) -> {
            state.set(state.orElse(0L) + 1);
            return new Out(state.get(), context.get(factor), context.get(model), tag, txn.card());
          })
          .output("out");
      """;

  @TempDir Path folder;
  private String jar;
  private String job;
  private int restoredJobs;

  @Test
  void filesAndCodeThatCameAfterTheCheckpointApplyFromTheirOwnBatches() throws IOException {
    submit("dated");
    setFile("first");
    setFile("second");
    setFile("first");
    goOnFromExport();
    upgrade("all", "later");
    goOnFromExport();

    client()
        .upgrade(
            job,
            "parts.jar",
            Files.readAllBytes(Path.of(jar)),
            Map.of("parts", "all", "tag", "stopped"));
    on("stop").ok();
    goOnFromExport();

    upgrade("all", "last");
    on("cancel").ok();
    on("export", "--to=" + folder.resolve("refused")).failsWith("upgraded since", "takt resume");
  }

  @Test
  void twoFilesOfOneSizeAndChecksumStayApart() throws IOException {
    submit("alike");
    setFile("plumless");
    setFile("buckeroo");
    goOnFromExport();
    on("cancel").ok();
  }

  @Test
  void whatAStoppedJobHasDroppedStaysGoneForItsRestoredJobAndItsReplay() throws IOException {
    submit("gone");
    on("set", "factor", "7").ok();
    Shared.awaitBatches(job, 1);
    on("stop").ok();
    long last = client().job(job).committedBatch();
    String card = on("read", "--output=out").rows().get(0).split(",", -1)[4];
    assertThat(on("state", "seen", card).ok()).containsPattern("value\" ?: ?[1-9]");
    upgrade("none", "without");
    on("rollback").ok();
    assertThat(on("state", "seen", card).ok()).doesNotContainPattern("value\" ?: ?[1-9]");
    String exported = job;
    goOnFromExport();

    String from = "--from-batch=" + (last + 1);
    Map<String, Long> counts = new HashMap<>();
    assertThat(takt("read", "--name=" + exported, "--output=out", from).rows())
        .isNotEmpty()
        .map(row -> row.split(",", -1))
        .allMatch(row -> row[1].equals("1"))
        .allMatch(row -> Long.parseLong(row[0]) == counts.merge(row[4], 1L, Long::sum));
    takt("replay", "--name=" + exported, "--from-batch=0", "--to-batch=" + (last + 3)).ok();
  }

  @Test
  void aRollbackLosesOnlyWhatItIsToldToDrop() throws IOException {
    submit("guarded");
    upgrade("none", "without");
    upgrade("all", "with");
    on("set", "factor", "7").ok();

    on("rollback").failsWith("--drop seen");
    on("rollback", "--drop=seen").failsWith("--drop");
    assertThat(options()).contains("--option=tag=with");
    on("rollback", "--drop=*").ok();

    assertThat(options()).containsExactlyInAnyOrder("--option=parts=none", "--option=tag=without");
    on("cancel").ok();
  }

  @Test
  void aCancelledJobGoesBackToAnUpgradeThatNeverRan() throws IOException {
    submit("twice");
    Shared.awaitBatches(job, 1);
    on("cancel").ok();
    upgrade("all", "first");
    upgrade("all", "second");

    on("rollback").ok();

    assertThat(options()).contains("--option=tag=first");
    on("resume").ok();
    Shared.awaitBatches(job, 2);
    on("cancel").ok();
  }

  @Test
  @KnownBug(id = "N246", failsWith = "[the options after the rollback]")
  void alsoOnceItHasGoneOnWithTheNext() throws IOException {
    submit("thrice");
    on("cancel").ok();
    upgrade("all", "second");
    upgrade("all", "third");
    on("resume").ok();
    Shared.await("the upgrade", () -> client().catalog().jobOrThrow(job).upgrade() == null);
    // Only an upgrade that has had to wait is replaced.
    assumeThat(client().catalog().jobOrThrow(job).earlierCode()).hasSize(1);

    on("rollback").ok();
    assertThat(options()).as("the options after the rollback").contains("--option=tag=second");
  }

  @Test
  void randomCommandsLeadToTheSameRestoredJobs() throws IOException {
    SplittableRandom random = new SplittableRandom(Long.getLong("restores.seed", 3));
    submit("random" + random.nextInt(1000));
    for (int step = 1; step <= Integer.getInteger("restores.steps", 12); step++) {
      boolean hasParts = options().contains("--option=parts=all");
      switch (random.nextInt(7)) {
        case 0 -> upgrade("all", "v" + step);
        case 1 -> upgrade(hasParts ? "none" : "all", "v" + step);
        case 2 ->
            assertThat(on("rollback", "--drop=*").exit() == 0)
                .isEqualTo(client().job(job).revision() > 0);
        case 3 -> assertThat(on("set", "factor", "" + step).exit() == 0).isEqualTo(hasParts);
        case 4 -> assertThat(trySetFile("m" + step).exit() == 0).isEqualTo(hasParts);
        case 5 -> on("stop").ok();
        default -> on("resume").ok();
      }
      if (step % 4 == 0) {
        goOnFromExport();
      }
    }
  }

  /** Leaves the job running, with a checkpoint and no further one to come. */
  private void submit(String name) throws IOException {
    job = name;
    jar = Jars.build(folder, "parts", RECORDS, BODY).toString();
    on("submit", jar, SOURCE, "--checkpoint=1h", "--option=parts=all", "--option=tag=first").ok();
    Shared.awaitBatches(job, 3);
    on("stop").ok();
    on("resume").ok();
    Shared.awaitBatches(job, 3);
  }

  private void upgrade(String parts, String tag) {
    on("upgrade", jar, "--option=parts=" + parts, "--option=tag=" + tag, "--drop=*").ok();
  }

  private void setFile(String model) throws IOException {
    trySetFile(model).ok();
    Shared.awaitBatches(job, 1);
  }

  private Shared.Result trySetFile(String model) throws IOException {
    return on("set", "model", "--file=" + Files.writeString(folder.resolve("model"), model));
  }

  /** Compares the job with one from its export, which then takes its place. */
  private void goOnFromExport() {
    String restoredJob = job + "-" + ++restoredJobs;
    Path export = folder.resolve(restoredJob);
    String from = "--from-batch=" + on("export", "--to=" + export).ok().strip();
    List<String> arguments = new ArrayList<>(options());
    arguments.addAll(
        List.of("--name=" + restoredJob, "--from=" + export, SOURCE, "--checkpoint=1h"));
    takt("submit", arguments.toArray(String[]::new)).ok();
    on("resume").ok();
    Shared.awaitBatches(job, 3);
    on("cancel").ok();
    long last = client().job(job).committedBatch();
    List<String> expected = SampleTraffic.withoutTimes(on("read", "--batches", from).rows());
    job = restoredJob;
    Shared.await("the restored job", () -> client().job(restoredJob).committedBatch() >= last);
    assertThat(SampleTraffic.withoutTimes(on("read", "--batches", from).rows()))
        .startsWith(expected.toArray(String[]::new));
  }

  private List<String> options() {
    return client().catalog().jobOrThrow(job).latestCode().options().entrySet().stream()
        .map(option -> "--option=" + option.getKey() + "=" + option.getValue())
        .toList();
  }

  private Shared.Result on(String command, String... arguments) {
    return takt(
        command,
        Stream.concat(Stream.of("--name=" + job), Stream.of(arguments)).toArray(String[]::new));
  }
}
