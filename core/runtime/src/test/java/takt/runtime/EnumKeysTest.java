package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.MapSpec;
import takt.api.StateSpec;
import takt.api.Windows;
import takt.api.connector.Semantics;
import takt.runtime.state.DropCounts;
import takt.runtime.state.KeyLookup;

/** Upgrades in which an enum that is a key, or part of one, gains constants or moves them. */
class EnumKeysTest {
  private static final int KEY_GROUPS = 16;

  enum First {
    A,
    B,
    C
  }

  /** Needs a third bit in a record's head. */
  enum Appended {
    A,
    B,
    C,
    D
  }

  enum Shuffled {
    H,
    C,
    G,
    A,
    F,
    D,
    E,
    B
  }

  record FirstKey(String shop, First one, boolean flag, First other, List<First> all) {}

  record HalfKey(String shop, First one, boolean flag, Appended other, List<Appended> all) {}

  record ShuffledKey(String shop, Shuffled one, boolean flag, Shuffled other, List<Shuffled> all) {}

  record FirstOuter(double zero, @Nullable FirstKey inner, Map<String, First> byName) {}

  record HalfOuter(double zero, @Nullable HalfKey inner, Map<String, Appended> byName) {}

  record ShuffledOuter(double zero, @Nullable ShuffledKey inner, Map<String, Shuffled> byName) {}

  /** A revision's class of keys, and the key for a constant's name. */
  record Keys<K>(Class<K> type, Function<String, K> of) {}

  private static FirstKey first(String name) {
    First own = First.valueOf(name);
    return new FirstKey("shop", own, true, own, Arrays.asList(null, own));
  }

  private static HalfKey half(String name) {
    Appended own = Appended.valueOf(name);
    First one = own == Appended.D ? First.A : First.valueOf(name);
    return new HalfKey("shop", one, true, own, Arrays.asList(null, own));
  }

  private static ShuffledKey shuffled(String name) {
    Shuffled own = Shuffled.valueOf(name);
    Shuffled one = own == Shuffled.D ? Shuffled.A : own;
    return new ShuffledKey("shop", one, true, own, Arrays.asList(null, own));
  }

  static Stream<List<Keys<?>>> histories() {
    return Stream.of(
        List.of(
            new Keys<>(First.class, First::valueOf),
            new Keys<>(Appended.class, Appended::valueOf),
            new Keys<>(Shuffled.class, Shuffled::valueOf)),
        List.of(
            new Keys<>(FirstKey.class, EnumKeysTest::first),
            new Keys<>(HalfKey.class, EnumKeysTest::half),
            new Keys<>(ShuffledKey.class, EnumKeysTest::shuffled)),
        List.of(
            new Keys<>(
                FirstOuter.class,
                n ->
                    new FirstOuter(
                        -0.0, n.equals("B") ? null : first(n), Map.of("k", First.valueOf(n)))),
            new Keys<>(
                HalfOuter.class,
                n ->
                    new HalfOuter(
                        0.0, n.equals("B") ? null : half(n), Map.of("k", Appended.valueOf(n)))),
            new Keys<>(
                ShuffledOuter.class,
                n ->
                    new ShuffledOuter(
                        0.0,
                        n.equals("B") ? null : shuffled(n),
                        Map.of("k", Shuffled.valueOf(n))))));
  }

  /** Counts each key's records so far, and in one window. */
  private static <K> Job counting(Keys<K> keys) {
    return (pipeline, options) -> {
      var keyed =
          pipeline.source(Lines.Line.class).keyBy(keys.type, line -> keys.of.apply(line.text()));
      keyed
          .aggregate(
              StateSpec.of("counts", Long.class),
              Aggregator.count(),
              String.class,
              EnumKeysTest::shown)
          .output("out");
      keyed
          .windowOnClock("w", Windows.tumbling(Duration.ofMillis(300)))
          .aggregate(Aggregator.count(), String.class, (key, window, count) -> shown(key, count))
          .output("windows");
    };
  }

  /** The last constant that the key names, and the count. */
  private static String shown(Object key, long count) {
    return key.toString().replaceAll("[^A-H]", "").replaceAll(".*(.)", "$1") + count;
  }

  private static Program compile(Job job, String storedShape) {
    return Programs.compile(
        job, Map.of(), Semantics.LATEST, DropCounts.NONE, storedShape, System::nanoTime);
  }

  private static final class Run {
    final Program program;
    final LocalRun local;

    Run(Program program) {
      this.program = program;
      local = new LocalRun(program, new Lines(1), 100, KEY_GROUPS, 3);
    }

    Run upgradedTo(Job job) {
      Run next = new Run(compile(job, program.shape()));
      next.program.checkUpgrade(program.shape());
      next.local.restore(local.checkpoint());
      return next;
    }

    LocalRun.Batch batch(String letters) throws IOException {
      return local.run(
          (partition, into) -> {
            for (int i = 0; i < letters.length(); i++) {
              into.accept(i, letters.getBytes(UTF_8), i, 1);
            }
          },
          false);
    }

    List<Object> rows(String letters, int output) throws IOException {
      List<Object> rows = new ArrayList<>();
      batch(letters).read(program.outputs().get(output)).forEach(rows::addAll);
      return rows;
    }
  }

  @ParameterizedTest
  @MethodSource("histories")
  void keysKeepTheirStateThroughTwoUpgrades(List<Keys<?>> keys) throws IOException {
    Run first = new Run(compile(counting(keys.get(0)), ""));
    first.batch("ABBCCC");
    Run second = first.upgradedTo(counting(keys.get(1)));
    assertThat(second.rows("ACD", 0)).containsExactlyInAnyOrder("A2", "C4", "D1");
    Run third = second.upgradedTo(counting(keys.get(2)));

    assertThat(third.rows("BDHE", 0)).containsExactlyInAnyOrder("B3", "D2", "H1", "E1");
    assertThat(third.rows("", 1)).containsExactlyInAnyOrder("A2", "B3", "C4", "D2", "E1", "H1");
  }

  /** A worker has the revision's own shape, or after a later upgrade only its keys. */
  @ParameterizedTest
  @MethodSource("histories")
  void aRevisionIsCompiledAgainAsItWasAdmitted(List<Keys<?>> keys) {
    Job job = counting(keys.get(2));
    String shape = compile(job, compile(counting(keys.get(0)), "").shape()).shape();

    assertThat(compile(job, "").shape()).isNotEqualTo(shape);
    assertThat(compile(job, shape).shape()).isEqualTo(shape);
    assertThat(compile(job, Programs.keysOf(shape)).shape()).isEqualTo(shape);
  }

  private static <A, B> Job twoStates(Class<A> first, Class<B> second) {
    return (pipeline, options) -> {
      var lines = pipeline.source(Lines.Line.class);
      lines
          .keyBy(first, first::cast)
          .map(StateSpec.of("a", Long.class), Long.class, (line, state, context) -> 0L)
          .output("a");
      lines
          .keyBy(second, second::cast)
          .map(StateSpec.of("b", Long.class), Long.class, (line, state, context) -> 0L)
          .output("b");
    };
  }

  enum Reversed {
    C,
    B,
    A
  }

  @Test
  void alsoIfTwoEnumsAreStoredAlike() {
    String first = compile(twoStates(First.class, First.class), "").shape();
    for (Job job :
        List.of(twoStates(First.class, Reversed.class), twoStates(Reversed.class, First.class))) {
      String shape = compile(job, first).shape();

      assertThat(compile(job, Programs.keysOf(shape)).shape()).isEqualTo(shape);
    }
  }

  @Test
  void aKeyIsLookedUpInChunksFromBeforeAndAfter() throws IOException {
    Run first = new Run(compile(counting(new Keys<>(FirstKey.class, EnumKeysTest::first)), ""));
    first.batch("CC");
    Run next = first.upgradedTo(counting(new Keys<>(ShuffledKey.class, EnumKeysTest::shuffled)));
    next.batch("EEE");
    List<LocalRun.Chunk> chunks = next.local.checkpoint().chunks();

    Map.of("C", 2L, "E", 3L)
        .forEach(
            (name, count) -> {
              String key =
                  "{'shop':'shop','one':'X','flag':true,'other':'X','all':[null,'X']}"
                      .replace("X", name)
                      .replace('\'', '"');
              KeyLookup lookup =
                  Programs.lookup(next.program.shape(), DropCounts.NONE, "counts", key);
              chunks.stream()
                  .filter(chunk -> chunk.group() == lookup.group(KEY_GROUPS))
                  .forEach(
                      chunk -> lookup.accept(chunk.group(), Unpooled.wrappedBuffer(chunk.bytes())));
              assertThat(lookup.result(1, 100)).isEqualTo(count);
            });
  }

  /** Counts in one key's map, whose entries last three batches. */
  private static <K> Job mapping(Keys<K> keys) {
    MapSpec<K, Long> spec =
        MapSpec.of("m", keys.type, Long.class).expiringAfter(Duration.ofMillis(300));
    return Lines.job(
        lines ->
            lines
                .keyBy(line -> 0)
                .with(spec)
                .map(
                    StateSpec.of("unused", Long.class),
                    String.class,
                    (line, state, context) -> {
                      K key = keys.of.apply(line.text());
                      Long before = state.map(spec).get(key);
                      long count = before == null ? 1 : before + 1;
                      state.map(spec).put(key, count);
                      return shown(key, count) + "/" + state.map(spec).size();
                    }));
  }

  @ParameterizedTest
  @MethodSource("histories")
  void soDoTheKeysOfAMapUntilTheyExpire(List<Keys<?>> keys) throws IOException {
    Run first = new Run(compile(mapping(keys.get(0)), ""));
    first.batch("AB");
    Run next = first.upgradedTo(mapping(keys.get(2)));

    assertThat(next.rows("AH", 0)).containsExactlyInAnyOrder("A2/2", "H1/3");
    for (int i = 0; i < 4; i++) {
      next.batch("");
    }
    assertThat(next.rows("BH", 0)).containsExactlyInAnyOrder("B1/1", "H1/2");
  }

  record Full(int a, short b, byte c, boolean d, boolean e, First f, First g, First h) {}

  record Overfull(int a, short b, byte c, boolean d, boolean e, First f, Appended g, First h) {}

  record ByFirst(Map<First, Long> all) {}

  record ByShuffled(Map<Shuffled, Long> all) {}

  @Test
  void whatWouldMoveAKeyIsRefused() {
    refused(Appended.class, First.class, "'counts' lost the constant D");
    refused(First.class, String.class, "'counts' changed from");
    refused(FirstKey.class, FirstOuter.class, "'counts' changed from");
    refused(Full.class, Overfull.class, "has room for only 3 constants in its field g");
    refused(ByFirst.class, ByShuffled.class, "add that enum's constants at its end");
  }

  private static <A, B> void refused(Class<A> older, Class<B> newer, String message) {
    String shape = compile(counting(new Keys<>(older, older::cast)), "").shape();
    Program next = compile(counting(new Keys<>(newer, newer::cast)), shape);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> next.checkUpgrade(shape))
        .withMessageContaining(message);
  }
}
