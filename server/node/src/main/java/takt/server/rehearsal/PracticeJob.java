package takt.server.rehearsal;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import takt.api.Context;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.connectors.format.Format;
import takt.connectors.format.MadeUpRecords;
import takt.runtime.Program;
import takt.runtime.Programs;

/** The job of every rehearsal, with two keyed stages and an output. */
final class PracticeJob {
  private static final StateSpec<Tally> BY_BUYER =
      StateSpec.of("buyers", Tally.class).expiringAfter(Duration.ofDays(1));
  private static final StateSpec<Tally> BY_SELLER =
      StateSpec.of("sellers", Tally.class).expiringAfter(Duration.ofDays(1));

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

  record Tally(long sales, long cents) {}

  record Counted(long id, long seller, long cents, long sales) {}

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
    pipeline
        .source(Sale.class)
        .keyBy(Sale::buyer)
        .map(BY_BUYER, Counted.class, PracticeJob::countBuyer)
        .keyBy(Counted::seller)
        .map(BY_SELLER, Counted.class, PracticeJob::countSeller)
        .outputWithOrigin("counted");
  }

  private static Counted countBuyer(Sale sale, State<Tally> tally, Context context) {
    return new Counted(sale.id(), sale.seller(), sale.cents(), add(tally, sale.cents()));
  }

  private static Counted countSeller(Counted sale, State<Tally> tally, Context context) {
    return new Counted(sale.id(), sale.seller(), sale.cents(), add(tally, sale.cents()));
  }

  private static long add(State<Tally> state, long cents) {
    Tally before = state.orElse(new Tally(0, 0));
    state.set(new Tally(before.sales() + 1, before.cents() + cents));
    return before.sales();
  }
}
