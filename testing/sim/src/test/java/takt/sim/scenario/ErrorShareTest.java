package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;

/** Exceptions that a job does not mean to throw, while its workers fail. */
class ErrorShareTest {
  private static final Traffic TRAFFIC = Traffic.steady(8, 300, 5);

  /**
   * Its filter passes one record in {@code reaching}, and one in {@code struck} of those throws.
   */
  private record Faulty(int reaching, int struck, boolean shuffled) implements Mute {
    @Override
    public Job job() {
      return (pipeline, options) -> {
        Stream<Key> all = pipeline.source(Key.class);
        Stream<Key> some = reaching == 1 ? all : all.filter(key -> isOneIn(reaching, key.value()));
        Stream<Key> none =
            shuffled
                ? some.keyBy(Key::value)
                    .flatMap(StateSpec.of("none", Long.class), Key.class, (key, s, o) -> test(key))
                : some.flatMap(Key.class, (key, out) -> test(key));
        none.output("nothing");
      };
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      return this::rejects;
    }

    private List<Row> rejects(long batch, List<Input> records, Map<String, String> parameters) {
      return records.stream()
          .filter(record -> isOneIn(reaching * struck, record.bits()))
          .map(record -> Row.reject(batch, record.partition(), record.offset()))
          .toList();
    }

    private void test(Key key) {
      if (isOneIn(reaching * struck, key.value())) {
        throw new IllegalArgumentException("a bug");
      }
    }

    private static boolean isOneIn(int count, long bits) {
      return bits % count == 0;
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 300, OFF", "1, 300, ON", "10, 50, OFF"})
  void rarePoisonIsRejectedAndStopsNothing(int reaching, int struck, Settings.Twin twin) {
    Run run = struckAtBatch(5, new Faulty(reaching, struck, true), 6, twin).finish();
    assertThat(run.ledger().head().totals().rejects()).isGreaterThan(10);
  }

  @ParameterizedTest
  @CsvSource({"3, OFF", "6, ON"})
  void neitherWorkersNorFaultsChangeTheBatchThatStopsAJob(int workers, Settings.Twin twin) {
    Faulty job = new Faulty(1, 70, true);
    Run calm = Runs.paced(Runs.cluster(1, 2), job, TRAFFIC, Runs.ONE_ATTEMPT);
    assertThatThrownBy(calm::finish).hasMessageContainingAll("1 record in 100", "a bug");
    long last = calm.ledger().head().committed();

    Run stormy = struckAtBatch(last / 2, job, workers, twin);
    assertThatThrownBy(stormy::finish).hasMessageContaining("1 record in 100");
    assertThat(stormy.ledger().head().committed()).isEqualTo(last);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void brokenCodeThatFewRecordsReachStopsTheJob(boolean shuffled) {
    Run run =
        Runs.paced(Runs.cluster(1, 3), new Faulty(300, 1, shuffled), TRAFFIC, Runs.ONE_ATTEMPT);
    assertThatThrownBy(run::finish).hasMessageContainingAll("that reach a step", "a bug");
    assertThat(run.ledger().head().totals().rejects()).isLessThanOrEqualTo(10);
  }

  private static Run struckAtBatch(long batch, Workload job, int workers, Settings.Twin twin) {
    Trial trial = Runs.cluster(1, workers);
    Run run = Runs.paced(trial, job, TRAFFIC, Settings.DEFAULT.withTwin(twin)).until(batch);
    trial.cluster().workers().get(0).machine().kill();
    return run;
  }
}
