package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.JobState;
import takt.engine.log.Head;

/** An accepted replay of iterations, after an upgrade. */
@ExtendWith(Shared.class)
@Timeout(180)
class IterationReplayTest {
  private static final String RECORDS =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
      """;

  /** Each model is how many iterations a keyed step has seen. */
  private static final String BODY =
      """
      Iteration<Long, Long> loop = pipeline.source(Txn.class).map(Long.class, Txn::txnId).iterate("ids", 1, Long.class, 0L);
      Stream<Long> ids = loop.records();
      for (int more = options.integer("blocks", 1, 0, 2); more > 0; more--) ids = ids.mapBlocks(16, Long.class, (block, context) -> block);
      java.io.File broken = new java.io.File(options.text("broken", ""));
      Reduced<Long> most = ids.filter(id -> { if (broken.isFile()) throw new IllegalArgumentException("broken"); return true; }).keyBy(id -> id)
          .map(StateSpec.of("seen", Long.class), Long.class, (id, seen, context) -> { seen.set(seen.orElse(0L) + 1); return seen.get(); })
          .reduce(0L, Math::max);
      loop.repeat(1_000_000, most, (model, result, iteration) -> { java.util.concurrent.locks.LockSupport.parkNanos(20_000_000); return result; })
          .output("model", Long.class, model -> model);
      """;

  @TempDir Path folder;

  @Test
  void codeThatThrowsInTheReplayFailsTheJobUntilMendedCodeCanTakeIt() throws IOException {
    String job = "throws-in-replay";
    String jar = Jars.build(folder, job, RECORDS, BODY).toString();
    String source = "--source=" + new SampleTraffic(300, 1).unpaced();
    Path broken = folder.resolve("broken");
    takt("submit", "--name=" + job, jar, source, "--checkpoint=1h", "--option=broken=" + broken)
        .ok();
    Shared.awaitBatches(job, 5);
    takt("cancel", "--name=" + job).ok();
    while (!hasBatchesToReplay(job)) {
      takt("resume", "--name=" + job).ok();
      Shared.awaitBatches(job, (int) client().job(job).committedBatch() + 5);
      takt("cancel", "--name=" + job).ok();
    }
    Files.createFile(broken);
    takt("upgrade", "--name=" + job, jar, "--option=blocks=2", "--option=broken=").ok();
    long before = client().job(job).committedBatch();

    acceptReplay(job, before);
    assertThat(client().job(job).failure()).contains("accepted replay", "broken");

    takt("upgrade", "--name=" + job, jar, "--option=blocks=1", "--option=broken=").ok();
    acceptReplay(job, before);
    assertStateIsWhole(job);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void stateIsKeptThoughTheNewIterationHasAnotherNumberOfStages(int blocks) throws IOException {
    String job = "restaged-" + blocks;
    String jar = Jars.build(folder, job, RECORDS, BODY).toString();
    String source = "--source=" + new SampleTraffic(3, 1).unpaced();
    takt("submit", "--name=" + job, jar, source, "--checkpoint=1h").ok();
    Shared.awaitBatches(job, 5);
    takt("cancel", "--name=" + job).ok();
    takt("upgrade", "--name=" + job, jar, "--option=blocks=" + blocks).ok();
    long before = client().job(job).committedBatch();

    acceptReplay(job, before);
    assertStateIsWhole(job);
  }

  private static boolean hasBatchesToReplay(String job) {
    Head head = client().catalog().head(client().catalog().latestJob(job).orElseThrow());
    return head.checkpoint().batch() < head.committed();
  }

  private static void acceptReplay(String job, long before) {
    takt("resume", "--name=" + job, "--accept-replay");
    Shared.await(
        "more iterations",
        () ->
            client().job(job).state() == JobState.FAILED
                || client().job(job).committedBatch() > before + 3);
  }

  private static void assertStateIsWhole(String job) {
    assertThat(client().job(job).failure()).isEmpty();
    takt("cancel", "--name=" + job).ok();

    List<Long> models =
        takt("read", "--name=" + job, "--output=model").rows().stream().map(Long::valueOf).toList();
    assertThat(models).doesNotHaveDuplicates().isSorted().endsWith((long) models.size());
  }
}
