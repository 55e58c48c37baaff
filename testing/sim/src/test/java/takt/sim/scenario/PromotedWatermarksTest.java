package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.base.Fence;
import takt.base.Metastore;
import takt.engine.job.Settings;
import takt.engine.log.LogSegment;
import takt.engine.meta.MetastorePaths;
import takt.runtime.Programs;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/**
 * A promoted job must go on as its shadow would have. A second shadow with the same code shows
 * that, for timers and watermarks that no plain loop here has.
 */
class PromotedWatermarksTest {
  private static final int NO_WATERMARK = 0;

  public record Raw(long bits) {}

  public record Item(long key, long timeMs) {}

  public record Seen(long key, long hash, long watermarkMs) {}

  private static final Job JOB =
      (pipeline, options) -> define(pipeline, options.integer("lag", 0, 0, 10_000));

  private record Lagging(int lagMs) implements Workload {
    @Override
    public Job job() {
      return JOB;
    }

    @Override
    public Map<String, String> options() {
      return Map.of("lag", "" + lagMs);
    }

    @Override
    public Record decode(long bits) {
      return new Raw(bits);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      throw new UnsupportedOperationException("the witness stands for it");
    }
  }

  private final Trial trial = Runs.cluster(1, 3);
  private final SimCluster cluster = trial.cluster();
  private final SimLog log =
      new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 1000, 3), 100, 7);
  private final Map<String, NavigableMap<Long, Long>> digests = new HashMap<>();

  private static void define(Pipeline pipeline, int lagMs) {
    takt.api.Stream<Item> items =
        pipeline
            .source(Raw.class)
            .map(
                Item.class,
                (raw, context) -> new Item(Math.floorMod(raw.bits(), 20), context.clockMs()));
    StateSpec<Long> hashes = StateSpec.of("hashes", Long.class);
    if (lagMs == NO_WATERMARK) {
      items
          .keyBy(Item::key)
          .map(hashes, Seen.class, (item, hash, context) -> new Seen(item.key(), 0, 0))
          .output("seen");
      return;
    }
    items
        .watermarks(Item::timeMs, Duration.ofMillis(lagMs))
        .keyBy(Item::key)
        .process(
            hashes,
            Seen.class,
            (item, hash, key) -> {
              key.set(takt.api.Timer.atEventTime(item.timeMs() + 200));
              see(hash, key, item.timeMs());
            },
            (timer, hash, key) -> see(hash, key, timer.timeMs()))
        .output("seen");
  }

  private static void see(takt.api.State<Long> hash, KeyContext<Long, Seen> key, long timeMs) {
    hash.set(31 * hash.orElse(0L) + timeMs);
    key.emit(new Seen(key.key(), hash.get(), key.watermarkMs()));
  }

  @ParameterizedTest
  @ValueSource(ints = {NO_WATERMARK, 500})
  void theLiveJobGoesOnWithTheShadowsWatermarkAndTimers(int liveLagMs) {
    start(liveLagMs, 500);

    requirePromotedLikeTheWitness();
  }

  /** Its carries then say that the watermark is a later one, and the shadow's do not. */
  @Test
  void alsoIfAnUpgradeHasGivenTheLiveJobItsWatermark() {
    start(NO_WATERMARK, 500);
    assertThat(
            Runs.refusalOf(
                trial,
                admin -> admin.upgrade("pay", "pay", new byte[0], new Lagging(500).options())))
        .isNull();
    until("pay", cluster.head("pay").committed() + 50);

    requirePromotedLikeTheWitness();
  }

  @Test
  void suchAJobTakesAnOrdinaryUpgradeToo() {
    start(NO_WATERMARK, 500);
    for (int lagMs : new int[] {500, 600}) {
      assertThat(
              Runs.refusalOf(
                  trial,
                  admin -> admin.upgrade("pay", "pay", new byte[0], new Lagging(lagMs).options())))
          .isNull();
      until("pay", cluster.head("pay").committed() + 20);
    }
  }

  private void requirePromotedLikeTheWitness() {
    assertThat(promote()).isNull();

    long first = cluster.job("pay").spec().promotions().get(0).afterBatch() + 1;
    until("witness", first + 40);
    assertThat(digests.get("pay").subMap(first, first + 40))
        .hasSize(40)
        .isEqualTo(digests.get("witness").subMap(first, first + 40));
  }

  @Test
  void anotherWatermarkIsRefusedWithoutAPause() {
    start(500, 900);
    Fence attempt = cluster.job("pay").fence();

    assertThat(promote()).hasMessageContaining("would fire twice or never");

    assertThat(cluster.job("pay").fence()).isEqualTo(attempt);
  }

  private Throwable promote() {
    return Runs.refusalOf(trial, admin -> admin.promote("pay2", Map.of()).thenRun(() -> {}));
  }

  private void start(int liveLagMs, int shadowsLagMs) {
    cluster
        .loader()
        .wrapPrograms(
            (spec, usual) ->
                Programs.compile(
                    JOB,
                    spec.code().options(),
                    spec.code().semantics(),
                    spec.code().dropCounts(),
                    spec.code().shape(),
                    Simulation::strandNanos));
    submit("pay", liveLagMs, "");
    until("pay", 20);
    submit("pay2", shadowsLagMs, "pay");
    submit("witness", shadowsLagMs, "pay");
    until("pay2", 40);
  }

  private void submit(String name, int lagMs, String live) {
    SimJob job =
        new SimJob(
            name,
            new Lagging(lagMs),
            log,
            Runs.settings(Settings.AUTOMATIC, 1000, Settings.Shuffling.AUTOMATIC),
            0);
    cluster.loader().add(job);
    assertThat(Runs.refusalOf(trial, admin -> admin.submit(job.submission().shadowing(live))))
        .isNull();
    String tail = MetastorePaths.head(cluster.job(name).id()) + "/";
    NavigableMap<Long, Long> own = new TreeMap<>();
    digests.put(name, own);
    trial
        .sim()
        .metastore()
        .observe(
            (writer, changes) -> {
              for (Metastore.Change change : changes) {
                if (change instanceof Metastore.Create entry && entry.path().startsWith(tail)) {
                  LogSegment.FORMAT
                      .decode(entry.data())
                      .manifests()
                      .forEach(one -> own.put(one.batch(), one.digest()));
                }
              }
            });
  }

  private void until(String job, long batch) {
    trial.await(
        () -> cluster.head(job).committed() >= batch,
        Trial.PATIENCE_MS,
        () -> job + " stands still: " + cluster.job(job).failure());
  }
}
