package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.MapSpec;
import takt.api.MapState;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;

class CollectionsTest {
  private static final long LIFE_MS = 1500;
  private static final StateSpec<Long> UNUSED = StateSpec.of("unused", Long.class);

  enum Colour {
    RED,
    GREEN,
    BLUE
  }

  record Op(String key, int kind, String word, boolean fails) {}

  record Seen(long offset, String text) {}

  private record Aged(long writtenMs, Object value) {}

  private record Plain(Deque<Aged> list, Map<String, Aged> map) {
    Plain copyAt(long nowMs) {
      Plain copy = new Plain(new ArrayDeque<>(list), new LinkedHashMap<>(map));
      copy.list.removeIf(each -> nowMs - each.writtenMs >= LIFE_MS);
      copy.map.values().removeIf(each -> nowMs - each.writtenMs >= LIFE_MS);
      return copy;
    }
  }

  private static Colour colour(Op op) {
    return Colour.values()[op.word.length() % 3];
  }

  private static Job randomOps() {
    var words = ListSpec.of("words", String.class).expiringAfter(Duration.ofMillis(LIFE_MS));
    var colours =
        MapSpec.of("colours", String.class, Colour.class).expiringAfter(Duration.ofMillis(LIFE_MS));
    return (pipeline, options) ->
        pipeline
            .source(Op.class)
            .keyBy(String.class, Op::key)
            .with(words, colours)
            .map(
                UNUSED,
                Seen.class,
                (op, state, context) -> {
                  ListState<String> list = state.list(words);
                  MapState<String, Colour> map = state.map(colours);
                  switch (op.kind) {
                    case 0 -> list.clear();
                    case 1 -> map.clear();
                    case 2, 3, 4, 5 -> {
                      if (!list.isEmpty()) {
                        list.removeFirst();
                      }
                      map.remove(op.word);
                    }
                    default -> {
                      list.add(op.word);
                      map.put(op.word, colour(op));
                    }
                  }
                  if (op.fails) {
                    throw new RejectedException("no");
                  }
                  List<String> all = new ArrayList<>();
                  list.forEach(all::add);
                  return new Seen(
                      context.offset(),
                      all + " " + list.size() + map.toMap() + map.size() + map.get("a"));
                })
            .output("out");
  }

  private static String apply(Op op, Plain plain, long nowMs) {
    switch (op.kind) {
      case 0 -> plain.list.clear();
      case 1 -> plain.map.clear();
      case 2, 3, 4, 5 -> {
        plain.list.poll();
        plain.map.remove(op.word);
      }
      default -> {
        plain.list.add(new Aged(nowMs, op.word));
        plain.map.remove(op.word);
        plain.map.put(op.word, new Aged(nowMs, colour(op)));
      }
    }
    Map<String, Object> map = new LinkedHashMap<>();
    plain.map.forEach((word, aged) -> map.put(word, aged.value));
    return plain.list.stream().map(Aged::value).toList()
        + " "
        + plain.list.size()
        + map
        + map.size()
        + map.get("a");
  }

  @Test
  void listsAndMapsActAsPlainOnesThroughRejectsExpiryAndCrashes() {
    Random random = new Random(1);
    JobDriver<Op> job = JobDriver.start(randomOps(), Op.class);
    Map<String, Plain> plains = new HashMap<>();
    List<Seen> expected = new ArrayList<>();
    long offset = 0;
    for (int batch = 0; batch < 150; batch++) {
      for (int left = random.nextInt(25); left > 0; left--, offset++) {
        Op op =
            new Op(
                "key".repeat(1 + random.nextInt(4)),
                random.nextInt(30),
                "a".repeat(1 + random.nextInt(14)),
                random.nextInt(8) == 0);
        job.send(op);
        Plain plain =
            plains
                .getOrDefault(op.key, new Plain(new ArrayDeque<>(), Map.of()))
                .copyAt(job.clockMs());
        String seen = apply(op, plain, job.clockMs());
        if (!op.fails) {
          plains.put(op.key, plain);
          expected.add(new Seen(offset, seen));
        }
      }
      job.advance(Duration.ofMillis(random.nextInt(10) == 0 ? random.nextInt(2000) : 0));
    }
    assertThat(job.take("out", Seen.class)).isEqualTo(expected);
  }

  record Payment(long card, long merchant, BigDecimal amount) {}

  record Features(int payments, int merchants) {}

  /** The manual's example. */
  static final class FeaturesJob implements Job {
    static final Duration HOUR = Duration.ofHours(1);
    static final ListSpec<Payment> RECENT =
        ListSpec.of("recent", Payment.class).expiringAfter(HOUR);
    static final MapSpec<Long, BigDecimal> MERCHANTS =
        MapSpec.of("merchants", Long.class, BigDecimal.class).expiringAfter(HOUR);

    @Override
    public void define(Pipeline pipeline, Options options) {
      pipeline
          .source(Payment.class)
          .keyBy(Payment::card)
          .with(RECENT, MERCHANTS)
          .map(
              StateSpec.of("last", Payment.class),
              Features.class,
              (payment, last, context) -> {
                last.set(payment);
                last.list(RECENT).add(payment);
                last.map(MERCHANTS).put(payment.merchant(), payment.amount());
                return new Features(last.list(RECENT).size(), last.map(MERCHANTS).size());
              })
          .output("features");
    }
  }

  @Test
  void eachElementExpiresByItself() {
    JobDriver<Payment> job = JobDriver.start(new FeaturesJob(), Payment.class);
    for (long merchant : new long[] {1, 2, 2, 2}) {
      job.send(new Payment(7, merchant, new BigDecimal("0.10"))).advance(Duration.ofMinutes(25));
    }
    assertThat(job.take("features", Features.class))
        .containsExactly(
            new Features(1, 1), new Features(2, 2), new Features(3, 2), new Features(3, 1));
  }

  @Test
  void aListThatTheStepWasNotGivenFailsTheJobByName() {
    JobDriver<Payment> job =
        JobDriver.start(
            (pipeline, options) ->
                pipeline
                    .source(Payment.class)
                    .keyBy(Payment::card)
                    .map(
                        UNUSED,
                        Integer.class,
                        (payment, state, context) -> state.list(FeaturesJob.RECENT).size())
                    .output("out"),
            Payment.class);
    assertThatThrownBy(() -> job.send(new Payment(1, 1, BigDecimal.ONE)).runBatch())
        .hasMessageContainingAll("'recent'", "KeyedStream.with");
  }
}
