package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.client.JobStatus;
import takt.engine.job.JobState;

/** Users' code that throws, hangs or does not repeat itself. A file tells it what to do. */
@ExtendWith(Shared.class)
@Timeout(180)
class UserCodeTest {
  private static final String RECORDS =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
      static long score(String file, long seen, long divisor) {
        try {
          String word = java.nio.file.Files.readString(java.nio.file.Path.of(file));
          if (word.equals("hang")) Thread.sleep(Long.MAX_VALUE);
          return seen / divisor + word.length();
        } catch (java.io.IOException | InterruptedException e) {
          throw new IllegalStateException(e);
        }
      }
      """;

  private static final String BODY =
      """
      String file = options.text("model", "");
      String early = options.text("early", "");
      Parameter<Long> divisor = pipeline.parameter("divisor", Long.class, 1L);
      pipeline.source(Txn.class)
          .filter(txn -> early.isEmpty() || score(early, 0, 1) >= 0)
          .keyBy(Txn::card)
          .map(StateSpec.of("seen", Long.class), Long.class, (txn, state, context) -> {
            state.set(state.get() == null ? 1 : state.get() + 1);
            return score(file, state.get(), context.get(divisor));
          })
          .output("scores");
      """;

  @TempDir Path folder;

  private String submit(String name, Path model) throws IOException {
    String jar = Jars.build(folder, name, RECORDS, BODY).toString();
    Files.writeString(model, "");
    takt(
            "submit",
            "--name",
            name,
            jar,
            "--option",
            "model=" + model,
            "--source",
            new SampleTraffic(5, 600).paced())
        .ok();
    Shared.awaitBatches(name, 2);
    return jar;
  }

  private static void awaitReason(String name, String text) {
    Shared.await(text, () -> takt("status", "--json").ok().contains(text));
    assertThat(client().job(name).state()).isEqualTo(JobState.RUNNING);
  }

  private static void awaitFailure(String name, String... parts) {
    Shared.await("a failure", () -> client().job(name).state() == JobState.FAILED);
    assertThat(client().job(name).failure()).contains(parts);
  }

  private static void assertAllScored(String name) {
    Shared.awaitBatches(name, 2);
    takt("cancel", "--name", name).ok();
    JobStatus job = client().job(name);
    assertThat(job.rejects()).isEqualTo(0);
    assertThat(takt("read", "--name", name, "--output", "scores").rows())
        .hasSize((int) job.records());
  }

  @Test
  void noRecordIsLostToAnOutageABadUpgradeOrABadParameter() throws IOException {
    Path model = folder.resolve("model");
    String jar = submit("outage", model);
    Path typo = folder.resolve("typo");
    takt("upgrade", "--name=outage", jar, "--option=model=" + model, "--option=early=" + typo)
        .failsWith("keeps its old code", "NoSuchFileException");
    takt("upgrade", "--name=outage", jar, "--option=model=" + typo)
        .failsWith("keeps its old code", "Stage 1", "NoSuchFileException");
    takt("upgrade", "--name=outage", jar, "--option=model=" + typo, "--no-try").ok();
    awaitReason("outage", "NoSuchFileException");
    takt("rollback", "--name=outage").ok();
    Shared.awaitBatches("outage", 2);

    Files.delete(model);
    awaitReason("outage", "NoSuchFileException");
    Files.createFile(model);
    Shared.awaitBatches("outage", 2);

    takt("set", "--name", "outage", "divisor", "0").failsWith("not set", "ArithmeticException");
    takt("set", "--name", "outage", "divisor", "0", "--no-try").ok();
    awaitFailure("outage", "ArithmeticException", "UserJob.score");
    takt("set", "--name", "outage", "divisor", "1").ok();
    takt("resume", "--name", "outage").ok();
    assertAllScored("outage");
  }

  @Test
  void aFailedJobReplaysWithItsOldCodeAndMayAcceptAReplayThatDiffers() throws IOException {
    Path model = folder.resolve("model");
    Path other = Files.writeString(folder.resolve("other"), "other");
    String jar = submit("differs", model);
    takt("cancel", "--name", "differs").ok();
    takt("upgrade", "--name", "differs", jar, "--option", "model=" + other).ok();
    takt("resume", "--name", "differs").ok();
    Shared.awaitBatches("differs", 2);

    takt("cancel", "--name", "differs").ok();
    List<String> before = takt("read", "--name", "differs", "--batches").rows();
    Files.writeString(other, "changed");
    takt("resume", "--name", "differs").ok();
    awaitFailure("differs", "not deterministic", "--accept-replay");
    takt("resume", "--name", "differs", "--accept-replay").ok();
    assertAllScored("differs");
    assertThat(takt("read", "--name", "differs", "--batches").rows())
        .startsWith(before.toArray(String[]::new));
  }

  @Test
  void aResumeSucceedsOnlyOnceItsPendingUpgradeIsDone() throws IOException {
    Path model = Files.writeString(folder.resolve("model"), "");
    String jar = Jars.build(folder, "pending", RECORDS, BODY).toString();
    String option = "--option=model=" + model;
    String source = "--source=" + new SampleTraffic(5, 600).paced();
    takt("submit", "--name=pending", jar, option, source, "--checkpoint=1h").ok();
    Shared.awaitBatches("pending", 2);
    takt("cancel", "--name=pending").ok();
    takt("upgrade", "--name=pending", jar, option).ok();
    Files.writeString(model, "changed");

    takt("resume", "--name=pending").failsWith("not deterministic");

    takt("resume", "--name=pending", "--accept-replay").ok();
    assertThat(client().job("pending").state()).isEqualTo(JobState.RUNNING);
    takt("cancel", "--name=pending").ok();
  }

  @Test
  void onlyAnOperatorGoesOnFromAReplayThatDiffersAndNoCommittedRowChanges() throws IOException {
    Path model = Files.writeString(folder.resolve("model"), "");
    String total =
        """
        String file = options.text("model", "");
        pipeline.source(Txn.class)
            .keyBy(txn -> 0L)
            .map(StateSpec.of("total", Long.class), Long.class, (txn, state, context) -> {
              state.set(state.orElse(0L) + score(file, 1, 1));
              return state.get();
            })
            .output("totals");
        """;
    String jar = Jars.build(folder, "total", RECORDS, total).toString();
    String source = "--source=" + new SampleTraffic(5, 600).paced();
    takt("submit", "--name=total", jar, "--option=model=" + model, source, "--checkpoint=1h").ok();
    Shared.awaitBatches("total", 2);
    takt("cancel", "--name=total").ok();
    List<Long> committed = totals();
    Files.writeString(model, "x");
    takt("resume", "--name=total").ok();
    awaitFailure("total", "not deterministic", "--accept-replay");
    assertThat(totals()).isEqualTo(committed);

    takt("resume", "--name=total", "--accept-replay").ok();
    Shared.awaitBatches("total", 2);
    takt("cancel", "--name=total").ok();

    // Each record now adds 2, also those that are replayed.
    List<Long> all = totals();
    assertThat(all.subList(0, committed.size())).isEqualTo(committed);
    assertThat(all.subList(committed.size(), all.size()))
        .isNotEmpty()
        .isEqualTo(
            LongStream.rangeClosed(committed.size() + 1, all.size()).mapToObj(n -> 2 * n).toList());
  }

  private static List<Long> totals() {
    return takt("read", "--name=total", "--output=totals").rows().stream()
        .map(Long::parseLong)
        .sorted()
        .toList();
  }

  @Test
  void aFunctionThatDoesNotReturnIsNamedAndTheJobStops() throws IOException {
    Path model = folder.resolve("model");
    submit("hangs", model);
    Files.move(
        Files.writeString(folder.resolve("next"), "hang"), model, StandardCopyOption.ATOMIC_MOVE);
    awaitReason("hangs", "in UserJob.score(UserJob.java:");
    assertThat(takt("status", "--json").ok())
        .containsPattern("stage 1 .*partition \\d+, offset \\d+");

    takt("stop", "--name", "hangs").ok();
    Files.writeString(model, "");
    takt("resume", "--name", "hangs").ok();
    assertAllScored("hangs");
  }
}
