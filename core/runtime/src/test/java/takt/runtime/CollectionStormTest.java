package takt.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.MapSpec;
import takt.api.MapState;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.connector.Semantics;
import takt.runtime.state.DropCounts;
import takt.runtime.state.KeyLookup;

/** Lists and maps of all sizes beside plain ones, through rejects, undo, expiry and restores. */
class CollectionStormTest {
  private static final Duration LIFE = Duration.ofSeconds(2);
  private static final ListSpec<Item> LIST = ListSpec.of("list", Item.class).expiringAfter(LIFE);
  private static final MapSpec<String, Item> MAP =
      MapSpec.of("map", String.class, Item.class).expiringAfter(LIFE);

  /** For each key, the most elements that one step adds or removes. */
  private static final int[] BURSTS = {2, 3, 6, 20, 70, 200};

  record Item(long id, String text, BigDecimal amount, List<Long> tags) {
    static Item of(long id) {
      String text = "x".repeat((int) (id % 50 == 0 ? 600 : id % 20));
      return new Item(id, text, BigDecimal.valueOf(id, 2), id % 3 == 0 ? List.of(id) : List.of());
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<PlainCollections<String, Item>> plain =
      new ArrayList<>(
          Stream.generate(PlainCollections<String, Item>::new).limit(BURSTS.length).toList());
  private long digest;

  @Test
  void theyActAsPlainOnes() {
    storm(start(Semantics.V4), Semantics.V4, 150);
  }

  @Test
  void olderBatchesKeepTheirDigestsAndTheirStateGoesOn() {
    Lines.Run old = storm(start(Semantics.V3), Semantics.V3, 60);
    // As the release 721f7938 computes it.
    assertThat(digest).isEqualTo(-8553331427995581871L);
    storm(restored(old, Semantics.V4), Semantics.V4, 40);
  }

  @Test
  void aLaneShowsTheCommittedBatchWhileItRunsLaterOnes() throws IOException {
    Program program = start(Semantics.V4).program;
    BitSet all = new BitSet();
    all.set(0, 16);
    List<List<PlainCollections<String, Item>>> history = new ArrayList<>();
    try (Lane lane = program.newLane(16, new Lines(1), ByteBufAllocator.DEFAULT)) {
      lane.assign(all, new Routing(new int[16], 1), false);
      for (int batch = 0, committed = 0; batch < 60; batch++) {
        List<String> lines = randomLines();
        Lines.runOn(lane, new Step(batch, 100, program.firstCarry(), Map.of()), lines);
        var unused = expected(lines, 100L * batch);
        history.add(plain.stream().map(PlainCollections::copy).toList());
        committed = Math.max(committed, batch - random.nextInt(12));
        lane.committed(committed);
        for (int key = batch % 4; key < BURSTS.length; key += 4) {
          PlainCollections<String, Item> then = history.get(committed).get(key);
          List<Object> ids = new ArrayList<>();
          then.list().forEach(item -> ids.add(item.id()));
          assertThat(read(program, lane, "list", key, committed)).extracting("id").isEqualTo(ids);
          assertThat(read(program, lane, "map", key, committed))
              .extracting("value")
              .extracting("id")
              .isEqualTo(then.map().toMap().values().stream().map(Item::id).toList());
        }
      }
    }
  }

  private static List<?> read(Program program, Lane lane, String state, int key, long batch) {
    KeyLookup lookup = Programs.lookup(program.shape(), DropCounts.NONE, state, "" + key);
    lookup.accept(lane.readKey(state, lookup.key(), batch));
    return (List<?>) requireNonNull(lookup.result(batch, 100));
  }

  private Lines.Run storm(Lines.Run first, Semantics semantics, int batches) {
    Lines.Run run = first;
    for (int batch = 0; batch < batches; batch++) {
      if (batch % 3 == 0) {
        runAndUndo(run);
      }
      List<String> lines = randomLines();
      long clockMs = 100 * run.local.nextBatch();
      LocalRun.Batch result = run.batch(lines.toArray(String[]::new));
      assertThat(run.read(result, "out").stream().map(row -> row.get(0)))
          .containsExactlyInAnyOrderElementsOf(expected(lines, clockMs));
      digest = 31 * digest + result.workDigests().get(1);
      if (batch % 7 == 0) {
        assertShown(run, random.nextInt(BURSTS.length));
        run = restored(run, semantics);
      }
    }
    return run;
  }

  private void runAndUndo(Lines.Run run) {
    List<String> lines = randomLines();
    lines.add("0 -1");
    assertThatThrownBy(() -> run.batch(lines.toArray(String[]::new)))
        .hasMessageContaining("on purpose");
  }

  private List<String> randomLines() {
    List<String> lines = new ArrayList<>();
    for (int left = random.nextInt(40); left > 0; left--) {
      lines.add(random.nextInt(BURSTS.length) + " " + random.nextInt(1 << 30));
    }
    return lines;
  }

  private List<Object> expected(List<String> lines, long clockMs) {
    plain.forEach(each -> each.begin(clockMs, LIFE));
    List<Object> rows = new ArrayList<>();
    for (String line : lines) {
      PlainCollections<String, Item> copy = plain.get(keyOf(line)).copy();
      try {
        rows.add(play(line, copy.list(), copy.map()));
        plain.set(keyOf(line), copy);
      } catch (RejectedException expected) {
        // Its changes are dropped with the copy.
      }
    }
    return rows;
  }

  private void assertShown(Lines.Run run, int key) {
    List<Object> ids = new ArrayList<>();
    plain.get(key).list().forEach(item -> ids.add(item.id()));
    assertThat(shown(run, "list", key)).extracting("id").isEqualTo(ids);
    assertThat(shown(run, "map", key))
        .extracting("key")
        .isEqualTo(List.copyOf(plain.get(key).map().toMap().keySet()));
  }

  private static List<?> shown(Lines.Run run, String state, int key) {
    KeyLookup lookup = Programs.lookup(run.program.shape(), DropCounts.NONE, state, "" + key);
    run.local.checkpoint().chunks().stream()
        .filter(chunk -> chunk.group() == lookup.group(16))
        .forEach(chunk -> lookup.accept(chunk.group(), Unpooled.wrappedBuffer(chunk.bytes())));
    return (List<?>) requireNonNull(lookup.result(run.local.nextBatch() - 1, 100));
  }

  private static Lines.Run restored(Lines.Run from, Semantics semantics) {
    Lines.Run run = start(semantics);
    run.local.restore(from.local.checkpoint());
    LocalRun.Checkpoint unused = run.local.fullCheckpoint();
    return run;
  }

  private static Lines.Run start(Semantics semantics) {
    return new Lines.Run(
        Lines.job(
            lines ->
                lines
                    .keyBy(line -> keyOf(line.text()))
                    .with(LIST, MAP)
                    .map(
                        StateSpec.of("none", Long.class),
                        Long.class,
                        (line, state, context) ->
                            play(line.text(), state.list(LIST), state.map(MAP)))),
        1,
        semantics);
  }

  private static int keyOf(String line) {
    return line.charAt(0) - '0';
  }

  /** Takes the steps that a line's seed gives, and returns a hash of all that they saw. */
  private static long play(String line, ListState<Item> list, MapState<String, Item> map) {
    long seed = Long.parseLong(line.substring(2));
    if (seed < 0) {
      throw new JobFailedException("on purpose");
    }
    SplittableRandom steps = new SplittableRandom(seed);
    List<Object> seen = new ArrayList<>();
    for (int left = steps.nextInt(5); left > 0; left--) {
      play(steps, BURSTS[keyOf(line)], list, seen);
      play(steps, BURSTS[keyOf(line)], map, seen);
    }
    if (steps.nextInt(8) == 0) {
      throw new RejectedException("no");
    }
    return seen.toString().hashCode();
  }

  private static void play(
      SplittableRandom steps, int burst, ListState<Item> list, List<Object> seen) {
    int kind = steps.nextInt(200);
    if (kind == 0) {
      list.clear();
    } else if (kind < 20) {
      int changes = steps.nextInt(burst);
      for (Iterator<Item> items = list.iterator(); items.hasNext(); ) {
        seen.add(intact(items.next()));
        for (; changes > 0 && steps.nextBoolean(); changes--) {
          change(steps, steps.nextBoolean(), list, seen);
        }
      }
    } else if (kind < 40 && !list.isEmpty()) {
      seen.add(intact(list.get(steps.nextInt(list.size()))));
    } else {
      for (int left = steps.nextInt(burst); left > 0; left--) {
        change(steps, kind < 140, list, seen);
      }
    }
    seen.add(list.size());
  }

  private static void change(
      SplittableRandom steps, boolean adds, ListState<Item> list, List<Object> seen) {
    if (adds) {
      list.add(Item.of(steps.nextInt(10_000)));
    } else if (!list.isEmpty()) {
      seen.add(intact(list.removeFirst()));
    }
  }

  private static void play(
      SplittableRandom steps, int burst, MapState<String, Item> map, List<Object> seen) {
    int kind = steps.nextInt(100);
    if (kind == 0) {
      map.clear();
    } else if (kind < 10) {
      map.toMap().forEach((name, item) -> seen.add(name + intact(item)));
    }
    for (int left = steps.nextInt(2 + burst / 8); left > 0; left--) {
      int number = steps.nextInt(2 * burst);
      String name = "name".repeat(number % 4) + number;
      Item item = map.get(name);
      seen.add(item == null ? -1 : intact(item));
      if (kind < 70) {
        map.put(name, Item.of(steps.nextInt(10_000)));
      } else {
        map.remove(name);
      }
    }
    seen.add(map.size());
  }

  private static long intact(Item item) {
    return item.equals(Item.of(item.id())) ? item.id() : -2;
  }
}
