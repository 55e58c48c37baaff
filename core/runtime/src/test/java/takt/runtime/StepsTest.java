package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.RejectedException;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.api.connector.Semantics;
import takt.runtime.Lines.Line;

class StepsTest {
  private static final StateSpec<Long> COUNTS = StateSpec.of("counts", Long.class);

  private static long count(State<Long> state) {
    state.set(state.orElse(0L) + 1);
    return state.orElse(-1L);
  }

  @ParameterizedTest
  @CsvSource({"V2, '[1]'", "V3, '[1, 2, 3, 4]'"})
  void aListsIteratorGoesOnAfterTheListWasEmpty(Semantics semantics, String expected) {
    var spec = ListSpec.of("queue", Long.class);
    Job job =
        Lines.job(
            lines ->
                lines
                    .keyBy(line -> 0)
                    .with(spec)
                    .map(
                        COUNTS,
                        String.class,
                        (line, state, context) -> {
                          ListState<Long> queue = state.list(spec);
                          List<Long> seen = new ArrayList<>();
                          queue.add(1L);
                          for (long each : queue) {
                            seen.add(each);
                            if (each == 2) {
                              queue.clear();
                            } else {
                              queue.removeFirst();
                            }
                            if (each < 4) {
                              queue.add(each + 1);
                            }
                          }
                          return seen.toString();
                        }));
    Lines.Run run = new Lines.Run(job, 1, semantics);
    assertThat(run.read(run.batch("a"), "out")).containsExactly(List.of(expected));
  }

  /** There are 2^40 ways through this job. Each record takes four, in the order of the unions. */
  @Test
  void manyUnionsInARowKeepEveryRecordAndItsOrder() {
    Job job =
        Lines.job(
            lines -> {
              Stream<String> all = lines.map(String.class, Line::text);
              for (int i = 0; i < 40; i++) {
                int bit = i;
                boolean forks = i == 10 || i == 30;
                Predicate<String> left = text -> (text.charAt(0) >> bit % 4 & 1) == 0;
                Stream<String> second = all.filter(text -> forks || !left.test(text));
                all =
                    all.filter(text -> forks || left.test(text))
                        .map(String.class, text -> forks ? text + "<" : text)
                        .union(second.map(String.class, text -> forks ? text + ">" : text));
              }
              return all.keyBy(text -> 0)
                  .map(COUNTS, String.class, (text, state, context) -> count(state) + text);
            });
    Lines.Run run = new Lines.Run(job, 2);
    assertThat(run.read(run.batch("b", "a"), "out"))
        .extracting(row -> row.get(0))
        .containsExactlyInAnyOrder("1b<<", "2b<>", "3b><", "4b>>", "5a<<", "6a<>", "7a><", "8a>>");
  }

  private static Lines.Run failingAfterCount(Runnable failure) {
    return new Lines.Run(
        Lines.job(
            lines ->
                lines
                    .keyBy(line -> 0)
                    .map(
                        COUNTS,
                        Line.class,
                        (line, state, c) -> new Line(line.text() + count(state)))
                    .filter(
                        line -> {
                          if (line.text().startsWith("bad")) {
                            failure.run();
                          }
                          return true;
                        })),
        2);
  }

  private static int descend(int depth) {
    return depth < 0 ? 0 : descend(depth + 1) + 1;
  }

  @Test
  void aThrowRejectsTheRecordOnceAndLeavesTheStateAsItWas() {
    Map<String, Runnable> failures =
        Map.of(
            "too odd",
            () -> {
              throw new RejectedException("too odd");
            },
            "java.lang.AssertionError: no",
            () -> {
              throw new AssertionError("no");
            },
            "java.lang.ClassCastException: class java.lang.String cannot be cast to class"
                + " takt.runtime.Lines$Line",
            () -> ((Line) (Object) "text").text());
    failures.forEach(
        (reason, failure) -> {
          Lines.Run run = failingAfterCount(failure);
          LocalRun.Batch batch = run.batch("a", "bad", "b", "");
          assertThat(run.read(batch, "out")).containsExactly(List.of("a1"), List.of("b2"));
          assertThat(batch.rejects()).isEqualTo(2);
          assertThat(run.read(batch, "rejects"))
              .containsExactly(
                  List.of(0L, 0L, 3L, "the line is empty", ""),
                  List.of(0L, 0L, 1L, reason, "{\"text\":\"bad\"}"));
        });
  }

  @Test
  void aLackOfStackOrMemoryFailsTheJobAndNamesTheRecordEvenIfWrapped() {
    Map<String, Runnable> failures =
        Map.of(
            "StackOverflowError in takt.runtime.StepsTest.descend", () -> descend(0),
            "StackOverflowError",
                () -> CompletableFuture.runAsync(() -> descend(0), Runnable::run).join(),
            "OutOfMemoryError", () -> Arrays.fill(new long[Integer.MAX_VALUE], 1));
    failures.forEach(
        (error, failure) ->
            assertThatThrownBy(() -> failingAfterCount(failure).batch("a", "bad"))
                .isInstanceOf(JobFailedException.class)
                .hasMessageContainingAll(
                    "Stage 1 (counts)", "partition 0, offset 1", "bad", error));
  }

  @Test
  void aRecordIsNotBlamedForLackOfAClass() {
    assertThatThrownBy(
            () ->
                failingAfterCount(
                        () -> {
                          throw new NoClassDefFoundError("x/Y");
                        })
                    .batch("bad"))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("x/Y");
  }

  @Test
  void aFunctionCannotHideThatALaterStepThrew() {
    Job job =
        Lines.job(
            lines ->
                lines
                    .<String>flatMap(
                        String.class,
                        (line, out) -> {
                          out.emit("1");
                          try {
                            out.emit(line.text());
                          } catch (NumberFormatException e) {
                            out.emit("3");
                          }
                        })
                    .map(Long.class, text -> Long.valueOf(text)));
    Lines.Run run = new Lines.Run(job, 1);
    LocalRun.Batch batch = run.batch("x", "2");
    assertThat(run.read(batch, "out")).containsExactly(List.of(1L), List.of(2L));
    assertThat(batch.rejects()).isEqualTo(1);
  }

  @Test
  void aValueOverEightMegabytesIsRejectedAndOneUnderIsKept() {
    var spec = StateSpec.of("large", long[].class);
    Job job =
        Lines.job(
            lines ->
                lines
                    .keyBy(line -> 0)
                    .map(
                        spec,
                        Integer.class,
                        (line, state, context) -> {
                          int before = state.orElse(new long[0]).length;
                          state.set(new long[Integer.parseInt(line.text())]);
                          return before;
                        }));
    Lines.Run run = new Lines.Run(job, 1);
    LocalRun.Batch batch = run.batch("1000000", "1100000");
    assertThat(run.read(batch, "rejects").get(0).get(3)).asString().contains("limit is 8 MB");
    Lines.Run next = new Lines.Run(job, 2);
    next.local.restore(run.local.checkpoint());
    assertThat(next.read(next.batch("1"), "out")).containsExactly(List.of(1_000_000L));
  }

  @Test
  void expiredAndClearedKeysGiveBackTheirMemory() {
    var expiring = COUNTS.expiringAfter(Duration.ofSeconds(1));
    Job job =
        (pipeline, options) -> {
          var keyed = pipeline.source(Line.class).keyBy(String.class, Line::text);
          keyed.map(expiring, Long.class, (line, state, context) -> count(state));
          keyed.<Long, Long>flatMap(
              StateSpec.of("pairs", Long.class),
              Long.class,
              (line, state, out) -> {
                if (count(state) == 2) {
                  state.clear();
                }
              });
        };
    Lines.Run run = new Lines.Run(job, 2);
    String[] keys = IntStream.range(0, 3000).mapToObj(Integer::toString).toArray(String[]::new);
    run.batch(keys);
    run.batch(keys);
    run.local.checkpoint();
    assertThat(run.local.stateBytes()).isGreaterThan(200_000);
    for (int i = 0; i < 50; i++) {
      run.batch();
    }
    assertThat(run.local.stateBytes()).isZero();
    assertThat(run.program.stages(new byte[0])).containsExactly("source", "counts, pairs");
  }

  @Test
  void aKeyThatExpiresDuringACheckpointIsStillInIt() throws IOException {
    var spec = COUNTS.expiringAfter(Duration.ofMillis(200));
    Job job =
        Lines.job(
            lines ->
                lines.keyBy(line -> 0).map(spec, Long.class, (line, state, c) -> count(state)));
    Lines.Run restored = new Lines.Run(job, 1);
    Lane lane = restored.program.newLane(16, new Lines(1), ByteBufAllocator.DEFAULT);
    lane.assign(BitSet.valueOf(new long[] {0xFFFF}), new Routing(new int[16], 1), false);
    for (long batch = 0; batch < 20; batch++) {
      Step step = new Step(batch, 100, new byte[0], Map.of());
      int records = batch == 0 ? 1 : 0;
      List<ShuffleBuffer> shuffleBuffers =
          lane.runFirst(step, sinks -> sinks.apply(0).acceptAll(0, new byte[] {'a'}, 0, 1, records))
              .shuffleBuffers();
      lane.run(step, 1, shuffleBuffers).rows().release();
      shuffleBuffers.forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
      lane.committed(batch);
      if (batch == 0) {
        lane.beginCheckpoint(0, -1);
      }
    }
    List<LocalRun.Chunk> chunks = new ArrayList<>();
    Lane.ChunkSink sink =
        (group, chunk) -> {
          chunks.add(new LocalRun.Chunk(group, ByteBufUtil.getBytes(chunk)));
          chunk.release();
        };
    for (int calls = 1; !lane.continueCheckpoint(sink); calls++) {
      assertThat(calls).isLessThan(4);
    }
    restored.local.restore(new LocalRun.Checkpoint(0, new byte[0], Map.of(), chunks));
    assertThat(restored.read(restored.batch("a"), "out")).containsExactly(List.of(2L));
  }

  @Test
  void aDeltaHoldsOnlyWhatChanged() {
    Lines.Run run =
        new Lines.Run(
            Lines.job(
                lines ->
                    lines
                        .keyBy(String.class, Line::text)
                        .map(COUNTS, Long.class, (line, state, context) -> count(state))),
            1);
    run.batch(IntStream.range(0, 3000).mapToObj(Integer::toString).toArray(String[]::new));
    int full = run.local.checkpoint().chunks().size();
    run.batch("7");
    List<LocalRun.Chunk> chunks = run.local.checkpoint().chunks();
    assertThat(chunks).hasSize(full + 1);
    assertThat(chunks.get(full).bytes().length).isLessThan(80);
  }

  @Test
  void aDeltaHoldsWhatOnlyTimersChanged() throws IOException {
    Job job =
        Lines.job(
            lines ->
                lines
                    .keyBy(String.class, Line::text)
                    .<Long, Long>process(
                        COUNTS,
                        Long.class,
                        (line, state, context) -> {
                          context.emit(count(state));
                          context.set(Timer.atClock(context.clockMs() + 200));
                        },
                        (timer, state, context) -> count(state)));
    String[] keys = IntStream.range(0, 8).mapToObj(Integer::toString).toArray(String[]::new);
    LocalRun first = new Lines.Run(job, 1).local;
    byte[] line = String.join("", keys).getBytes(UTF_8);
    first.run((partition, into) -> into.acceptAll(0, line, 0, 1, keys.length), false);
    first.checkpoint();
    for (int batch = 1; batch < 5; batch++) {
      first.run((partition, into) -> {}, false);
    }
    Lines.Run restored = new Lines.Run(job, 1);
    restored.local.restore(first.checkpoint());
    assertThat(restored.read(restored.batch(keys), "out")).hasSize(8).containsOnly(List.of(3L));
  }

  @Test
  void anIterationSeesRepeatedRecordsInOrderAndStopsOnItsTest() {
    Job job =
        (pipeline, options) -> {
          var loop =
              pipeline
                  .source(Line.class)
                  .<String>flatMap(
                      String.class,
                      (line, out) -> List.of(line.text().split(" ", -1)).forEach(out::emit))
                  .iterate("words", 2, String.class, "");
          var longest =
              loop.records()
                  .keyBy(word -> 0)
                  .map(
                      StateSpec.of("joined", String.class),
                      String.class,
                      (word, state, context) -> {
                        state.set(state.orElse("") + word);
                        return state.orElse("");
                      })
                  .reduce("", (a, b) -> a.length() > b.length() ? a : b);
          loop.repeat(100, longest, (model, result, iteration) -> result)
              .until(model -> model.length() > 7)
              .output("out", String.class, model -> model);
        };
    Lines.Run run = new Lines.Run(job, 3);
    assertThat(run.batch("a b c", "x y", "d e").last()).isFalse();
    for (String expected : List.of("abcde", "abcdexy", "abcdexyabcde")) {
      LocalRun.Batch batch = run.batch();
      assertThat(run.read(batch, "out")).containsExactly(List.of(expected));
      assertThat(batch.last()).isEqualTo(expected.length() > 7);
    }
  }

  private static void assertRefused(Job job, Map<String, String> options, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Programs.compile(job, options))
        .withMessageContaining(message);
  }

  @Test
  void aMistakeInADefinitionIsRefusedByName() {
    assertRefused((pipeline, options) -> {}, Map.of(), "no input");
    assertRefused((p, o) -> p.source(Line.class, "txt"), Map.of(), "'txt' is not one of [text]");
    assertRefused((p, o) -> p.source(Line.class).output("rejects"), Map.of(), "built in");
    assertRefused((p, o) -> p.source(Line.class).output("a/b"), Map.of(), "'a/b' must have");
    assertRefused(Lines.job(lines -> lines), Map.of("slice", "3"), "no option 'slice'");
    assertRefused((p, o) -> o.integer("n", 1, 1, 9), Map.of("n", "0"), "from 1 to 9");
    assertRefused(
        (p, o) -> p.source(Line.class).iterate("kept", 1, Long.class, 0L), Map.of(), "no end");
    assertRefused(
        Lines.job(
            lines -> {
              lines.output("out");
              return lines;
            }),
        Map.of(),
        "'out' is used twice");
  }
}
