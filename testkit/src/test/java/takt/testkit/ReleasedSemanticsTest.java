package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Parameter;
import takt.api.Stream;
import takt.api.Windows;
import takt.api.connector.Semantics;
import takt.runtime.LocalRun;
import takt.runtime.OutputSchema;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.testkit.Jobs.Event;
import takt.testkit.RandomJob.Item;

/**
 * Batches of earlier semantics give the digests that release ef2796fd gave, and their state goes
 * on.
 */
class ReleasedSemanticsTest {
  private static final long ORIGIN_MS = 1_700_000_000_000L;

  record Tiers(Map<Long, String> byLimit) {}

  record Padded(long timeMs, byte[] padding) {}

  /** Has something of all that later semantics do otherwise, beside the order. */
  private static final Job MIXED =
      (pipeline, options) -> {
        Parameter<Tiers> tiers = pipeline.parameter("tiers", Tiers.class, new Tiers(Map.of()));
        Stream<Event> fast =
            pipeline.source("fast", Event.class).watermarks(Event::timeMs, Jobs.SECOND);
        Stream<Event> slow =
            pipeline
                .source("slow", Event.class)
                .watermarks(Event::timeMs, Duration.ofSeconds(4), Duration.ofSeconds(2));
        var both = fast.union(slow).keyBy(Event::key);
        Jobs.count(both.window("s", Windows.sessions(Duration.ofMillis(50)), Event::timeMs))
            .output("sessions");
        both.window("p", Windows.sliding(Duration.ofSeconds(5), Jobs.SECOND), Event::timeMs)
            .aggregate(Aggregator.sum(Event::timeMs), Long.class, (key, window, sum) -> sum)
            .output("panes");
        fast.map(
                Padded.class,
                e -> new Padded(e.timeMs() / 5000 * 5000, new byte[e.key() == 2 ? 9000 : 1]))
            .keyBy(any -> 0)
            .connect(slow.keyBy(any -> 0))
            .join(
                "j",
                Padded::timeMs,
                Event::timeMs,
                Jobs.SECOND,
                Duration.ofSeconds(9),
                Long.class,
                (a, b) -> a.timeMs())
            .output("pairs");
        fast.map(String.class, (event, context) -> context.get(tiers).toString()).output("tiers");
      };

  /** Shows the order of its merges, and closes nothing before the end. */
  private static final Job IN_ORDER =
      Jobs.job(
          events -> {
            var keyed = events.watermarks(Event::timeMs, Duration.ofHours(1)).keyBy(Event::key);
            Aggregator<Event, String> all =
                Aggregator.of(String.class, event -> event.timeMs() + " ", String::concat);
            Map.of(
                    "sessions", Windows.sessions(Duration.ofMillis(150)),
                    "panes", Windows.sliding(Duration.ofSeconds(5), Jobs.SECOND))
                .forEach(
                    (name, windows) ->
                        keyed
                            .window(name, windows, Event::timeMs)
                            .aggregate(all, String.class, (key, window, times) -> times)
                            .output(name));
          });

  private static final Job THROWING =
      Jobs.job(
          events ->
              events
                  .filter(
                      event -> {
                        throw new IllegalStateException(new ClassNotFoundException("Driver"));
                      })
                  .output("out"));

  /** A job on two lanes, with a hash of all its digests and carries. */
  private static final class Run {
    final Program program;
    final SentInputs input;
    final LocalRun local;
    final List<String> rows = new ArrayList<>();
    long hash;

    Run(Job job, Semantics semantics) {
      program = Programs.compile(job, Map.of(), semantics, System::nanoTime);
      input = new SentInputs(program.inputs());
      local = new LocalRun(program, input.source(), 100, 16, 2);
      local.setOrigin(ORIGIN_MS);
    }

    Run batches(int count, IntConsumer send) throws IOException {
      for (int i = 0; i < count; i++) {
        send.accept((int) local.nextBatch());
        batch(false);
      }
      return this;
    }

    Run end() throws IOException {
      boolean last = false;
      while (!last) {
        last = batch(true);
      }
      local.close();
      return this;
    }

    private boolean batch(boolean ended) throws IOException {
      LocalRun.Batch batch = local.run(input, ended);
      input.clear();
      for (long digest : batch.workDigests()) {
        hash = hash * 31 + digest;
      }
      hash = hash * 31 + batch.outputDigest() + Arrays.hashCode(local.carry());
      for (OutputSchema output : program.outputs()) {
        batch.read(output).forEach(row -> rows.add(output.name() + row));
      }
      return batch.last();
    }
  }

  static long ofRandomJobs(Semantics semantics) throws IOException {
    long hash = 0;
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed * 7919L);
      Run run = new Run(RandomJob.of(random), semantics);
      IntConsumer send =
          batch ->
              RandomJob.input(random, batch, 0)
                  .forEach(item -> run.input.of(Item.class).add(batch % 2, item));
      hash = hash * 31 + run.batches(30, send).end().hash;
    }
    return hash;
  }

  static long ofWrongTimes(Semantics semantics) throws IOException {
    long hash = 0;
    for (long ageMs : new long[] {0, 40_000_000}) {
      Random random = new Random(ageMs);
      Run run = new Run(MIXED, semantics);
      run.local.setParameter("tiers", "{\"by_limit\": {\"100\": \"high\", \"20\": \"low\"}}");
      IntConsumer send =
          batch -> {
            if (batch % 200 < 80) {
              sendMixed(run, batch, -ageMs);
            } else if (batch % 200 == 80) {
              long wrongMs = ORIGIN_MS - ageMs + 100L * batch + random.nextInt(9_000_000);
              for (int i = 0; i < 120; i++) {
                run.input.named("fast").add(0, new Event(0, wrongMs));
              }
            }
          };
      hash = hash * 31 + run.batches(600, send).end().hash;
    }
    return hash;
  }

  static long ofThrows(Semantics semantics) throws IOException {
    Run run = new Run(THROWING, semantics);
    return run.batches(1, batch -> run.input.of(Event.class).add(0, new Event(1, 1))).end().hash;
  }

  private static void sendMixed(Run run, int batch, long shiftMs) {
    for (int key = 0; key < 3; key++) {
      long timeMs = ORIGIN_MS + shiftMs + 100L * batch - 130L * key;
      run.input.named("fast").add(0, new Event(batch % 20 == 0 ? key : key % 2, timeMs));
    }
    if (batch % 30 < 3) {
      run.input.named("slow").add(0, new Event(1, ORIGIN_MS + shiftMs + 100L * batch));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"V1", "V2", "V2_SIGNED_ZERO"})
  void theirBatchesReplayAsTheyRan(Semantics semantics) throws IOException {
    Properties golden = new Properties();
    try (InputStream in =
        ReleasedSemanticsTest.class.getResourceAsStream("/digests-ef2796fd.properties")) {
      golden.load(in);
    }

    assertThat(List.of(ofRandomJobs(semantics), ofWrongTimes(semantics), ofThrows(semantics)))
        .hasToString(golden.getProperty(semantics.name()));
  }

  @ParameterizedTest
  @EnumSource(names = {"V1", "V2"})
  void theirStateGoesOnWholeUnderTheLatest(Semantics semantics) throws IOException {
    Run steady = new Run(MIXED, semantics);
    steady.batches(140, batch -> sendMixed(steady, batch, -60_000)).end();
    Run before = new Run(MIXED, semantics);
    before.batches(75, batch -> sendMixed(before, batch, -60_000));
    Run after = new Run(MIXED, Semantics.LATEST);
    after.program.checkUpgrade(before.program.shape());
    after.local.restore(before.local.fullCheckpoint());
    before.local.close();

    after.batches(65, batch -> sendMixed(after, batch, -60_000)).end();

    after.rows.addAll(before.rows);
    assertThat(results(after)).hasSizeGreaterThan(1000).isEqualTo(results(steady));
  }

  /**
   * With one record in each batch nothing is merged before the shuffle, so that is the order which
   * the last release gave to joined sessions and to panes.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anyBatchesMergeAsTheLastReleaseDidOneRecordAtATime(int seed) throws IOException {
    Random random = new Random(seed);
    List<Event> events =
        random.ints(120, 0, 6000).mapToObj(ms -> new Event(ms % 2, ORIGIN_MS - ms)).toList();
    Run single = new Run(IN_ORDER, Semantics.V2);
    single.batches(120, batch -> single.input.of(Event.class).add(0, events.get(batch))).end();
    Run before = new Run(IN_ORDER, Semantics.V2);
    int moved = 20 * (seed - 1);
    before.batches(moved, batch -> before.input.of(Event.class).add(0, events.get(batch)));
    Run after = new Run(IN_ORDER, Semantics.LATEST);
    after.local.restore(before.local.fullCheckpoint());
    before.local.close();

    events.subList(moved, 120).forEach(event -> after.input.of(Event.class).add(0, event));

    assertThat(values(after.end())).hasSizeGreaterThan(20).isEqualTo(values(single));
  }

  /** Records come out of order, so that keys have many sessions, panes and pages at the move. */
  @ParameterizedTest
  @EnumSource(names = {"V1", "V2"})
  void stateOfAnyMomentGoesOnWhole(Semantics semantics) throws IOException {
    for (int seed = 0; seed < Integer.getInteger("takt.seeds", 3); seed++) {
      int moved = 1 + new Random(seed * 7919L).nextInt(99);
      assertThat(resultsAfterMove(semantics, Semantics.LATEST, moved, seed))
          .as("seed %d", seed)
          .hasSizeGreaterThan(500)
          .isEqualTo(resultsAfterMove(Semantics.LATEST, Semantics.LATEST, moved, seed));
    }
  }

  private static List<String> resultsAfterMove(Semantics from, Semantics to, int moved, int seed)
      throws IOException {
    Random random = new Random(seed);
    Run before = new Run(MIXED, from);
    before.batches(moved, batch -> sendShuffled(before, batch, random));
    Run after = new Run(MIXED, to);
    after.local.restore(before.local.checkpoint());
    before.local.close();
    after.batches(5, batch -> sendShuffled(after, batch, random));
    Run last = new Run(MIXED, to);
    last.local.restore(after.local.fullCheckpoint());
    after.local.close();
    last.batches(100 - moved, batch -> sendShuffled(last, batch, random)).end();
    last.rows.addAll(before.rows);
    last.rows.addAll(after.rows);
    return values(last).stream().filter(row -> !row.contains("-late")).toList();
  }

  private static void sendShuffled(Run run, int batch, Random random) {
    for (String source : List.of("fast", "fast", "fast", "slow")) {
      long timeMs = ORIGIN_MS + 100L * batch - random.nextInt(900);
      run.input.named(source).add(0, new Event(random.nextInt(3), timeMs));
    }
  }

  private static List<String> values(Run run) {
    return run.rows.stream().map(row -> row.replaceFirst("\\[\\d+,", "")).sorted().toList();
  }

  /** Without the late records, whose offsets start anew after the restore. */
  private static List<String> results(Run run) {
    return run.rows.stream().filter(row -> !row.contains("-late")).sorted().toList();
  }
}
