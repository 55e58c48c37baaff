package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.KeyContext;
import takt.api.ListSpec;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.api.Windows;
import takt.runtime.Lines.Line;
import takt.runtime.disk.MemoryDisk;
import takt.runtime.disk.StateRoom;

/** Single batches whose records, timers, windows or expiry touch several times the memory. */
class OversizedBatchTest {
  private static final int GROUPS = 64;
  private static final int KEYS = 15_000;
  private static final long LIMIT_BYTES = 3 << 20;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final ListSpec<Long> PAST =
      ListSpec.of("past", Long.class).expiringAfter(SECOND.multipliedBy(3));

  private final MemoryDisk disk = new MemoryDisk();
  private final StateRoom room = StateRoom.of(LIMIT_BYTES, disk);
  private final Program program =
      Programs.compile((pipeline, options) -> define(pipeline), Map.of());
  private final Lane small = newLane(room);
  private long mostBytes;

  private void define(Pipeline pipeline) {
    var byKey = pipeline.source(Line.class).keyBy(line -> Long.parseLong(line.text()));
    byKey
        .with(PAST)
        .process(
            StateSpec.of("none", Long.class),
            Long.class,
            (Line line, State<Long> state, KeyContext<Long, Long> context) -> {
              grow(state, context);
              context.set(Timer.atClock(context.clockMs() + 1500));
            },
            (timer, state, context) -> grow(state, context))
        .output("sizes");
    int number = 0;
    for (Windows windows :
        List.of(
            Windows.tumbling(SECOND.multipliedBy(2)),
            Windows.sliding(SECOND.multipliedBy(4), SECOND),
            Windows.sessions(SECOND.multipliedBy(2)))) {
      byKey
          .windowOnClock("counts" + number, windows)
          .aggregate(
              Aggregator.sum(line -> line.text().length()),
              Long.class,
              (key, window, sum) -> key + sum)
          .output("sums" + number++);
    }
  }

  private void grow(State<Long> state, KeyContext<Long, Long> context) {
    for (int i = 0; i < 20; i++) {
      state.list(PAST).add(context.key() * i);
    }
    context.emit(state.list(PAST).get(1) + state.list(PAST).size());
    mostBytes = Math.max(mostBytes, room.memoryBytes());
  }

  @Test
  void theyStayWithinTheMemoryAndCanBeUndone() throws IOException {
    Lane large = newLane(StateRoom.unlimited());
    for (long batch = 0; batch < 5; batch++) {
      run(small, batch);
      small.undoAfter(batch - 1);
      assertThat(run(small, batch)).isEqualTo(run(large, batch));
      long inMemoryBytes = -room.diskBytes();
      for (int group = 0; group < GROUPS; group++) {
        inMemoryBytes += small.stateBytes(group);
      }
      assertThat(Math.max(mostBytes, inMemoryBytes)).isLessThan(2 * LIMIT_BYTES);
      small.committed(batch);
    }
  }

  private Lane newLane(StateRoom in) {
    Lane made = program.newLane(GROUPS, new Lines(1), ByteBufAllocator.DEFAULT);
    made.keepIn(in);
    assignAll(made);
    return made;
  }

  private static void assignAll(Lane to) {
    BitSet all = new BitSet();
    all.set(0, GROUPS);
    to.assign(all, new Routing(new int[GROUPS], 1), false);
  }

  private List<Long> run(Lane on, long batch) throws IOException {
    Step step = new Step(batch, SECOND.toMillis(), program.firstCarry(), Map.of());
    StageResult read =
        on.runFirst(
            step,
            sinks -> {
              var sink = sinks.apply(0);
              for (int key = 0; batch == 0 && key < KEYS; key++) {
                byte[] line = Integer.toString(key).getBytes(UTF_8);
                sink.accept(key, line, 0, line.length);
              }
            });
    StageResult keyed = on.run(step, 1, read.shuffleBuffers());
    for (StageResult result : List.of(read, keyed)) {
      result.allShuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
      result.rows().release();
    }
    return List.of(keyed.workDigest(), keyed.outputDigest());
  }
}
