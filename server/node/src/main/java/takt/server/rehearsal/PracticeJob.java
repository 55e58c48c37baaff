package takt.server.rehearsal;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import takt.api.Context;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Tally;
import takt.connectors.format.Format;
import takt.connectors.format.MadeUpRecords;
import takt.runtime.Program;
import takt.runtime.Programs;

/**
 * The job of every rehearsal. It has the steps that most jobs have, since a compiler leaves out
 * each path that it has not seen, and begins anew once a real job takes it.
 */
final class PracticeJob {
  private static final int REJECT_EVERY = 4999;
  private static final StateSpec<Habits> BY_BUYER =
      StateSpec.of("buyers", Habits.class).expiringAfter(Duration.ofDays(1));
  private static final StateSpec<Sum> BY_SELLER =
      StateSpec.of("sellers", Sum.class).expiringAfter(Duration.ofDays(1));
  private static final Habits NEW_BUYER = new Habits(0, 0, 0, 0, 0);
  private static final Tally<Counted, Sum> SUMMING =
      new Tally<>(new Sum(0, 0), (sale, context) -> new Sum(1, sale.cents()), Sum::plus);

  record Sale(
      long id,
      long timeMs,
      long buyer,
      long seller,
      long cents,
      int kind,
      short country,
      byte channel,
      byte label) {}

  record Habits(long sales, long cents, long lastMs, long lastSeller, int lastKind) {}

  record Sum(long sales, long cents) {
    Sum plus(Sum other) {
      return new Sum(sales + other.sales, cents + other.cents);
    }
  }

  record Counted(long id, long seller, long cents, long sales, long gapMs, boolean isRepeat) {}

  record Rated(long id, int rating, Size size) {}

  enum Size {
    SMALL,
    LARGE
  }

  private PracticeJob() {}

  static Program compile() {
    return Programs.compile(PracticeJob::define, Map.of());
  }

  /** Its input for a topic. The synthetic log fits it too. */
  static Supplier<byte[]> input(Format format) {
    MadeUpRecords records = new MadeUpRecords(format, Sale.class);
    long[] bounds = {1L << 40, 1000, 100_000, 10_000, 50_000, 10_000, 1000, 3, 2};
    SplittableRandom random = new SplittableRandom(1);
    return () -> records.of(Arrays.stream(bounds).map(random::nextLong).toArray());
  }

  private static void define(Pipeline pipeline, Options options) {
    Parameter<Long> large = pipeline.parameter("large", Long.class, 500L);
    pipeline
        .source(Sale.class)
        .map(Sale.class, PracticeJob::checked)
        .keyBy(Sale::buyer)
        .map(BY_BUYER, Counted.class, PracticeJob::countBuyer)
        .keyBy(Counted::seller)
        .scan(BY_SELLER, SUMMING, Counted.class, PracticeJob::countSeller)
        .map(Rated.class, (sale, context) -> rate(sale, context.get(large)))
        .outputWithOrigin("counted");
  }

  private static Sale checked(Sale sale) {
    if (sale.id() % REJECT_EVERY == 1) {
      throw new IllegalArgumentException("a rare record is rejected");
    }
    return sale;
  }

  private static Counted countBuyer(Sale sale, State<Habits> state, Context context) {
    Habits was = state.orElse(NEW_BUYER);
    state.set(
        new Habits(
            was.sales() + 1,
            was.cents() + sale.cents(),
            sale.timeMs(),
            sale.seller(),
            sale.kind()));
    return new Counted(
        sale.id(),
        sale.seller(),
        sale.cents(),
        was.sales(),
        sale.timeMs() - was.lastMs(),
        sale.seller() == was.lastSeller());
  }

  private static Counted countSeller(Counted sale, Sum sum) {
    return new Counted(
        sale.id(), sale.seller(), sum.cents(), sum.sales(), sale.gapMs(), sale.isRepeat());
  }

  private static Rated rate(Counted sale, long large) {
    int rating = Math.floorMod(sale.cents() + sale.sales(), 1000);
    return new Rated(sale.id(), rating, rating < large ? Size.SMALL : Size.LARGE);
  }
}
