package takt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.base.World;
import takt.engine.job.JobState;
import takt.engine.meta.Scope;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

class ReadingTest {
  private final Simulation sim = new Simulation(11);
  private final SimMachine machine = sim.addMachine("reader");
  private final World world = machine.start();
  private final List<Batch> batches = new ArrayList<>();
  private final List<String> blocks = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();
  private FakeLog log;
  private BlockPrefetcher prefetcher;
  private ReadItem.End end;
  private boolean consuming = true;
  private long unconsumedBytes;

  private void read(Reading reading) {
    Scope scope = new Scope(world);
    scope.execute(
        () ->
            prefetcher =
                new BlockPrefetcher(
                    scope,
                    log,
                    log.job,
                    reading.noticing(notices::add),
                    ReadBounds.ALONE,
                    (block, rows) -> {},
                    this::take));
    sim.runFor(500);
  }

  private void take(ReadItem item) {
    assertThat(end).isNull();
    if (item instanceof ReadItem.Start start) {
      LongStream.range(0, start.count()).forEach(i -> batches.add(start.batch(i)));
    } else if (item instanceof ReadItem.Rows rows) {
      blocks.add(rows.bytes()[0] + "." + rows.bytes()[1]);
    } else {
      end = (ReadItem.End) item;
    }
    if (consuming) {
      world.loop().execute(() -> prefetcher.consumed(item.weightBytes()));
    } else {
      unconsumedBytes += item.weightBytes();
    }
  }

  private List<Long> numbers() {
    return batches.stream().map(Batch::number).toList();
  }

  @Test
  void aFollowerSeesEveryBatchOnceAndInOrderThroughOutages() {
    log = new FakeLog(sim, world, false);
    read(Reading.from(0).following(true));
    List<String> expected = new ArrayList<>();
    for (int batch = 0; batch < 60; batch++) {
      sim.metastore().setReachable(machine, batch % 20 < 12);
      log.commit(2, 2, 2);
      expected.addAll(List.of(batch + ".0", batch + ".1", batch + ".2"));
      sim.runFor(batch % 7 * 30L);
    }
    log.end();
    sim.metastore().heal();
    assertThat(sim.runUntil(() -> end != null, 20_000)).isTrue();
    assertThat(numbers()).isEqualTo(LongStream.range(0, 60).boxed().toList());
    assertThat(blocks).isEqualTo(expected);
    assertThat(end.failure()).isNull();
  }

  @Test
  void aFollowerExpectsPushesOnlyWhileItKeepsUp() {
    log = new FakeLog(sim, world, false);
    consuming = false;
    read(Reading.from(0).following(true));
    assertThat(log.expecting).isOne();
    for (int batch = 0; batch < 5; batch++) {
      log.commit(12 << 20);
      sim.runFor(100);
    }
    assertThat(log.expecting).isZero();
    consuming = true;
    world.loop().execute(() -> prefetcher.consumed(unconsumedBytes));
    sim.runFor(500);
    assertThat(numbers()).hasSize(5);
    assertThat(log.expecting).isOne();
    log.end();
    sim.runFor(100);
    assertThat(log.expecting).isZero();
  }

  @Test
  void aShardExpectsPushesOfTheWorkersWhoseBlocksItLastHad() {
    log = new FakeLog(sim, world, false);
    read(Reading.from(0).following(true).shard(1, 3));
    log.commit(9, 9, 9, 9, 9, 9);
    sim.runFor(100);
    assertThat(log.expecting).isOne();
    assertThat(IntStream.range(0, 9).filter(log.expectedSeats)).containsExactly(1, 4);
    log.commit(9, 9, 9);
    sim.runFor(100);
    assertThat(IntStream.range(0, 9).filter(log.expectedSeats)).containsExactly(1);
  }

  @Test
  void aRunOfEmptyBatchesIsOneLineEachOnSchedule() {
    log = new FakeLog(sim, world, false);
    read(Reading.from(3).following(true).through(9));
    log.append(log.commit().emptyUntil(7));
    log.append(log.commit().emptyUntil(1000));
    sim.runFor(500);
    assertThat(numbers()).containsExactly(3L, 4L, 5L, 6L, 7L, 8L, 9L);
    assertThat(batches).extracting(Batch::records).containsExactly(0L, 0L, 0L, 0L, 0L, 10L, 0L);
    assertThat(batches).allMatch(b -> b.closedAtMs() == FakeLog.ORIGIN_MS + 100 * (b.number() + 1));
    assertThat(end).isNotNull();
  }

  @Test
  void aPlainReadStopsAtWhatWasCommittedWhenItBegan() {
    log = new FakeLog(sim, world, false);
    log.commit(2);
    log.unreachableBatches.add(0L);
    read(Reading.from(0));
    log.commit(2);
    log.heal();
    sim.runFor(500);
    assertThat(numbers()).containsExactly(0L);
    assertThat(end.failure()).isNull();
  }

  @Test
  void aReadPastTheEndIsEmpty() {
    log = new FakeLog(sim, world, false);
    log.commit(2);
    read(Reading.from(Long.MAX_VALUE));
    assertThat(batches).isEmpty();
    assertThat(end.failure()).isNull();
  }

  @Test
  void anIterativeJobsLoadCountsInIterationZero() {
    log = new FakeLog(sim, world, true);
    read(Reading.from(0).following(true));
    log.append(log.commit(2).emptyUntil(4));
    log.commit(2);
    sim.runFor(500);
    assertThat(batches).isEmpty();
    log.iterateFromNext();
    log.commit(2);
    log.commit(2);
    sim.runFor(500);
    assertThat(batches)
        .extracting(b -> List.of(b.number(), b.records(), b.rejects(), b.digest()))
        .containsExactly(List.of(0L, 10L, 3L, 3L), List.of(1L, 10L, 1L, 1L));
    assertThat(blocks).containsExactly("0.0", "5.0", "6.0", "7.0");
  }

  @Test
  void laterIterationsCanBeReadOnceTheLoadIsTrimmed() {
    log = new FakeLog(sim, world, true);
    log.commit(2);
    log.iterateFromNext();
    LongStream.range(0, 3).forEach(i -> log.commit(2));
    log.trimBefore(2);
    read(Reading.from(2));
    assertThat(numbers()).containsExactly(2L);
    assertThat(blocks).containsExactly("3.0");
  }

  @Test
  void aSlowConsumerHoldsBackThePrefetching() {
    log = new FakeLog(sim, world, false);
    LongStream.range(0, 20).forEach(i -> log.commit(3 << 20, 3 << 20));
    log.commit((int) BlockPrefetcher.MAX_BYTES + 1);
    consuming = false;
    read(Reading.from(0));
    sim.runFor(5000);
    assertThat(log.fetchedBytes)
        .isBetween(BlockPrefetcher.MAX_BYTES / 2, BlockPrefetcher.MAX_BYTES);
    consuming = true;
    world.loop().execute(() -> prefetcher.consumed(unconsumedBytes));
    sim.runFor(5000);
    assertThat(blocks).hasSize(41);
  }

  @Test
  void aMissingBlockIsNamedAndNeverSkipped() {
    log = new FakeLog(sim, world, false);
    LongStream.range(0, 3).forEach(i -> log.commit(2));
    log.unreachableBatches.add(1L);
    read(Reading.from(0));
    sim.runFor(60_000);
    assertThat(blocks).containsExactly("0.0");
    assertThat(notices).singleElement().asString().contains(log.missing().get(0).toString());
    log.heal();
    sim.runFor(500);
    assertThat(blocks).containsExactly("0.0", "1.0", "2.0");
  }

  @Test
  void aReaderThatRetentionOvertakesGetsAnError() {
    log = new FakeLog(sim, world, false);
    LongStream.range(0, 4).forEach(i -> log.commit(2));
    log.unreachableBatches.addAll(List.of(1L, 2L));
    read(Reading.from(0));
    log.trimBefore(3);
    sim.runFor(5000);
    assertThat(blocks).containsExactly("0.0");
    assertThat(end.failure()).hasMessageContaining("read from batch 3");
    assertThat(log.openRequests()).isZero();
    assertThat(((NotFoundException) end.failure()).hasExpired()).isTrue();
  }

  @Test
  void anOvertakenReaderHasSeenOnlyWholeBatches() {
    overtakeInBatchOne(2);
    assertThat(numbers()).containsExactly(0L);
    assertThat(blocks).containsExactly("0.0");
    assertThat(end.failure()).hasMessageStartingWith("retention has removed");
    assertThat(notices).isEmpty();
  }

  @Test
  void orIsToldWhichLargeBatchItHasSeenInPart() {
    overtakeInBatchOne(20 << 20);
    assertThat(blocks).containsExactly("0.0", "1.0");
    assertThat(end.failure()).hasMessageStartingWith("batch 1 was read only in part: retention");
    assertThat(((NotFoundException) end.failure()).hasExpired()).isTrue();
  }

  /** Only the head says what is committed, so the reading can only end. Its process goes on. */
  @Test
  void aFollowerOfADamagedHeadGetsAnErrorAfterTheBatchesBeforeIt() {
    log = new FakeLog(sim, world, false);
    JobReader reader = new JobReader(world, log, log.job, Reading.from(0).following(true));
    reader.giveUpAfter(Duration.ofSeconds(1));
    log.commit(2);
    sim.runFor(500);
    log.damageHead();
    sim.runFor(500);

    assertThat(reader.next().number()).isZero();
    assertThatThrownBy(reader::next)
        .isInstanceOf(TaktException.class)
        .hasMessageContaining("log head");
    assertThat(machine.isRunning()).isTrue();
  }

  private void overtakeInBatchOne(int blockBytes) {
    log = new FakeLog(sim, world, false);
    log.commit(2);
    log.commit(blockBytes, blockBytes);
    log.commit(2);
    log.unreachableBatches.add(1L);
    log.reachableBlocks = 1;
    read(Reading.from(0));
    log.trimBefore(2);
    sim.runFor(5000);
  }

  @Test
  void aFollowerOutlastsAnUpgradeAndEndsWithTheJobsFailure() {
    log = new FakeLog(sim, world, false);
    read(Reading.from(0).following(true));
    log.commit(2);
    log.update(
        log.job
            .withCode(log.job.spec().code(), log.job.spec().code())
            .withState(JobState.STOPPING, ""));
    sim.runFor(500);
    log.update(log.job.withCode(log.job.spec().code(), null).withState(JobState.RUNNING, ""));
    log.commit(2);
    log.update(log.job.withState(JobState.FAILED, "the input has changed"));
    sim.runFor(500);
    assertThat(blocks).containsExactly("0.0", "1.0");
    assertThat(end.failure())
        .isInstanceOf(JobFailure.class)
        .hasMessageContaining("the input has changed");
  }
}
