package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.base.MessageCodec;
import takt.engine.job.Settings;
import takt.engine.protocol.Machine;
import takt.engine.worker.move.JoinMessages;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Enriched;
import takt.sim.workload.Fraud;
import takt.sim.workload.Tallies;
import takt.sim.workload.Timed;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;
import takt.store.StoreMessages;

/** Storms in which members are replaced and state is borrowed far more often than in the seeds'. */
class RepairStormTest {
  private static final long STORM_MS = 12_000;
  private static final int BATCHES = 160;

  private static final List<Fault> LOSSES =
      List.of(Fault.KILL_WORKER, Fault.KILL_WORKER, Fault.FREEZE, Fault.FREEZE, Fault.ISOLATE);

  private static final List<Fault> MEANWHILE =
      List.of(
          Fault.KILL_LEADER,
          Fault.FREEZE_LEADER,
          Fault.STRIKE_A_PAIR,
          Fault.RESTART_WORKER,
          Fault.RETIRE,
          Fault.JOIN,
          Fault.UPGRADE,
          Fault.SET_PARAMETER,
          Fault.ADD_PARTITIONS,
          Fault.STOP,
          Fault.STALL_LINKS,
          Fault.DEAD_LINK,
          Fault.METASTORE_CUT,
          Fault.DAMAGED_DISK,
          Fault.EMPTY_DISK,
          Fault.FULL_DISK);

  final LongAdder joins = new LongAdder();
  final LongAdder borrowings = new LongAdder();

  @Test
  void everyRowIsRight() {
    LongStream.range(0, Long.getLong("seeds", 6))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> storm(new Simulation(seed)))
                    .as("seed " + seed)
                    .doesNotThrowAnyException());
    assertThat(joins.sum()).isPositive();
    assertThat(borrowings.sum()).isPositive();
  }

  void storm(Simulation sim) {
    RandomGenerator random = sim.newRandom();
    Trial trial = new Trial(sim, someShape(random));
    sim.network().tap((from, to, message) -> count(MessageCodec.typeOf(message)));
    SimLog.Kind kind = Pick.of(random, SimLog.Kind.PACED, SimLog.Kind.PACED, SimLog.Kind.LIVE);
    SimLog log = new SimLog(sim, kind, Traffic.uneven(random, 8, BATCHES, 8), 100, sim.seed());
    Settings settings =
        Runs.settings(
                Settings.AUTOMATIC,
                Pick.of(random, 300L, 1_000L, 3_000L),
                Settings.Shuffling.AUTOMATIC)
            .withKeyGroups(16)
            .withTwin(kind == SimLog.Kind.PACED ? Settings.Twin.ON : Settings.Twin.AUTO);
    Runs.Run run = Runs.submit(trial, someWorkload(random), log, settings).until(30);

    List<Fault> faults = new ArrayList<>(LOSSES);
    for (int i = 0; i < 4; i++) {
      faults.add(Pick.from(random, MEANWHILE));
    }
    Storm storm = new Storm(trial, faults, random.nextLong(400, 1_500), sim.millis() + STORM_MS);
    sim.runFor(STORM_MS);
    trial.goOnWith(storm.end());
    trial.catchUp(10_000);
    run.finish().owner().request(Owner.Wish.STOP);
    run.finish();
    trial.mend();
    trial.audit();
    trial.cleanUp();
  }

  private static Shape someShape(RandomGenerator random) {
    return new Shape(
            random.nextInt(4, 11),
            1,
            Pick.of(random, 1, 2),
            2,
            3,
            Pick.of(random, 1L << 28, 1L << 28, 20_000L),
            new Machine(new BitSet(), Pick.of(random, 8_000L, 100_000L, 1L << 30)),
            0)
        .splittingEagerly();
  }

  private static Workload someWorkload(RandomGenerator random) {
    return switch (random.nextInt(7)) {
      case 0 -> new Timed(300, 2_000);
      case 1 -> new Enriched(300, 2_000);
      case 2 -> new Fraud(2_000);
      case 3 -> new Tallies(30);
      default -> new Histories(Pick.of(random, 10, 80), Pick.of(random, 700L, 4_000L));
    };
  }

  private void count(Class<?> message) {
    joins.add(message == JoinMessages.Snapshot.class ? 1 : 0);
    borrowings.add(message == StoreMessages.FetchParts.class ? 1 : 0);
  }
}
