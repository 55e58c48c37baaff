package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyedStream;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Windows;
import takt.runtime.Lines.Line;

class ScanTest {
  private static final StateSpec<Long> TOTALS =
      StateSpec.of("totals", Long.class).expiringAfter(Duration.ofMillis(200));

  record Total(long amount, long total) {}

  /** How often the tally has taken a record's value. A split takes it twice. */
  private final AtomicLong valuesTaken = new AtomicLong();

  private long amount(Line line) {
    valuesTaken.incrementAndGet();
    if (line.text().endsWith("77")) {
      throw new RejectedException("unlucky");
    }
    return Long.parseLong(line.text().substring(1));
  }

  private static Total total(Line line, long total) {
    return new Total(Long.parseLong(line.text().substring(1)), total);
  }

  private static KeyedStream<String, Line> keyed(Stream<Line> lines) {
    return lines.keyBy(String.class, line -> line.text().substring(0, 1));
  }

  private Stream<Total> scan(Stream<Line> lines, BinaryOperator<Long> merge) {
    Tally<Line, Long> tally = new Tally<>(0L, (line, context) -> amount(line), merge);
    return keyed(lines).scan(TOTALS, tally, Total.class, ScanTest::total);
  }

  private Stream<Total> map(Stream<Line> lines) {
    return keyed(lines)
        .map(
            TOTALS,
            Total.class,
            (line, state, context) -> {
              long sum = state.orElse(0L) + amount(line);
              state.set(sum);
              return total(line, sum);
            });
  }

  private static String[] lines(SplittableRandom random, int count) {
    String[] lines = new String[count];
    for (int i = 0; i < count; i++) {
      lines[i] = (char) ('a' + random.nextInt(1 + random.nextInt(26))) + "" + random.nextInt(1000);
    }
    return lines;
  }

  /** Returns whether any key was split. */
  private boolean assertScanEqualsMap(int lanes, Function<Stream<Total>, Stream<?>> after) {
    Lines.Run plain = new Lines.Run(Lines.job(lines -> after.apply(map(lines))), 1);
    Lines.Run split = new Lines.Run(Lines.job(lines -> after.apply(scan(lines, Long::sum))), lanes);
    split.local.splitEagerly();
    SplittableRandom random = new SplittableRandom(lanes);
    long taken = 0;
    for (int count : new int[] {50_000, 3, 0, 0, 40, 20_000, 1}) {
      String[] lines = lines(random, count);
      LocalRun.Batch expected = plain.batch(lines);
      LocalRun.Batch actual = split.batch(lines);
      assertThat(actual.workDigests()).isEqualTo(expected.workDigests());
      assertThat(actual.outputDigest()).isEqualTo(expected.outputDigest());
      assertThat(actual.rejects()).isEqualTo(expected.rejects());
      taken += 2L * count;
    }
    return valuesTaken.get() > taken;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void aScanGivesTheRowsAndDigestsOfAMapHoweverItIsSplit(int lanes) {
    assertThat(assertScanEqualsMap(lanes, totals -> totals)).isEqualTo(lanes > 1);
  }

  /** Otherwise a hot key's few poison records would fail a job only while the key is split. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitKeysRecordsCountInTheSameBalancesAsTheOthers(boolean filtersLater) {
    Job job =
        Lines.job(
            lines -> {
              Stream<Total> totals = scan(lines, Long::sum);
              return filtersLater
                  ? totals
                      .keyBy(Total::amount)
                      .map(
                          StateSpec.of("none", Long.class), Long.class, (all, state, context) -> 1L)
                      .filter(one -> true)
                  : totals
                      .filter(all -> all.amount() < 500)
                      .map(Long.class, all -> 1 / all.amount());
            });
    String[] lines = lines(new SplittableRandom(1), 50_000);
    Errors whole = new Lines.Run(job, 1).batch(lines).errors();
    Lines.Run split = new Lines.Run(job, 5);
    split.local.splitEagerly();

    assertThat(split.batch(lines).errors().gates()).isNotEmpty().isEqualTo(whole.gates());
    assertThat(valuesTaken).hasValueGreaterThan(110_000);
  }

  @Test
  void aSplitKeysResultsMayGoOnToAWindow() {
    assertThat(
            assertScanEqualsMap(
                5,
                totals ->
                    totals
                        .keyBy(each -> each.total() % 3)
                        .windowOnClock("thirds", Windows.tumbling(Duration.ofMillis(200)))
                        .aggregate(
                            Aggregator.sum(Total::total),
                            Total.class,
                            (key, window, sum) -> new Total(key, sum))))
        .isTrue();
  }

  @Test
  void aSplitKeysResultsMayGoOnInBlocks() {
    assertThat(
            assertScanEqualsMap(
                5, totals -> totals.mapBlocks(64, Total.class, (block, context) -> block)))
        .isTrue();
  }

  @Test
  void aScanWhoseResultsSkipAStageIsNotSplit() {
    assertThat(
            assertScanEqualsMap(
                5,
                totals ->
                    totals
                        .union(keep(totals, "first"))
                        .keyBy(Total::amount)
                        .map(StateSpec.of("second", Long.class), Total.class, (t, s, c) -> t)))
        .isFalse();
  }

  private static Stream<Total> keep(Stream<Total> totals, String name) {
    return totals
        .keyBy(Total::amount)
        .map(StateSpec.of(name, Long.class), Total.class, (t, s, c) -> t);
  }

  @Test
  void aMergeThatDependsOnItsGroupingFailsTheJobInsteadOfGivingOtherResults() {
    Lines.Run run = new Lines.Run(Lines.job(lines -> scan(lines, (a, b) -> 31 * a + b)), 3);
    run.local.splitEagerly();
    run.batch("a1");
    assertThatThrownBy(() -> run.batch("a2", "a3", "a4"))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("The tally of 'totals'")
        .hasMessageContaining("associative");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRecordWhoseResultIsRejectedStillCounts(int lanes) {
    Job job =
        Lines.job(
            lines ->
                scan(lines, Long::sum)
                    .filter(
                        each -> {
                          if (each.amount() == 2) {
                            throw new RejectedException("two");
                          }
                          return true;
                        }));
    Lines.Run run = new Lines.Run(job, lanes);
    run.local.splitEagerly();
    LocalRun.Batch batch = run.batch("a1", "a2", "a77", "a3");
    assertThat(run.read(batch, "out")).containsExactly(List.of(1L, 1L), List.of(3L, 6L));
    assertThat(batch.rejects()).isEqualTo(2);
  }
}
