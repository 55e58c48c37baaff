package takt.sim.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;

/**
 * Splits lines into words, and folds each word's and then each bucket's history into a hash, so
 * that any record that is lost, repeated or out of order changes all later output of its key. It
 * has string keys, a one-to-many step, expiry, a parameter, two outputs, and user code that throws
 * after it has changed state.
 *
 * @param vocabulary how many different words there are
 */
public record WordCount(long vocabulary, long expiryMs) implements Workload, Job {
  private static final int BUCKETS = 61;

  public record Line(String text, long salt) {}

  public record Word(String text, long salt) {}

  public record History(long count, long hash) {}

  public record Seen(String word, long count, long hash) {}

  public record Folded(long bucket, long hash) {}

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    Parameter<Long> factor = pipeline.parameter("factor", Long.class, 31L);
    Stream<Seen> seen =
        pipeline
            .source(Line.class)
            .<Word>flatMap(
                Word.class,
                (line, out) -> words(line).forEach(text -> out.emit(new Word(text, line.salt()))))
            .keyBy(String.class, Word::text)
            .map(
                StateSpec.of("words", History.class).expiringAfter(Duration.ofMillis(expiryMs)),
                Seen.class,
                (word, state, context) -> {
                  History next = fold(state.orElse(new History(0, 0)), word.salt(), 31);
                  state.set(next);
                  if (isPoison(next)) {
                    throw new RejectedException("poison");
                  }
                  return new Seen(word.text(), next.count(), next.hash());
                });
    seen.outputWithOrigin("seen");
    seen.keyBy(word -> bucket(word.word()))
        .map(
            StateSpec.of("buckets", History.class),
            Folded.class,
            (word, state, context) -> {
              History next =
                  fold(state.orElse(new History(0, 0)), word.hash(), context.get(factor));
              state.set(next);
              return new Folded(bucket(word.word()), next.hash());
            })
        .outputWithOrigin("folded");
  }

  @Override
  public Line decode(long bits) {
    SplittableRandom random = new SplittableRandom(bits);
    if (random.nextInt(50) == 0) {
      throw new IllegalArgumentException("not a line");
    }
    List<String> words = new ArrayList<>();
    for (int left = random.nextInt(4); left > 0; left--) {
      words.add("é" + Long.toString(random.nextLong(1 + random.nextLong(vocabulary)), 36));
    }
    return new Line(String.join(" ", words), bits);
  }

  @Override
  public Optional<Map.Entry<String, String>> someParameter(RandomGenerator random) {
    return Optional.of(Map.entry("factor", Long.toString(2 * random.nextLong(1000) + 1)));
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new Loop(intervalMs);
  }

  private static List<String> words(Line line) {
    return line.text().isEmpty() ? List.of() : List.of(line.text().split(" ", -1));
  }

  private static History fold(History before, long value, long factor) {
    return new History(before.count() + 1, before.hash() * factor + value);
  }

  private static boolean isPoison(History history) {
    return history.hash() % 97 == 0;
  }

  private static long bucket(String word) {
    return Math.floorMod(word.hashCode(), BUCKETS);
  }

  private record Stamped(History history, long setAtMs) {}

  private final class Loop implements PlainLoop {
    private final long intervalMs;

    /** In the order in which they were last set. */
    private final LinkedHashMap<String, Stamped> words = new LinkedHashMap<>();

    private final Map<Long, History> buckets = new LinkedHashMap<>();

    Loop(long intervalMs) {
      this.intervalMs = intervalMs;
    }

    @Override
    public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
      long clockMs = batch * intervalMs;
      var oldest = words.values().iterator();
      while (oldest.hasNext() && clockMs - oldest.next().setAtMs() >= expiryMs) {
        oldest.remove();
      }
      long factor = Long.parseLong(parameters.getOrDefault("factor", "31"));
      List<Row> rows = new ArrayList<>();
      for (Input record : records) {
        long partition = record.partition();
        Line line;
        try {
          line = decode(record.bits());
        } catch (IllegalArgumentException e) {
          rows.add(Row.reject(batch, partition, record.offset()));
          continue;
        }
        for (String word : words(line)) {
          Stamped before = words.get(word);
          History seen =
              fold(before == null ? new History(0, 0) : before.history(), line.salt(), 31);
          if (isPoison(seen)) {
            rows.add(Row.reject(batch, partition, record.offset()));
            continue;
          }
          words.remove(word);
          words.put(word, new Stamped(seen, clockMs));
          rows.add(
              Row.of("seen", batch, partition, record.offset(), word, seen.count(), seen.hash()));
          History folded =
              fold(buckets.getOrDefault(bucket(word), new History(0, 0)), seen.hash(), factor);
          buckets.put(bucket(word), folded);
          rows.add(
              Row.of("folded", batch, partition, record.offset(), bucket(word), folded.hash()));
        }
      }
      return rows;
    }
  }
}
