package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.connector.Semantics;
import takt.runtime.Lines.Line;
import takt.runtime.state.DropCounts;
import takt.runtime.state.KeyLookup;

class UpgradeTest {
  enum Level {
    LOW,
    HIGH
  }

  enum MoreLevels {
    NONE,
    HIGH,
    MIDDLE,
    LOW
  }

  record Old(int count, Level level) {}

  record Grown(String note, MoreLevels level, long extra, int count) {}

  record Shrunk(int count) {}

  record Retyped(String count, Level level) {}

  /** Shows each key's state before it changes it. */
  private static <S> Lines.Run start(StateSpec<S> spec, UnaryOperator<S> change) {
    return start(spec, change, Semantics.LATEST);
  }

  private static <S> Lines.Run start(
      StateSpec<S> spec, UnaryOperator<S> change, Semantics semantics) {
    return new Lines.Run(
        Lines.job(
            lines ->
                lines
                    .keyBy(String.class, Line::text)
                    .map(
                        spec,
                        String.class,
                        (line, state, context) -> {
                          S before = state.get();
                          state.set(change.apply(before));
                          return String.valueOf(before);
                        })),
        2,
        semantics);
  }

  @Test
  void otherCodeGoesOnWithTheLiveStateAndAnUndoneBatchRunsItsOwnCodeAgain() throws IOException {
    StateSpec<Long> spec = StateSpec.of("count", Long.class);
    Program adds = start(spec, count -> count == null ? 1 : count + 1).program;
    Program multiplies = start(spec, count -> 10 * count).program;
    assertThat(multiplies.sharesStateWith(adds.shape(), adds.stages(adds.firstCarry()))).isTrue();
    assertThat(old().program.sharesStateWith(adds.shape(), adds.stages(adds.firstCarry())))
        .isFalse();

    Lane before = adds.newLane(1, new Lines(1), ByteBufAllocator.DEFAULT);
    before.assign(BitSet.valueOf(new long[] {1}), new Routing(new int[1], 1), false);
    assertThat(shown(before, adds, 0)).isEqualTo("null");
    try (Lane lane = multiplies.newLaneAfter(before, 1, new Lines(1))) {
      for (int pass = 0; pass < 2; pass++) {
        assertThat(shown(lane, adds, 1)).isEqualTo("1");
        assertThat(shown(lane, adds, 2)).isEqualTo("2");
        assertThat(shown(lane, adds, 3)).isEqualTo("20");
        lane.undoAfter(0);
      }
    }
  }

  @Test
  void aListThatMovesToAnotherStageIsNotShared() {
    Program second = withListInStep(2);
    List<String> stages = second.stages(second.firstCarry());

    assertThat(withListInStep(2).sharesStateWith(second.shape(), stages)).isTrue();
    assertThat(withListInStep(1).sharesStateWith(second.shape(), stages)).isFalse();
    withListInStep(1).checkUpgrade(second.shape());
  }

  private static Program withListInStep(int owner) {
    Job job =
        Lines.job(
            lines -> {
              Stream<String> texts = lines.map(String.class, Line::text);
              for (int step = 1; step <= 2; step++) {
                var keyed = texts.keyBy(String.class, text -> text);
                texts =
                    (step == owner ? keyed.with(ListSpec.of("recent", Long.class)) : keyed)
                        .map(
                            StateSpec.of("step" + step, Long.class),
                            String.class,
                            (text, state, context) -> text);
              }
              return texts;
            });
    return new Lines.Run(job, 2, Semantics.LATEST).program;
  }

  /** Runs a batch of one line, and gives the value of its one row. */
  private static @Nullable Object shown(Lane lane, Program program, long batch) throws IOException {
    Step step = new Step(batch, 100, program.firstCarry(), Map.of());
    StageResult read =
        lane.runFirst(step, sinks -> sinks.apply(0).accept(batch, new byte[] {'a'}, 0, 1));
    StageResult keyed = lane.run(step, 1, read.shuffleBuffers());
    RowReader rows =
        new RowReader(program.outputs().get(0)).open(ByteBufUtil.getBytes(keyed.rows()));
    read.shuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
    read.rows().release();
    keyed.rows().release();
    assertThat(rows.next()).isTrue();
    return rows.get(rows.values().size() - 1);
  }

  private static Lines.Run old() {
    return start(
        StateSpec.of("levels", Old.class).expiringAfter(Duration.ofHours(1)),
        before -> new Old(before == null ? -5 : before.count() + 1, Level.LOW));
  }

  @Test
  void stateGainsFieldsAndConstantsByName() {
    Lines.Run old = old();
    old.batch("a", "a", "b");
    var spec = StateSpec.of("levels", Grown.class).expiringAfter(Duration.ofMinutes(1));
    Lines.Run grown = start(spec, before -> new Grown("new", MoreLevels.MIDDLE, 1, 2));
    grown.program.checkUpgrade(old.program.shape());
    grown.local.restore(old.local.checkpoint());
    assertThat(grown.read(grown.batch("a"), "out"))
        .containsExactly(List.of(new Grown(null, MoreLevels.LOW, 0, -4).toString()));

    Lines.Run again = start(spec, before -> before);
    again.local.restore(grown.local.checkpoint());
    assertThat(again.read(again.batch("a", "b"), "out"))
        .containsExactlyInAnyOrder(
            List.of(new Grown("new", MoreLevels.MIDDLE, 1, 2).toString()),
            List.of(new Grown(null, MoreLevels.LOW, 0, -5).toString()));
  }

  record Counts(Map<Level, Long> byLevel) {}

  record MoreCounts(Map<MoreLevels, Long> byLevel) {}

  @ParameterizedTest
  @CsvSource({"V2, '{LOW=1, HIGH=2}'", "V3, '{HIGH=2, LOW=1}'"})
  void aStoredMapIsReadInTheNewOrderOfItsConstants(Semantics semantics, String map) {
    Lines.Run old =
        start(
            StateSpec.of("counts", Counts.class),
            before -> new Counts(Map.of(Level.LOW, 1L, Level.HIGH, 2L)));
    old.batch("a");
    Lines.Run next = start(StateSpec.of("counts", MoreCounts.class), before -> before, semantics);
    next.program.checkUpgrade(old.program.shape());
    next.local.restore(old.local.checkpoint());

    assertThat(next.read(next.batch("a"), "out"))
        .containsExactly(List.of("MoreCounts[byLevel=" + map + "]"));
  }

  /** Each word has a key of its own at first, so only its origin keeps it in its place. */
  private static Lines.Run joiningWords(boolean splits) {
    Job job =
        (pipeline, options) -> {
          Stream<Line> lines = pipeline.source(Line.class);
          Stream<String> words =
              splits
                  ? lines.<String>flatMap(
                      String.class,
                      (line, out) -> List.of(line.text().split(" ", -1)).forEach(out::emit))
                  : lines.map(String.class, Line::text);
          var loop = words.iterate("words", 1, String.class, "");
          var joined =
              loop.records()
                  .keyBy(String.class, word -> word)
                  .map(StateSpec.of("unused", Long.class), String.class, (word, state, at) -> word)
                  .<String>flatMap(
                      String.class, (word, out) -> List.of(word, ".", " ").forEach(out::emit))
                  .keyBy(word -> 0)
                  .map(
                      StateSpec.of("joined", String.class),
                      String.class,
                      (word, state, context) -> {
                        state.set(state.orElse("") + word);
                        return state.orElse("");
                      })
                  .reduce("", (a, b) -> a.length() > b.length() ? a : b);
          loop.repeat(9, joined, (model, result, iteration) -> result)
              .output("out", String.class, model -> model);
        };
    return new Lines.Run(job, 3);
  }

  @Test
  void keptRecordsStayInOrderWithoutTheStepThatMadeSeveralOfOne() {
    Lines.Run old = joiningWords(true);
    old.batch("a b c d e f", "g", "h i j");
    old.batch();
    Lines.Run next = joiningWords(false);
    next.program.checkUpgrade(old.program.shape());
    next.local.restore(old.local.checkpoint());

    assertThat(next.read(next.batch(), "out"))
        .containsExactly(List.of("a. b. c. d. e. f. g. h. i. j. ".repeat(2)));
  }

  @Test
  void onlyAJobOfAnEarlierReleaseMayHaveNoIteration() {
    Job none =
        (pipeline, options) -> {
          var loop = pipeline.source(Line.class).iterate("lines", 1, Long.class, 0L);
          loop.repeat(0, loop.records().sum(1, (line, sums) -> {}), (model, sums, at) -> model);
        };

    assertThat(new Lines.Run(none, 1, Semantics.V2).batch("a").last()).isTrue();
    assertThatThrownBy(() -> new Lines.Run(none, 1)).hasMessageContaining("give at least 1");
  }

  record Item(long a) {}

  record Items(List<Item> all) {}

  record WideItem(long a, long b, long c, long d, long e) {}

  record WideItems(List<WideItem> all) {
    @Override
    public String toString() {
      return "" + all.stream().mapToLong(WideItem::a).sum();
    }
  }

  @Test
  void aValueThatHasGrownFarPastTheLimitComesBackWhenItsWriteIsUndone() throws IOException {
    Lines.Run old =
        start(
            StateSpec.of("items", Items.class),
            before -> new Items(Collections.nCopies(500_000, new Item(1))));
    old.batch("a");
    Program wide =
        start(StateSpec.of("items", WideItems.class), before -> new WideItems(List.of())).program;
    try (Lane lane = wide.newLane(16, new Lines(1), ByteBufAllocator.DEFAULT)) {
      lane.assign(BitSet.valueOf(new long[] {0xffff}), new Routing(new int[16], 1), false);
      old.local
          .checkpoint()
          .chunks()
          .forEach(chunk -> lane.restore(chunk.group(), Unpooled.wrappedBuffer(chunk.bytes())));
      for (int pass = 0; pass < 2; pass++) {
        assertThat(shown(lane, wide, 1)).isEqualTo("500000");
        assertThat(shown(lane, wide, 2)).isEqualTo("0");
        lane.undoAfter(0);
      }
    }
  }

  @Test
  void aKeyIsShownByTheExpiryUnderWhichItsCheckpointWasTaken() {
    var lasting = StateSpec.of("seen", Long.class).expiringAfter(Duration.ofHours(1));
    var brief = lasting.expiringAfter(Duration.ofMillis(200));
    for (StateSpec<Long> ran : List.of(lasting, brief)) {
      Lines.Run old = start(ran, before -> 1L);
      old.batch("a");
      Lines.Run next = start(ran.equals(brief) ? lasting : brief, before -> 1L);
      KeyLookup lookup = Programs.lookup(next.program.shape(), DropCounts.NONE, "seen", "a");
      old.local.checkpoint().chunks().stream()
          .filter(chunk -> chunk.group() == lookup.group(16))
          .forEach(chunk -> lookup.accept(chunk.group(), Unpooled.wrappedBuffer(chunk.bytes())));

      assertThat(lookup.result(10, 100)).isEqualTo(ran.equals(brief) ? null : 1L);
    }
  }

  private static void assertRefused(String name, Class<?> type, long expiryMs, String message) {
    Lines.Run old = old();
    old.batch("a");
    Lines.Run next = start(new StateSpec<>(name, type, expiryMs), before -> before);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> next.program.checkUpgrade(old.program.shape()))
        .withMessageContaining(message);
  }

  @Test
  void aChangeThatWouldLoseStateIsRefusedByName() {
    assertRefused(
        "levels",
        Shrunk.class,
        1,
        "levels.level was removed; keep it, or lose its values with --drop levels.level");
    assertRefused("levels", Retyped.class, 1, "levels.count changed from \"int\" to \"text\"");
    assertRefused("renamed", Old.class, 1, "'levels' was removed or renamed");
    Lines.Run old = old();
    old.batch("a");
    Lines.Run retyped = start(new StateSpec<>("levels", Retyped.class, 1), before -> before);
    assertThatThrownBy(() -> retyped.local.restore(old.local.checkpoint()))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("levels");
  }

  /** Loaded apart, as a user's jar is. */
  public static final class Guest implements Job {
    private enum Kind {
      ONE
    }

    private record Value(Kind kind, List<String> texts, long[] numbers) {}

    @Override
    @SuppressWarnings("unchecked")
    public void define(Pipeline pipeline, Options options) {
      Value value = new Value(Kind.ONE, List.of("a"), new long[1]);
      var given = pipeline.parameter("given", Value.class, value);
      try {
        pipeline
            .source((Class<Record>) Class.forName("takt.runtime.Lines$Line"))
            .map(Value.class, (line, context) -> context.get(given))
            .keyBy(Value.class, key -> key)
            .map(StateSpec.of("s", Value.class), Value.class, (v, state, c) -> state.orElse(v))
            .output("out");
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static WeakReference<ClassLoader> runGuest() throws Exception {
    ClassLoader host = UpgradeTest.class.getClassLoader();
    URL folder = UpgradeTest.class.getProtectionDomain().getCodeSource().getLocation();
    ClassLoader hidingGuest =
        new ClassLoader(null) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            if (name.startsWith(UpgradeTest.class.getName())) {
              throw new ClassNotFoundException(name);
            }
            return host.loadClass(name);
          }
        };
    try (var loader = new URLClassLoader(new URL[] {folder}, hidingGuest)) {
      Job job = (Job) loader.loadClass(Guest.class.getName()).getConstructor().newInstance();
      assertThat(job.getClass().getClassLoader() == loader).isTrue();
      Lines.Run run = new Lines.Run(job, 2);
      run.local.setParameter("given", "{\"kind\": \"ONE\", \"texts\": null, \"numbers\": [4]}");
      assertThat(run.read(run.batch("x"), "out").toString()).isEqualTo("[[ONE, null, [4]]]");
      run.program.checkUpgrade(run.program.shape());
      return new WeakReference<>(loader);
    }
  }

  @Test
  void aJobsClassesAreUnloadedOnceItIsGone() throws Exception {
    WeakReference<ClassLoader> loader = runGuest();
    for (int i = 0; i < 10 && loader.get() != null; i++) {
      System.gc();
    }
    assertThat(loader.get() == null).isTrue();
  }
}
