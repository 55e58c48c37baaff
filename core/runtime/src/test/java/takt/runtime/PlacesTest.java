package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Timer;
import takt.api.Windows;
import takt.api.connector.Semantics;
import takt.runtime.rows.Places;

/** The order that the hidden columns give the rows of a batch. */
class PlacesTest {
  private static final StateSpec<Long> COUNT = StateSpec.of("count", Long.class);

  /** {@code nth} counts what was made for the key, and {@code note} sorts the other way round. */
  record Item(String note, String key, long nth) {
    static Item next(String key, State<Long> count) {
      count.set(count.orElse(0L) + 1);
      return of(key, count.orElse(0L));
    }

    static Item of(String key, long nth) {
      return new Item("n" + (999_999 - nth), key, nth);
    }
  }

  record Seen(long turn, String key, long nth) {}

  enum Shape {
    KEYED(
        in ->
            in.keyBy(String.class, Item::key)
                .map(COUNT, Item.class, (i, n, at) -> Item.next(i.key, n))),
    FLAT_MAPS(
        in ->
            in.flatMap(Item.class, (item, out) -> List.of(item, item).forEach(out::emit))
                .keyBy(String.class, Item::key)
                .flatMap(
                    COUNT,
                    Item.class,
                    (item, count, out) -> {
                      out.emit(Item.next(item.key, count));
                      out.emit(Item.next(item.key, count));
                    })),
    SPLIT_KEYS(
        in ->
            in.keyBy(String.class, Item::key)
                .scan(
                    COUNT,
                    new Tally<Item, Long>(0L, (item, at) -> 1L, Long::sum),
                    Item.class,
                    (item, nth) -> Item.of(item.key, nth))),
    UNION(
        in -> {
          Stream<Item> made = FLAT_MAPS.steps.apply(in);
          return made.filter(i -> i.nth % 3 == 0).union(made.filter(i -> i.nth % 3 != 0));
        }),
    CONNECTED(
        in ->
            in.keyBy(String.class, Item::key)
                .connect(in.filter(item -> item.nth % 2 == 0).keyBy(String.class, Item::key))
                .flatMap(
                    COUNT,
                    Item.class,
                    (item, count, out) -> out.emit(Item.next(item.key, count)),
                    (item, count, out) -> out.emit(Item.next(item.key, count)))),
    WINDOWS(
        in ->
            in.keyBy(String.class, Item::key)
                .window(
                    "w", Windows.sliding(Duration.ofMillis(40), Duration.ofMillis(20)), Item::nth)
                .aggregate(Aggregator.count(), Item.class, (k, w, n) -> Item.of(k, w.endMs()))),
    TIMERS(
        in ->
            in.keyBy(String.class, Item::key)
                .process(COUNT, Item.class, PlacesTest::setTimers, PlacesTest::setEarlierTimer));

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<Stream<Item>, Stream<Item>> steps;

    Shape(Function<Stream<Item>, Stream<Item>> steps) {
      this.steps = steps;
    }

    /** Writes the stream with and without its origins, and what a keyed step after it sees. */
    Job job() {
      return (pipeline, options) -> {
        Stream<Item> made =
            steps.apply(
                pipeline
                    .source(Lines.Line.class)
                    .map(Item.class, (line, at) -> Item.of(line.text(), at.offset()))
                    .watermarks(Item::nth, Duration.ofMillis(1), Duration.ofSeconds(10)));
        made.output("out");
        made.outputWithOrigin("shown");
        made.keyBy(item -> 0L)
            .map(
                StateSpec.of("turn", Long.class),
                Seen.class,
                (item, turn, at) -> new Seen(Item.next("", turn).nth, item.key, item.nth))
            .output("seen");
      };
    }
  }

  private static void setTimers(Item item, State<Long> count, KeyContext<String, Item> key) {
    key.emit(Item.next(item.key, count));
    key.set(Timer.atClock(item.nth % 3 * 500));
    key.set(Timer.atClock(Long.MAX_VALUE));
    key.set(Timer.atEventTime(1_000 + item.nth % 4));
    key.set(Timer.atEventTime(Long.MAX_VALUE));
  }

  /** After the input's end, each of these takes a further round. */
  private static void setEarlierTimer(
      Timer timer, State<Long> count, KeyContext<String, Item> key) {
    assertThat(key.offset()).isEqualTo(timer.timeMs());
    key.emit(Item.next(key.key(), count));
    if (timer.timeMs() > 995 && timer.timeMs() <= 1_000) {
      key.set(Timer.atEventTime(timer.timeMs() - 1));
      key.set(Timer.atClock(timer.timeMs() - 2));
    }
  }

  private static String[] input() {
    return IntStream.range(0, 300)
        .mapToObj(i -> "key".repeat(1 + i * i % 7))
        .toArray(String[]::new);
  }

  @ParameterizedTest
  @EnumSource
  void placesOrderRowsAsAKeyedStepSeesThemAndEachKeysAsTheyWereEmitted(Shape shape) {
    for (int lanes : new int[] {1, 3, 16}) {
      Lines.Run run = new Lines.Run(shape.job(), lanes);
      run.local.splitEagerly();
      List<List<Object>> all = new ArrayList<>();
      for (LocalRun.Batch batch : List.of(run.batch(input()), run.batch())) {
        List<List<Object>> seen =
            run.read(batch, "seen").stream()
                .sorted(Comparator.comparing(row -> (Long) row.get(0)))
                .map(row -> row.subList(1, 3))
                .toList();
        assertThat(inOrder(run, batch, "out")).map(row -> row.subList(1, 3)).isEqualTo(seen);
        assertThat(inOrder(run, batch, "shown")).map(row -> row.subList(4, 6)).isEqualTo(seen);
        all.addAll(seen);
      }
      assertThat(all).hasSizeGreaterThan(50);
      for (String key : input()) {
        assertThat(all.stream().filter(row -> row.get(0).equals(key)).map(row -> (Long) row.get(1)))
            .isSorted();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSorterGivesRowsInTheOrderOfTheirPlacesHoweverLittleMemoryItHas(Shape shape)
      throws Exception {
    Lines.Run run = new Lines.Run(shape.job(), 5);
    run.local.splitEagerly();
    for (LocalRun.Batch batch : List.of(run.batch(input()), run.batch())) {
      for (long memoryBytes : new long[] {1, 100_000, 1 << 26}) {
        List<byte[]> shelved = new ArrayList<>();
        ByteArrayOutputStream sorted = new ByteArrayOutputStream();
        RowSorter.Shelf shelf =
            bytes -> {
              shelved.add(bytes);
              return () -> bytes;
            };
        RowSorter sorter = new RowSorter(Set.of("out", "shown"), memoryBytes, shelf, sorted::write);
        sorter.add(batch.rows());
        sorter.finish();
        for (String output : List.of("out", "shown")) {
          assertThat(asStored(schema(run, output), sorted.toByteArray()))
              .isEqualTo(inOrder(run, batch, output));
        }
        assertThat(asStored(schema(run, "seen"), sorted.toByteArray())).isEmpty();
        if (memoryBytes != 100_000) {
          assertThat(shelved.isEmpty()).isEqualTo(memoryBytes > 1 || sorted.size() == 0);
        }
      }
    }
  }

  @Test
  void aSorterPassesRowsWithoutPlacesOnAsTheyAre() throws Exception {
    ByteArrayOutputStream taken = new ByteArrayOutputStream();
    RowSorter sorter = new RowSorter(Set.of("out"), 1, bytes -> () -> bytes, taken::write);
    sorter.add(HexFormat.of().parseHex(GOLDEN_V1));
    sorter.finish();
    assertThat(HexFormat.of().formatHex(taken.toByteArray())).isEqualTo(GOLDEN_V1);
  }

  private static List<List<Object>> asStored(OutputSchema output, byte[] rows) {
    List<List<Object>> all = new ArrayList<>();
    for (RowReader reader = new RowReader(output).open(rows); reader.next(); ) {
      all.add(reader.values());
    }
    return all;
  }

  @Test
  void aTimerOfALaterRoundShowsItsTimeAsItsOffsetAsItDidBefore() {
    List<List<List<Object>>> shown = new ArrayList<>();
    for (Semantics semantics : List.of(Semantics.V3, Semantics.V4)) {
      Lines.Run run = new Lines.Run(Shape.TIMERS.job(), 2, semantics);
      run.batch(input());
      shown.add(run.read(run.batch(), "shown"));
    }
    assertThat(shown.get(1)).containsExactlyInAnyOrderElementsOf(shown.get(0));
    assertThat(shown.get(1)).map(row -> row.subList(1, 3)).contains(List.of(-1L, 996L));
  }

  @Test
  void theLoadOfAnIterativeJobKeepsTheOrderOfItsBatches() throws Exception {
    Job job =
        (pipeline, options) -> {
          Stream<Item> made =
              Shape.KEYED.steps.apply(
                  pipeline.source(Lines.Line.class).map(Item.class, line -> Item.of("key", 0)));
          made.output("out");
          var loop = made.iterate("kept", 1, Long.class, 0L);
          loop.repeat(1, loop.records().sum(1, (item, sums) -> sums.add(0, 1)), (m, s, i) -> m);
        };
    Lines.Run run = new Lines.Run(job, 2);
    var rows = new ByteArrayOutputStream();
    for (long offset : new long[] {0, 1}) {
      LocalRun.Input input = (partition, into) -> into.accept(offset, new byte[1], 0, 1);
      rows.writeBytes(run.local.run(new int[] {0, 1}, input, false).rows());
    }
    assertThat(inOrder(schema(run, "out"), rows.toByteArray()))
        .map(row -> row.get(2))
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void aReplayThatEmitsInAnotherOrderHasAnotherWorkDigest() {
    List<LocalRun.Batch> batches = new ArrayList<>();
    for (List<Long> order : List.of(List.of(1L, 2L), List.of(2L, 1L))) {
      Job job = Lines.job(in -> in.flatMap(Long.class, (line, out) -> order.forEach(out::emit)));
      batches.add(new Lines.Run(job, 1).batch("a"));
    }
    assertThat(batches.get(0).outputDigest()).isEqualTo(batches.get(1).outputDigest());
    assertThat(batches.get(0).workDigests()).isNotEqualTo(batches.get(1).workDigests());
  }

  @Test
  void rowsThatShowTheirPlacesCostTwoBytesABlock() {
    Job job =
        (pipeline, options) ->
            Shape.KEYED
                .steps
                .apply(pipeline.source(Lines.Line.class).map(Item.class, l -> Item.of(l.text(), 0)))
                .outputWithOrigin("out");
    assertThat(new Lines.Run(job, 1).batch(input()).rows())
        .hasSize(new Lines.Run(job, 1, Semantics.V3).batch(input()).rows().length + 2);
  }

  private static final Job TWICE =
      Lines.job(in -> in.flatMap(Long.class, (line, out) -> List.of(9L, 7L).forEach(out::emit)));

  private static final String GOLDEN_V1 = "0109000000036f75740400020e22";
  private static final String GOLDEN_V2 =
      "0221000000036f75740400070200000000000300000001000c05000000000201000a00020e22";

  @Test
  void blocksHaveTheirGoldenBytes() {
    assertThat(hex(new Lines.Run(TWICE, 1, Semantics.V3)) + " " + hex(new Lines.Run(TWICE, 1)))
        .isEqualTo(GOLDEN_V1 + " " + GOLDEN_V2);
  }

  private static String hex(Lines.Run run) {
    return HexFormat.of().formatHex(run.batch("a", "b").rows());
  }

  @Test
  void readersPassOverHiddenColumnsThatTheyDoNotKnowAndPublishersRefuseThem() {
    OutputSchema out = schema(new Lines.Run(TWICE, 1), "out");
    byte[] rows = HexFormat.of().parseHex(GOLDEN_V2);
    // The flag of the paths becomes one of a later release.
    rows[11] = 0b1011;
    assertThat(asStored(out, rows)).map(row -> row.get(0)).containsExactly(9L, 7L, 9L, 7L);
    assertThatThrownBy(() -> inOrder(out, rows)).hasMessageContaining("unknown to this release");
  }

  @Test
  void damagedPlacesAreReportedOrStayInBounds() {
    OutputSchema out = schema(new Lines.Run(TWICE, 1), "out");
    int refused = 0;
    for (int bit = 0; bit < 4 * GOLDEN_V2.length(); bit++) {
      byte[] rows = HexFormat.of().parseHex(GOLDEN_V2);
      rows[bit / 8] ^= (byte) (1 << (bit % 8));
      try {
        inOrder(out, rows);
      } catch (DamagedDataException expected) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(GOLDEN_V2.length());
  }

  @Test
  void rowsThatAreLeftOfADifferenceKeepTheirPlaces() {
    Lines.Run run = new Lines.Run(TWICE, 1);
    byte[] first = new Lines.Run(TWICE, 1).batch("a").rows();
    byte[] rest = RowDifference.of(run.batch("a", "b").rows(), List.of(first)).orElseThrow();
    List<List<Long>> left = new ArrayList<>();
    for (RowReader row = RowReader.withPlaces(schema(run, "out")).open(rest); row.next(); ) {
      left.add(LongStream.of(placeOf(row)).boxed().toList());
    }
    assertThat(left).containsExactly(List.of(0L, 0L, 1L, 0L), List.of(0L, 0L, 1L, 1L));
  }

  private static OutputSchema schema(Lines.Run run, String output) {
    return run.program.outputs().stream()
        .filter(o -> o.name().equals(output))
        .findAny()
        .orElseThrow();
  }

  private static List<List<Object>> inOrder(Lines.Run run, LocalRun.Batch batch, String output) {
    return inOrder(schema(run, output), batch.rows());
  }

  private static List<List<Object>> inOrder(OutputSchema output, byte[] rows) {
    record Placed(long[] place, List<Object> values) {}
    List<Placed> all = new ArrayList<>();
    for (RowReader reader = RowReader.withPlaces(output).open(rows); reader.next(); ) {
      all.add(new Placed(placeOf(reader), reader.values()));
    }
    all.sort(Comparator.comparing(Placed::place, Arrays::compare));
    return all.stream().map(Placed::values).toList();
  }

  private static long[] placeOf(RowReader reader) {
    Places places = Objects.requireNonNull(reader.places());
    int row = reader.index();
    return LongStream.concat(
            LongStream.of(places.part(), places.partition(row), places.offset(row)),
            IntStream.range(0, places.pathWords(row)).mapToLong(i -> places.pathWord(row, i)))
        .toArray();
  }
}
