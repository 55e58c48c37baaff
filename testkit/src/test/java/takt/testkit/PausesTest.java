package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.Job;
import takt.api.Windows;
import takt.api.connector.RecordSink;
import takt.api.connector.Semantics;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.input.PartitionSet;
import takt.testkit.Jobs.Event;

/** Partitions that pause, and then resume one after another with what they had held back. */
class PausesTest {
  private static final long ORIGIN_MS = 1_700_000_000_000L;
  private static final long INTERVAL_MS = 100;
  private static final long LAG_MS = 5_000;
  private static final long IDLE_MS = 10_000;

  /** The partition of the second source, and one of the first that never has a record. */
  private static final int OTHER = PartitionSet.STRIDE;

  private static final int EMPTY = 9;

  /** Makes a record in every batch of its life, and delivers all that it has when it commits. */
  private record Producer(int partition, LongPredicate lives, LongPredicate commits) {}

  private static final class Run {
    private final Program program;
    private final SentInputs input;
    private final LocalRun local;
    private final List<Producer> producers;
    private final List<List<Event>> held = new ArrayList<>();
    private final int[] partitions;
    long late;
    long hash;

    /** The end of the last window that has closed, on the batch clock. */
    long closedMs;

    Run(Semantics semantics, long otherIdleMs, Producer... all) {
      program = Programs.compile(job(otherIdleMs), Map.of(), semantics, System::nanoTime);
      input = new SentInputs(program.inputs());
      local = new LocalRun(program, input.source(), INTERVAL_MS, 16, 3);
      local.setOrigin(ORIGIN_MS);
      producers = List.of(all);
      producers.forEach(producer -> held.add(new ArrayList<>()));
      partitions = producers.stream().mapToInt(Producer::partition).sorted().toArray();
    }

    Run(Producer... all) {
      this(Semantics.LATEST, IDLE_MS, all);
    }

    Run until(long endMs) throws IOException {
      while (local.nextBatch() * INTERVAL_MS < endMs) {
        long clockMs = local.nextBatch() * INTERVAL_MS;
        for (int i = 0; i < producers.size(); i++) {
          produce(producers.get(i), held.get(i), clockMs);
        }
        LocalRun.Batch batch = local.run(partitions, this::read, false);
        input.clear();
        late += batch.late();
        hash = hash * 31 + batch.workDigests().hashCode() + Arrays.hashCode(local.carry());
        for (List<Object> row : batch.read(program.outputs().get(0))) {
          closedMs = Math.max(closedMs, (Long) row.get(2) - ORIGIN_MS);
        }
      }
      return this;
    }

    private void produce(Producer producer, List<Event> records, long clockMs) {
      if (producer.lives.test(clockMs)) {
        records.add(new Event(1, ORIGIN_MS + clockMs));
      }
      if (producer.commits.test(clockMs)) {
        records.forEach(
            event -> sourceOf(producer.partition).add(producer.partition % OTHER, event));
        records.clear();
      }
    }

    private SentRecords sourceOf(int partition) {
      return input.named(partition < OTHER ? "one" : "other");
    }

    private void read(int partition, RecordSink into) {
      if (partition % OTHER < sourceOf(partition).partitions()) {
        input.read(partition, into);
      }
    }
  }

  private static Job job(long otherIdleMs) {
    Duration lag = Duration.ofMillis(LAG_MS);
    return (pipeline, options) ->
        Jobs.count(
                pipeline
                    .source("one", Event.class)
                    .watermarks(Event::timeMs, lag)
                    .union(
                        pipeline
                            .source("other", Event.class)
                            .watermarks(Event::timeMs, lag, Duration.ofMillis(otherIdleMs)))
                    .keyBy(Event::key)
                    .window("w", Windows.tumbling(Duration.ofMillis(INTERVAL_MS)), Event::timeMs))
            .output("out");
  }

  private static Producer inRounds(int partition, long roundMs, long shiftMs) {
    return new Producer(
        partition, ms -> true, ms -> ms >= roundMs + shiftMs && (ms - shiftMs) % roundMs == 0);
  }

  /** Delivers each record at once, but for those of an outage. */
  private static Producer cutOff(int partition, long fromMs, long toMs) {
    return new Producer(partition, ms -> true, ms -> ms < fromMs || ms >= toMs);
  }

  private static Producer until(int partition, long endMs) {
    return new Producer(partition, ms -> ms < endMs, ms -> true);
  }

  @ParameterizedTest
  @CsvSource({
    "15000, 300",
    "9900, 300",
    "10100, 300",
    "30000, 15000",
    "60000, 7000",
    "60000, 45000"
  })
  void tasksThatCommitOneAfterAnotherLoseNothing(long roundMs, long apartMs) throws IOException {
    Run run =
        new Run(inRounds(0, roundMs, 0), inRounds(1, roundMs, apartMs), until(EMPTY, 0))
            .until(4 * roundMs + IDLE_MS);

    assertThat(run.late).isZero();
    assertThat(run.closedMs).isGreaterThanOrEqualTo(3 * roundMs - LAG_MS);
  }

  @ParameterizedTest
  @CsvSource({"1, 5000, 9900", "1, 9900, 600", "1, 200000, 9900", "10000, 40000, 9900"})
  void afterAnOutageEachHasTheIdleTimeToResume(int second, long outageMs, long apartMs)
      throws IOException {
    long backMs = 20_000 + outageMs;
    Run run = new Run(cutOff(0, 20_000, backMs), cutOff(second, 20_000, backMs + apartMs));

    assertThat(run.until(backMs + apartMs + 200).late).isZero();
    assertThat(run.closedMs).isEqualTo(backMs + apartMs - LAG_MS);
  }

  @Test
  void theFirstToResumeMayBeAnyAndMayBeNew() throws IOException {
    Producer added = new Producer(2, ms -> ms >= 50_000, ms -> true);
    Run run = new Run(cutOff(0, 20_000, 53_000), cutOff(1, 24_000, 51_000), added);

    assertThat(run.until(70_000).late).isZero();
  }

  @Test
  void aPartitionWithoutAnyRecordIsWaitedForAgainAfterAPause() throws IOException {
    Producer second = new Producer(1, ms -> ms >= 30_000, ms -> ms >= 61_000);

    assertThat(new Run(cutOff(0, 1_000, 60_000), second).until(70_000).late).isZero();
  }

  @Test
  void roundsThatHaveBeenSeenAreWaitedForBesideASteadySource() throws IOException {
    Run run = new Run(until(0, Long.MAX_VALUE), inRounds(OTHER, 30_000, 0)).until(31_000);
    long lateAtFirst = run.late;

    assertThat(run.until(121_000).late).isEqualTo(lateAtFirst);
    assertThat(run.closedMs).isEqualTo(120_000 - LAG_MS);
  }

  @Test
  void anIdleTimeAboveTheRoundSavesTheFirstRoundToo() throws IOException {
    Producer steady = until(0, Long.MAX_VALUE);
    Producer rounds = inRounds(OTHER, 15_000, 0);

    assertThat(new Run(steady, rounds).until(31_000).late).isPositive();
    assertThat(new Run(Semantics.LATEST, 16_000, steady, rounds).until(31_000).late).isZero();
  }

  @Test
  void soItDoesForOneThatFallsSilentOverTheLagBeforeTheOthers() throws IOException {
    Producer last = cutOff(0, 28_000, 50_000);
    Producer first = cutOff(OTHER, 20_000, 50_000);

    // The watermark goes to 27.9 s less the lag, and only the records before that are late.
    assertThat(new Run(last, first).until(60_000).late).isEqualTo(29);
    assertThat(new Run(Semantics.LATEST, 31_000, last, first).until(60_000).late).isZero();
  }

  @Test
  void aSilentSourceIsWaitedForItsOwnIdleTime() throws IOException {
    Producer first = cutOff(0, 20_000, 100_000);
    Run run = new Run(Semantics.LATEST, 60_000, first, cutOff(OTHER, 20_000, 155_000));

    assertThat(run.until(160_000).late).isZero();
  }

  @Test
  void andNotForThatOfASourceWhichHasResumed() throws IOException {
    Producer other = cutOff(OTHER, 20_000, 100_000);
    Run run =
        new Run(Semantics.LATEST, 60_000, cutOff(0, 20_000, 100_000), until(1, 20_000), other);

    assertThat(run.until(110_100).closedMs).isEqualTo(109_900 - LAG_MS);
  }

  @Test
  void partitionsThatStayIdleCostOneIdleTimeAfterAPauseAndNothingLater() throws IOException {
    Run run = new Run(cutOff(0, 30_000, 90_000), until(1, 5_000), until(EMPTY, 0));

    assertThat(run.until(30_000).closedMs).isEqualTo(29_800 - LAG_MS);
    assertThat(run.until(100_000).closedMs).isEqualTo(29_900 - LAG_MS);
    assertThat(run.until(100_100).closedMs).isEqualTo(99_900 - LAG_MS);
  }

  @Test
  void aTopicThatGoesQuietAfterARoundClosesItsWindows() throws IOException {
    Producer first = new Producer(0, ms -> ms <= 30_000, ms -> ms == 15_000 || ms == 30_000);
    Producer second = new Producer(1, ms -> ms <= 15_000, ms -> ms == 15_000);
    Run run = new Run(first, second, until(EMPTY, 0));

    assertThat(run.until(40_200).closedMs).isEqualTo(30_000 - LAG_MS);
  }

  @Test
  void oneStragglerDoesNotMakeItsPartitionWaitedForLonger() throws IOException {
    Producer straggler =
        new Producer(1, ms -> ms < 1_000 || ms == 20_000, ms -> ms < 1_000 || ms == 80_000);
    Run run = new Run(until(0, Long.MAX_VALUE), straggler);

    assertThat(run.until(90_200).closedMs).isEqualTo(90_000 - LAG_MS);
  }

  /** The numbers are those of release 721f7938. */
  @Test
  void batchesOfV3ReplayAsTheyRanAndTheirStateGoesOn() throws IOException {
    Producer[] tasks = {inRounds(0, 15_000, 0), inRounds(1, 15_000, 300)};
    Run old = new Run(Semantics.V3, IDLE_MS, tasks).until(45_400);
    assertThat(List.of(old.late, old.hash)).containsExactly(192L, 2356051419786885106L);

    Run next = new Run(tasks);
    next.program.checkUpgrade(old.program.shape());
    next.local.restore(old.local.fullCheckpoint());

    assertThat(next.until(76_000).late).isZero();
    assertThat(next.closedMs).isEqualTo(75_000 - LAG_MS);
  }
}
