package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.connector.RecordSink;
import takt.runtime.Lines.Line;

/**
 * A job whose output shows any slip: its state depends on the order of records, varies in size,
 * expires and is cleared, and its steps throw after they have written and emitted. With its seeded
 * input, and a model that runs the same functions in one loop over hash maps.
 */
record TangledJob(long seed, int keys, int linesPerPartition) implements Job {
  static final int PARTITIONS = 7;
  static final long INTERVAL_MS = 100;
  private static final long WORDS_EXPIRY_MS = 650;
  private static final long SUMS_EXPIRY_MS = 1200;

  record Word(String word, long number) {}

  record Mark(long key, long hash) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    pipeline.rejectOn(Exception.class);
    var words =
        StateSpec.of("words", long[].class).expiringAfter(Duration.ofMillis(WORDS_EXPIRY_MS));
    var sums = StateSpec.of("sums", Long.class).expiringAfter(Duration.ofMillis(SUMS_EXPIRY_MS));
    Stream<Mark> marks =
        pipeline
            .source(Line.class)
            .<Word>flatMap(Word.class, (line, out) -> split(line.text(), out::emit))
            .keyBy(String.class, Word::word)
            .flatMap(words, Mark.class, (word, state, out) -> mark(word, state, out::emit));
    marks.outputWithOrigin("marks");
    marks
        .keyBy(Mark::key)
        .map(sums, Long.class, (mark, state, context) -> sum(mark, state))
        .outputWithOrigin("sums");
  }

  private void split(String line, Consumer<Word> out) {
    var random = new SplittableRandom(Long.parseLong(line));
    for (int left = random.nextInt(4); left > 0; left--) {
      out.accept(
          new Word("w".repeat(random.nextInt(3) * 5) + random.nextInt(keys), random.nextLong()));
    }
    failAtTimes(random.nextLong());
  }

  private void mark(Word word, State<long[]> state, Consumer<Mark> out) {
    long[] old = state.orElse(new long[0]);
    long[] longer = Arrays.copyOf(old, old.length + 1 + (int) (word.number() & 7));
    longer[old.length] = word.number();
    long hash = Arrays.hashCode(longer);
    if (hash % 7 == 0) {
      state.clear();
    } else if (hash % 7 != 1) {
      state.set(longer);
    }
    for (int i = 0; i < (hash & 3); i++) {
      out.accept(new Mark(Math.floorMod(hash + i / 2, keys), hash + i));
    }
    failAtTimes(hash >> 5);
  }

  private static long sum(Mark mark, State<Long> state) {
    long sum = state.orElse(0L) * 31 + mark.hash();
    state.set(sum);
    if (sum % 5 == 0) {
      state.clear();
    }
    failAtTimes(sum);
    return sum;
  }

  private static void failAtTimes(long number) {
    if (number % 23 == 0) {
      throw new IllegalStateException("unlucky");
    }
  }

  /** Offsets have gaps, which in one seed of four are too wide for a radix sort. */
  void read(long batch, int partition, RecordSink into) {
    var random = new SplittableRandom(seed * 1_000_003 + batch * 101 + partition);
    long gap = seed % 4 == 0 ? 1L << 42 : 3;
    long offset = batch * linesPerPartition * gap;
    for (int left = batch % 11 > 8 ? 0 : random.nextInt(linesPerPartition); left > 0; left--) {
      offset += 1 + random.nextLong(gap);
      byte[] line = Long.toString(random.nextLong()).getBytes(UTF_8);
      into.accept(offset, line, 0, line.length);
    }
  }

  /** Each batch's rows as sorted text, with no more of a reject than its origin. */
  List<List<String>> model(int batches) {
    Map<Object, Stamped> words = new HashMap<>();
    Map<Object, Stamped> sums = new HashMap<>();
    List<List<String>> all = new ArrayList<>();
    for (int b = 0; b < batches; b++) {
      long clockMs = b * INTERVAL_MS;
      List<String> rows = new ArrayList<>();
      for (int p = 0; p < PARTITIONS; p++) {
        String lead = "[" + b + ", " + p + ", ";
        read(
            b,
            p,
            (offset, bytes, start, length) -> {
              String origin = lead + offset;
              Runnable reject = () -> rows.add("rejects" + origin + "]");
              for (Word word :
                  TangledJob.<Word>attempt(out -> split(new String(bytes, UTF_8), out), reject)) {
                var list = new Draft<long[]>(words, word.word(), clockMs, WORDS_EXPIRY_MS);
                for (Mark mark :
                    TangledJob.<Mark>attempt(
                        out -> {
                          mark(word, list, out);
                          list.keep();
                        },
                        reject)) {
                  rows.add("marks" + origin + ", " + mark.key() + ", " + mark.hash() + "]");
                  var sum = new Draft<Long>(sums, mark.key(), clockMs, SUMS_EXPIRY_MS);
                  attempt(
                      out -> {
                        rows.add("sums" + origin + ", " + sum(mark, sum) + "]");
                        sum.keep();
                      },
                      reject);
                }
              }
            });
      }
      all.add(rows.stream().sorted().toList());
    }
    return all;
  }

  private static <T> List<T> attempt(Consumer<Consumer<T>> step, Runnable reject) {
    List<T> emitted = new ArrayList<>();
    try {
      step.accept(emitted::add);
      return emitted;
    } catch (IllegalStateException e) {
      reject.run();
      return List.of();
    }
  }

  private record Stamped(@Nullable Object value, long clockMs) {}

  private static final class Draft<S> implements State<S> {
    private final Map<Object, Stamped> map;
    private final Object key;
    private final long clockMs;
    private Stamped current;

    Draft(Map<Object, Stamped> map, Object key, long clockMs, long expiryMs) {
      this.map = map;
      this.key = key;
      this.clockMs = clockMs;
      Stamped old = map.get(key);
      current = old == null || clockMs - old.clockMs() >= expiryMs ? new Stamped(null, 0) : old;
    }

    void keep() {
      map.put(key, current);
    }

    @Override
    @SuppressWarnings("unchecked")
    public @Nullable S get() {
      return (S) current.value();
    }

    @Override
    public S orElse(S fallback) {
      return get() == null ? fallback : get();
    }

    @Override
    public void set(S value) {
      current = new Stamped(value, clockMs);
    }

    @Override
    public void clear() {
      current = new Stamped(null, 0);
    }
  }
}
