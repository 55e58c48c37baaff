package takt.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Semantics;
import takt.reference.BatchResult;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.RefitLoop;
import takt.reference.Weights;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;

class JobsTest {
  private static final String UNEVEN =
      """
      {"seed": 7, "partitions": 5, "cards": 3000, "merchants": 60, "partition_skew": 4,
       "invalid_share": 0.01, "fraud_share": 0.05,
       "phases": [{"seconds": 12, "rate": 1500}, {"seconds": 11, "rate": 0},
                  {"seconds": 3, "rate": 4000, "hot_card_share": 0.1, "hot_merchant_share": 0.3}]}
      """;

  @TempDir Path folder;

  private static LocalRun restart(
      SampleTransactions traffic, Program program, LocalRun old, int lanes) {
    LocalRun run = traffic.start(program, lanes);
    run.restore(old.checkpoint());
    old.close();
    return run;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void fraudEqualsThePlainLoopAcrossRestartsAndNewWeights(int lanes) throws IOException {
    SampleTransactions traffic = new SampleTransactions(folder, 500, UNEVEN);
    long[] weights = {1, 90000, 4000, 5, -6, 7, 8, 900, 1000};
    Program program = Programs.compile(new FraudJob(), Map.of());
    FraudLoop loop = new FraudLoop(500, Weights.DEFAULT.changedFrom(20, weights));
    LocalRun run = traffic.start(program, lanes);
    for (long batch = 0; batch < traffic.batches(); batch++) {
      if (batch == 20) {
        run.setParameter(FraudJob.WEIGHTS, Arrays.toString(weights));
      }
      List<String> decisions = new ArrayList<>();
      BatchResult expected = loop.runBatch(traffic, batch, row -> show(row, decisions));
      LocalRun.Batch actual = traffic.runNext(run);
      assertThat(new BatchResult(batch, actual.records(), actual.outputDigest()))
          .isEqualTo(expected);
      assertThat(actual.read(program.outputs().get(0)).stream().map(List::toString).sorted())
          .containsExactlyElementsOf(decisions.stream().sorted().toList());
      if (batch % 9 == 8) {
        run = restart(traffic, program, run, lanes + (int) batch % 2);
      }
    }
  }

  /** The sum is what 0dc1a56 gave, in which the merchant's history was a map. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void fraudHasTheFirstReleasesDigestsThoughMerchantsAreSplit(int lanes) throws IOException {
    SampleTransactions traffic =
        new SampleTransactions(
            folder, 500, UNEVEN.replace("\"partitions\": 5", "\"partitions\": 90"));
    Program program = Programs.compile(new FraudJob(), Map.of(), Semantics.V1, () -> 0);
    LocalRun run = traffic.start(program, lanes);
    run.splitEagerly();
    long sum = 0;
    while (run.nextBatch() < traffic.batches()) {
      for (long digest : traffic.runNext(run).workDigests()) {
        sum = 31 * sum + digest;
      }
    }
    assertThat(sum).isEqualTo(7668373392199634649L);
  }

  private static void show(FraudRow row, List<String> into) {
    if (row instanceof FraudRow.Decision d) {
      into.add(
          List.of(d.batch(), d.partition(), d.offset(), d.txnId(), d.score(), d.decision())
              .toString());
    }
  }

  @Test
  void cardsAreForgottenAfterThirtyDays() throws IOException {
    String profile =
        """
        {"seed": 3, "partitions": 2, "cards": 9000, "merchants": 9000, "card_zipf": 0,
         "phases": [{"seconds": 1, "rate": 3000}, {"seconds": 2505600, "rate": 0},
                    {"seconds": 1, "rate": 3000}, {"seconds": 86400, "rate": 0},
                    {"seconds": 1, "rate": 3000}]}
        """;
    SampleTransactions traffic = new SampleTransactions(folder, 86_400_000, profile);
    LocalRun run = traffic.start(Programs.compile(new FraudJob(), Map.of()), 2);
    for (BatchResult expected : FraudLoop.run(traffic, Weights.DEFAULT, row -> {})) {
      assertThat(traffic.runNext(run).outputDigest()).isEqualTo(expected.digest());
    }
  }

  @Test
  void aDecisionTakesUnderTwelveBytesAndACardUnder128() throws IOException {
    String profile =
        """
        {"seed": 1, "cards": 2000000000, "merchants": 100, "card_zipf": 0,
         "phases": [{"seconds": 1, "rate": 200000}]}
        """;
    SampleTransactions traffic = new SampleTransactions(folder, 1000, profile);
    LocalRun run = traffic.start(Programs.compile(new FraudJob(), Map.of()), 16);
    assertThat(traffic.runNext(run).rows().length).isLessThan(12 * 200_000);
    assertThat(run.stateBytes()).isLessThan(128 * 200_000);
  }

  @Test
  void weightsMustBeNineWholeNumbers() {
    Program program = Programs.compile(new FraudJob(), Map.of());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> program.checkParameter("weights", "[1, 2]"))
        .withMessageContaining("2 weights; give 9");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> program.checkParameter("weights", "[1,2,3,4,5,6,7,8,9.5]"))
        .withMessageContaining(
            "weights[8] must be a whole number of 64 bits, without a point or quotes, not 9.5");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void refitEqualsThePlainLoopToTheLastBitAcrossRestarts(int lanes) throws IOException {
    SampleTransactions traffic = new SampleTransactions(folder, 2000, UNEVEN);
    Program program = Programs.compile(new RefitJob(), Map.of("iterations", "40", "slices", "9"));
    LocalRun run = traffic.start(program, lanes);
    long rejectsDigest = 0;
    while (program.readsSource(run.carry())) {
      rejectsDigest += traffic.runNext(run).outputDigest();
      run = run.nextBatch() == 4 ? restart(traffic, program, run, lanes + 1) : run;
    }
    for (RefitLoop.Model expected : RefitLoop.run(traffic, 9, 40)) {
      LocalRun.Batch actual = traffic.runNext(run);
      List<Object> row = new ArrayList<>(List.of(expected.iteration(), expected.n()));
      Arrays.stream(expected.theta()).forEach(row::add);
      assertThat(actual.read(program.outputs().get(0))).containsExactly(row);
      assertThat(actual.records()).isEqualTo(expected.n());
      assertThat(actual.outputDigest() + rejectsDigest).isEqualTo(expected.digest());
      assertThat(actual.last()).isEqualTo(expected.iteration() == 39);
      assertThat(RefitJob.weights(expected.theta())).isEqualTo(expected.weights());
      rejectsDigest = 0;
      run = expected.iteration() % 15 == 3 ? restart(traffic, program, run, lanes) : run;
    }
  }

  @Test
  void refitCheckpointsNoStateOfItsLoadOnceAnIterationIsCommitted() throws IOException {
    SampleTransactions traffic = new SampleTransactions(folder, 2000, UNEVEN);
    Program program = Programs.compile(new RefitJob(), Map.of());
    try (LocalRun run = traffic.start(program, 2)) {
      while (program.readsSource(run.carry())) {
        traffic.runNext(run);
      }
      traffic.runNext(run);
      assertThat(text(run.fullCheckpoint())).contains(FraudJob.CARDS.name(), "samples");
      traffic.runNext(run);
      assertThat(text(run.fullCheckpoint()))
          .doesNotContain(FraudJob.CARDS.name())
          .contains("samples", "card_bias");
    }
  }

  /** Each chunk names its store. */
  private static String text(LocalRun.Checkpoint checkpoint) {
    return checkpoint.chunks().stream()
        .map(chunk -> new String(chunk.bytes(), StandardCharsets.ISO_8859_1))
        .collect(Collectors.joining());
  }

  private List<LocalRun.Batch> iterate(Program program, int lanes) throws IOException {
    SampleTransactions traffic = new SampleTransactions(folder, 30_000, UNEVEN);
    List<LocalRun.Batch> batches = new ArrayList<>();
    try (LocalRun run = traffic.start(program, lanes)) {
      do {
        batches.add(traffic.runNext(run));
      } while (!batches.get(batches.size() - 1).last());
    }
    return batches.subList(1, batches.size());
  }

  @Test
  void kMeansSettlesOnTheSameCentresOnAnyNumberOfLanes() throws IOException {
    Program program =
        Programs.compile(new KMeansJob(), Map.of("clusters", "3", "iterations", "500"));
    List<LocalRun.Batch> one = iterate(program, 1);
    List<LocalRun.Batch> many = iterate(program, 6);
    assertThat(one).hasSizeBetween(3, 499);
    assertThat(many.stream().map(batch -> List.of(batch.outputDigest(), batch.workDigests())))
        .isEqualTo(one.stream().map(b -> List.of(b.outputDigest(), b.workDigests())).toList());
    assertThat(one.get(one.size() - 1).read(program.outputs().get(0)).get(0).get(1)).isEqualTo(0.0);
  }

  @Test
  void theEmptyJobRunsItsIterationsThroughTwoShuffles() throws IOException {
    Program program = Programs.compile(new EmptyIterationJob(), Map.of("iterations", "5"));
    List<LocalRun.Batch> batches = iterate(program, 2);
    assertThat(batches).hasSize(5);
    assertThat(batches).allMatch(batch -> batch.records() == 0 && batch.workDigests().size() == 3);
  }
}
