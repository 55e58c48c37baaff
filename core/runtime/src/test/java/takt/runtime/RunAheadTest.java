package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Windows;
import takt.api.connector.RecordSink;
import takt.api.connector.Semantics;
import takt.runtime.Lines.Line;
import takt.runtime.state.DropCounts;
import takt.runtime.time.EventTime;

/** Stage 0 of many batches before any of their carries gives what they give one by one. */
class RunAheadTest {
  private static final int PARTITIONS = 5;
  private static final int GROUPS = 16;
  private static final int BATCHES = 300;
  private static final long ORIGIN_MS = 1_700_000_000_000L;
  private static final Duration LAG = Duration.ofMillis(300);

  record Event(long key, long timeMs) {}

  private static final Job JOB =
      (pipeline, options) -> {
        Stream<Event> events =
            pipeline
                .source(Line.class)
                .map(Long.class, line -> Long.parseLong(line.text()))
                .map(Event.class, timeMs -> new Event(timeMs % 7, timeMs))
                .watermarks(Event::timeMs, LAG, Duration.ofSeconds(1));
        var chain = Aggregator.of(Long.class, RunAheadTest::valueOf, (a, b) -> 31 * a + b);
        Duration second = Duration.ofSeconds(1);
        Stream<Event> sums = window(events, "tumbling", Windows.tumbling(second), chain);
        window(events, "sliding", Windows.sliding(second, second.dividedBy(2)), chain);
        window(events, "paned", Windows.sliding(second, second.dividedBy(5)), chain);
        window(events, "sessions", Windows.sessions(LAG), chain);
        window(events, "summed", Windows.sessions(LAG), Aggregator.sum(RunAheadTest::valueOf));
        window(sums, "again", Windows.tumbling(second.multipliedBy(3)), chain);
      };

  private static long valueOf(Event event) {
    if (event.timeMs % 97 == 0) {
      throw new RejectedException("unlucky");
    }
    return event.timeMs % 1000;
  }

  private static Stream<Event> window(
      Stream<Event> events, String name, Windows windows, Aggregator<Event, Long> aggregator) {
    Stream<Event> results =
        events
            .keyBy(Event::key)
            .window(name, windows, Event::timeMs)
            .aggregate(aggregator, Event.class, (key, w, value) -> new Event(value, w.lastMs()));
    results.output(name);
    return results;
  }

  /** By batch and partition. Partitions pause, leap, straggle and show wrong times. */
  private static long[][][] times(Random random, long startMs, int paceMs) {
    long[][][] times = new long[BATCHES][PARTITIONS][];
    int[] silentUntil = random.ints(PARTITIONS, 0, 15).toArray();
    long nowMs = startMs;
    for (int batch = 0; batch < BATCHES; batch++) {
      nowMs += paceMs + (paceMs > 100 && random.nextInt(100) == 0 ? 5000 : 0);
      for (int p = 0; p < PARTITIONS; p++) {
        silentUntil[p] = random.nextInt(60) == 0 ? batch + random.nextInt(40) : silentUntil[p];
        times[batch][p] = new long[batch < silentUntil[p] ? 0 : random.nextInt(8)];
        for (int i = 0; i < times[batch][p].length; i++) {
          int wrongMs = random.nextInt(25) == 0 ? random.nextInt(8000) - 6000 : 0;
          times[batch][p][i] = nowMs - random.nextInt(200) + wrongMs;
        }
      }
    }
    return times;
  }

  /** What no placement and no way of running may change. */
  private record Outcome(
      long workDigest, long late, long rejects, long nextBatch, EventTime time) {}

  private static final class Run {
    final Program program;
    final List<Outcome> outcomes = new ArrayList<>();
    final List<Lane> lanes = new ArrayList<>();
    final long[][][] times;
    byte[] carry;
    long firstShuffleBytes;

    Run(long[][][] times, int laneCount) {
      this(JOB, times, laneCount);
    }

    Run(Job job, long[][][] times, int laneCount) {
      program = compile(job, Semantics.LATEST);
      carry = program.firstCarry();
      this.times = times;
      Routing routing = new Routing(new int[GROUPS], laneCount);
      Arrays.setAll(routing.laneOfGroup(), group -> group % laneCount);
      for (int index = 0; index < laneCount; index++) {
        BitSet groups = new BitSet();
        IntStream.iterate(index, g -> g < GROUPS, g -> g + laneCount).forEach(groups::set);
        lanes.add(
            program.newLane(GROUPS, new Lines(PARTITIONS), new UnpooledByteBufAllocator(false)));
        lanes.get(index).assign(groups, routing, false);
      }
    }

    /** Runs each stage of all these batches before the next. */
    void batchRange(int from, int to, IntFunction<byte[]> carryOfStage0) throws IOException {
      List<Step> steps = new ArrayList<>();
      List<List<StageResult>> made = new ArrayList<>();
      for (int batch = from; batch < to; batch++) {
        Step step = new Step(batch, 100, carry, Map.of(), ORIGIN_MS);
        List<StageResult> results = new ArrayList<>();
        for (int index = 0; index < lanes.size(); index++) {
          results.add(
              lanes
                  .get(index)
                  .runFirst(step.withCarry(carryOfStage0.apply(batch)), input(batch, index)));
        }
        steps.add(step);
        made.add(results);
        carry = program.advance(step, merged(results), false).carry();
      }
      int stages = program.stages(Step.UNKNOWN_CARRY).size();
      Outcome[] all = new Outcome[steps.size() * stages];
      for (int stage = 0; stage < stages; stage++) {
        for (int i = 0; i < steps.size(); i++) {
          made.set(i, stage == 0 ? made.get(i) : run(steps.get(i), stage, made.get(i)));
          all[i * stages + stage] = outcome(steps.get(i), made.get(i));
        }
      }
      Collections.addAll(outcomes, all);
    }

    /** Each partial is merged twice, as relays may. */
    private byte[] merged(List<StageResult> results) {
      byte[] whole = {};
      for (int i = 0; i < 2 * results.size(); i++) {
        whole = program.merge(Step.UNKNOWN_CARRY, whole, results.get(i % results.size()).partial());
      }
      return whole;
    }

    private List<StageResult> run(Step step, int stage, List<StageResult> before) {
      List<ShuffleBuffer> shuffleBuffers =
          before.stream().flatMap(each -> each.shuffleBuffers().stream()).toList();
      if (stage == 1) {
        firstShuffleBytes +=
            shuffleBuffers.stream().mapToLong(p -> p.bytes().readableBytes()).sum();
      }
      List<StageResult> results =
          IntStream.range(0, lanes.size())
              .mapToObj(
                  i ->
                      lanes
                          .get(i)
                          .run(
                              step,
                              stage,
                              shuffleBuffers.stream().filter(p -> p.lane() == i).toList()))
              .toList();
      assertThat(results).allMatch(result -> result.partial().length == 0);
      return results;
    }

    private static Outcome outcome(Step step, List<StageResult> results) {
      return new Outcome(
          results.stream().mapToLong(StageResult::workDigest).sum(),
          results.stream().mapToLong(StageResult::late).sum(),
          results.stream().mapToLong(StageResult::rejects).sum(),
          results.stream().mapToLong(StageResult::nextBatch).min().orElseThrow(),
          EventTime.of(step));
    }

    Lane.Input input(int batch, int lane) {
      int[] own =
          IntStream.range(0, PARTITIONS)
              .filter(p -> Routing.groupOfPartition(p, GROUPS) % lanes.size() == lane)
              .toArray();
      return new Lane.Input() {
        @Override
        public void read(IntFunction<RecordSink> sinks) {
          for (int partition : own) {
            RecordSink sink = sinks.apply(partition);
            for (int i = 0; i < times[batch][partition].length; i++) {
              byte[] line = Long.toString(times[batch][partition][i]).getBytes(UTF_8);
              sink.accept(100L * batch + i, line, 0, line.length);
            }
          }
        }

        @Override
        public Map<Integer, Remainder> remainders() {
          Map<Integer, Remainder> all = new HashMap<>();
          IntStream.of(own).forEach(partition -> all.put(partition, Remainder.LIVE));
          return all;
        }
      };
    }
  }

  private static Program compile(Job job, Semantics semantics) {
    return Programs.compile(job, Map.of(), semantics, DropCounts.NONE, "", System::nanoTime);
  }

  private static Run oneByOne(long[][][] times, int lanes) throws IOException {
    Run run = new Run(times, lanes);
    for (int batch = 0; batch < BATCHES; batch++) {
      run.batchRange(batch, batch + 1, its -> run.carry);
    }
    return run;
  }

  @Test
  void anyBatchRangesOnAnyLanesGiveTheSame() throws IOException {
    long late = 0;
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      long[][][] times =
          seed % 3 == 0
              ? times(random, ORIGIN_MS, 100)
              : times(random, ORIGIN_MS / 2, 100 * (seed % 3));
      List<Outcome> expected = oneByOne(times, 1).outcomes;
      late += expected.stream().mapToLong(Outcome::late).sum();

      Run run = new Run(times, 1 + seed % 4);
      for (int from = 0, to; from < BATCHES; from = to) {
        to = Math.min(BATCHES, from + 1 + random.nextInt(80));
        run.batchRange(from, to, batch -> random.nextInt(40) == 0 ? run.carry : Step.UNKNOWN_CARRY);
      }
      assertThat(run.outcomes).as("seed %d", seed).isEqualTo(expected);
    }
    assertThat(late).isGreaterThan(1000);
  }

  @Test
  void oldRecordsWithinTheLagCrossTheShuffleOnlyAsParts() throws IOException {
    long[][][] times = new long[BATCHES][PARTITIONS][];
    Random random = new Random(1);
    for (int batch = 0; batch < BATCHES; batch++) {
      long nowMs = ORIGIN_MS / 2 + 100L * batch;
      Arrays.setAll(times[batch], partition -> random.longs(5, nowMs, nowMs + 200).toArray());
    }
    Run run = new Run(times, 3);
    run.batchRange(0, BATCHES, batch -> batch == 0 ? run.carry : Step.UNKNOWN_CARRY);

    assertThat(run.firstShuffleBytes).isEqualTo(oneByOne(times, 3).firstShuffleBytes);
  }

  @Test
  void aLaneWithoutInputRepeatsItsPartialUntilItsNextBatch() throws IOException {
    long[][][] times = times(new Random(1), ORIGIN_MS, 100);
    Arrays.fill(times, 100, BATCHES, new long[PARTITIONS][0]);
    Run run = new Run(times, 1);
    run.batchRange(0, 100, batch -> Step.UNKNOWN_CARRY);
    StageResult last = null;
    int repeats = 0;
    for (int batch = 100; batch < BATCHES; batch++) {
      Step step = new Step(batch, 100, Step.UNKNOWN_CARRY, Map.of(), ORIGIN_MS);
      StageResult result = run.lanes.get(0).runFirst(step, run.input(batch, 0));
      if (last != null && batch < last.nextBatch()) {
        assertThat(result.partial()).isEqualTo(last.partial());
        repeats++;
      }
      last = result;
    }
    assertThat(repeats).isGreaterThan(150);
  }

  @Test
  void aStaleCarryIsNoticedBeforeALateRecordCanBeMissed() {
    Run run = new Run(times(new Random(1), ORIGIN_MS, 100), 2);
    assertThatIllegalStateException()
        .isThrownBy(() -> run.batchRange(0, BATCHES, batch -> run.program.firstCarry()));
  }

  @Test
  void timedJobsOfEarlierSemanticsWaitForTheirCarries() {
    assertThat(compile(JOB, Semantics.V3).runsAhead()).isFalse();
    assertThat(compile(JOB, Semantics.V4).runsAhead()).isTrue();
    assertThat(compile(Lines.job(lines -> lines), Semantics.V1).runsAhead()).isTrue();
  }

  @Test
  void aWindowAfterAUnionOfAShuffledAndAnUnshuffledStreamCatchesUp() throws IOException {
    Job united =
        (pipeline, options) -> {
          Stream<Event> events =
              pipeline
                  .source(Line.class)
                  .map(Event.class, line -> new Event(1, Long.parseLong(line.text())))
                  .watermarks(Event::timeMs, LAG);
          Stream<Event> shuffled =
              events
                  .keyBy(Event::key)
                  .map(
                      StateSpec.of("none", Long.class),
                      Event.class,
                      (event, state, context) -> event);
          window(shuffled.union(events), "both", Windows.tumbling(LAG), Aggregator.count());
        };
    long[][][] times = times(new Random(1), ORIGIN_MS, 100);
    Run paced = new Run(united, times, 1);
    for (int batch = 0; batch < BATCHES; batch++) {
      paced.batchRange(batch, batch + 1, its -> paced.carry);
    }
    assertThat(paced.firstShuffleBytes).isPositive();

    Run behind = new Run(united, times, 1);
    behind.batchRange(
        0, BATCHES, batch -> behind.program.runsAhead() ? Step.UNKNOWN_CARRY : behind.carry);
    assertThat(behind.outcomes).isEqualTo(paced.outcomes);
  }
}
