import java.util.Arrays;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;

/** Jobs unlike the fraud job, each heavy in one way. The option {@code shape} picks one. */
public final class Shapes implements Job {
  record Payment(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      byte label) {}

  record Visit(String user, String shop, long cents) {}

  record History(String lastShop, long[] recentCents) {}

  record Seen(String shop, boolean repeat, long meanCents) {}

  record Link(long key, long sum) {}

  record Score(long txnId, double score) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Payment> payments = pipeline.source(Payment.class);
    String shape = options.text("shape", "");
    switch (shape) {
      case "strings" -> strings(payments);
      case "ten-stages" -> tenStages(payments);
      case "slow-scoring" -> slowScoring(payments);
      default -> throw new IllegalArgumentException("there is no shape '" + shape + "'");
    }
  }

  /** Two shuffles by text, state of varying size, and text in the output. */
  private static void strings(Stream<Payment> payments) {
    payments
        .map(Visit.class, p -> new Visit("user-" + p.card(), "shop-" + p.merchant(), p.amountCents()))
        .keyBy(String.class, Visit::user)
        .map(StateSpec.of("users", History.class), Seen.class, (v, user, c) -> remember(v, user))
        .keyBy(String.class, Seen::shop)
        .map(
            StateSpec.of("shops", Long.class),
            Seen.class,
            (seen, total, context) -> {
              total.set(total.orElse(0L) + seen.meanCents());
              return seen;
            })
        .output("seen");
  }

  private static Seen remember(Visit visit, State<History> user) {
    History before = user.orElse(new History("", new long[0]));
    long[] old = before.recentCents();
    long[] recent = Arrays.copyOfRange(old, Math.max(0, old.length - 7), old.length + 1);
    recent[recent.length - 1] = visit.cents();
    user.set(new History(visit.shop(), recent));
    long sum = 0;
    for (long cents : recent) {
      sum += cents;
    }
    return new Seen(visit.shop(), before.lastShop().equals(visit.shop()), sum / recent.length);
  }

  /** Nine shuffles, each by another of a million keys. */
  private static void tenStages(Stream<Payment> payments) {
    Stream<Link> links = payments.map(Link.class, p -> new Link(p.card(), p.amountCents()));
    for (int stage = 1; stage < 10; stage++) {
      links =
          links
              .keyBy(link -> link.key() >>> 20 & 0xFFFFF)
              .map(
                  StateSpec.of("sums-" + stage, Long.class),
                  Link.class,
                  (link, sum, context) -> {
                    long total = sum.orElse(0L) + link.sum();
                    sum.set(total);
                    return new Link(link.key() * 0x9E3779B97F4A7C15L, total % 10_000);
                  });
    }
    links.output("sums");
  }

  /** A model of about 10 microseconds an event, after a shuffle by the skewed merchant. */
  private static void slowScoring(Stream<Payment> payments) {
    payments
        .keyBy(Payment::merchant)
        .map(
            StateSpec.of("counts", Long.class),
            Score.class,
            (payment, count, context) -> {
              long seen = count.orElse(0L) + 1;
              count.set(seen);
              double score = (double) (payment.amountCents() + seen);
              for (int round = 0; round < 1000; round++) {
                score = Math.sqrt(score * 1.5 + round);
              }
              return new Score(payment.txnId(), score);
            })
        .output("scores");
  }
}
