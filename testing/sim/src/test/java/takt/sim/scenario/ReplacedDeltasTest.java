package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/** A large state of which little changes. The judges check each batch. */
class ReplacedDeltasTest {
  private static final int KEY_GROUPS = 16;
  private static final int FIRST_RECORDS = 3_000;

  @Test
  void aDeltaThatTakesThePlaceOfOthersHasTheirRemovals() {
    Trial trial = new Trial(new Simulation(1), Shape.of(4).on(new Machine(new BitSet(), 100_000)));
    Settings settings =
        new Settings(100, 10, KEY_GROUPS, 1_000, Settings.DAY_MS, Settings.Shuffling.DIRECT, true)
            .withTwin(Settings.Twin.OFF);
    Traffic traffic = Traffic.endless(4, (partition, at) -> Math.max(0, at - FIRST_RECORDS) / 2);
    Run run = Runs.paced(trial, new Toggles(), traffic, settings).until(60);
    long base = run.ledger().head().checkpoint().baseBatch();

    Checkpoint last = run.until(190).ledger().head().checkpoint();
    assertThat(last.baseBatch()).isEqualTo(base);
    assertThat(last.layers()).anyMatch(layer -> layer.replacedBytes() > 0);
    trial.cluster().workers().forEach(worker -> worker.machine().kill());
    trial.cluster().workers().forEach(SimNode::start);
    run.until(260);
  }

  /** Each record sets its key, or clears it if it is set. */
  public record Toggles() implements Workload, Job {
    public record Key(long id) {}

    @Override
    public Job job() {
      return this;
    }

    @Override
    public void define(Pipeline pipeline, Options options) {
      pipeline
          .source(Key.class)
          .keyBy(Key::id)
          .map(
              StateSpec.of("set", Key.class),
              Long.class,
              (key, state, context) -> {
                if (state.get() == null) {
                  state.set(key);
                  return 1L;
                }
                state.clear();
                return 0L;
              })
          .outputWithOrigin("toggles");
    }

    @Override
    public Key decode(long bits) {
      return new Key(Math.floorMod(bits, 10_000) * 0x9E3779B97F4A7C15L);
    }

    @Override
    public PlainLoop newLoop(long intervalMs) {
      Set<Key> set = new HashSet<>();
      return (batch, records, parameters) -> {
        List<Row> rows = new ArrayList<>();
        for (Input in : records) {
          Key key = decode(in.bits());
          long isSet = !set.remove(key) && set.add(key) ? 1 : 0;
          rows.add(Row.of("toggles", batch, (long) in.partition(), in.offset(), isSet));
        }
        return rows;
      };
    }
  }
}
