import java.math.BigDecimal;
import java.time.Duration;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.Lenient;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;
import takt.api.Timer;
import takt.api.Windows;

/**
 * Fraud scoring as users write it. Each job has a stage by card, one by merchant and a row for each
 * record. The option {@code shape} picks one. A card's first record fills its list, so that a short
 * run reads full ones.
 */
public final class UserJobs implements Job {
  record Txn(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      @Lenient byte label) {}

  record Payment(long txnId, long timeMs, String card, String merchant, BigDecimal amount) {}

  record Card(long seen, long lastMs, long lastMerchant, long averageCents) {}

  record Visit(long timeMs, long merchant, long cents) {}

  record TextVisit(long timeMs, String merchant, BigDecimal amount) {}

  record Risk(long txnId, long merchant, boolean isHigh) {}

  record TextRisk(long txnId, String merchant, boolean isHigh) {}

  record Merchant(long count, long risky) {
    static final Merchant NEW = new Merchant(0, 0);

    static Merchant of(boolean isHigh) {
      return new Merchant(1, isHigh ? 1 : 0);
    }

    Merchant plus(Merchant other) {
      return new Merchant(count + other.count, risky + other.risky);
    }

    Scored score(long txnId, boolean isHigh) {
      return new Scored(txnId, (int) (500 * risky / count) + (isHigh ? 500 : 0));
    }
  }

  record Scored(long txnId, int score) {}

  record Spent(long card, long startMs, long cents) {}

  record TextSpent(String card, long startMs, BigDecimal amount) {}

  private static final int VISITS = 50;
  private static final long HOUR_MS = 3_600_000;
  private static final Duration MONTH = Duration.ofDays(30);
  private static final Duration LAG = Duration.ofSeconds(2);
  private static final Duration TEN_SECONDS = Duration.ofSeconds(10);
  private static final StateSpec<Card> CARDS = monthly("cards", Card.class);
  private static final StateSpec<Long> LAST_SEEN = monthly("last-seen", Long.class);
  private static final StateSpec<Merchant> MERCHANTS = monthly("merchants", Merchant.class);
  private static final ListSpec<Visit> HISTORY =
      ListSpec.of("history", Visit.class).expiringAfter(MONTH);
  private static final ListSpec<TextVisit> TEXT_HISTORY =
      ListSpec.of("history", TextVisit.class).expiringAfter(MONTH);

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Txn> txns = pipeline.source(Txn.class);
    String shape = options.text("shape", "");
    switch (shape) {
      case "lists" -> score(lists(txns));
      case "text" -> text(txns.watermarks(Txn::timeMs, LAG));
      case "sliding" -> sliding(txns.watermarks(Txn::timeMs, LAG));
      case "timers" -> score(timers(txns.watermarks(Txn::timeMs, LAG)));
      default -> throw new IllegalArgumentException("there is no shape '" + shape + "'");
    }
  }

  private static <S> StateSpec<S> monthly(String name, Class<S> type) {
    return StateSpec.of(name, type).expiringAfter(MONTH);
  }

  /** Each record reads its card's whole history. */
  private static Stream<Risk> lists(Stream<Txn> txns) {
    return txns.keyBy(Txn::card)
        .with(HISTORY)
        .map(
            LAST_SEEN,
            Risk.class,
            (txn, lastSeen, context) -> {
              ListState<Visit> history = lastSeen.list(HISTORY);
              Visit now = new Visit(txn.timeMs, txn.merchant, txn.amountCents);
              remember(history, lastSeen, txn.timeMs, now);
              long cents = 0;
              int repeats = 0;
              for (Visit visit : history) {
                cents += visit.cents;
                repeats +=
                    txn.timeMs - visit.timeMs < HOUR_MS && visit.merchant == txn.merchant ? 1 : 0;
              }
              return new Risk(
                  txn.txnId, txn.merchant, repeats < 2 && txn.amountCents * VISITS > cents);
            });
  }

  /** The same with ids of 16 digits, decimal amounts and a sum over tumbling windows. */
  private static void text(Stream<Txn> txns) {
    Stream<Payment> payments =
        txns.map(
            Payment.class,
            txn ->
                new Payment(
                    txn.txnId,
                    txn.timeMs,
                    digits(txn.card),
                    digits(txn.merchant),
                    BigDecimal.valueOf(txn.amountCents, 2)));
    payments
        .keyBy(String.class, Payment::card)
        .with(TEXT_HISTORY)
        .map(LAST_SEEN, TextRisk.class, (payment, lastSeen, context) -> judge(payment, lastSeen))
        .keyBy(String.class, TextRisk::merchant)
        .scan(
            MERCHANTS,
            new Tally<TextRisk, Merchant>(
                Merchant.NEW, (risk, context) -> Merchant.of(risk.isHigh), Merchant::plus),
            Scored.class,
            (risk, merchant) -> merchant.score(risk.txnId, risk.isHigh))
        .outputWithOrigin("decisions");
    payments
        .keyBy(String.class, Payment::card)
        .window("spent", Windows.tumbling(TEN_SECONDS), Payment::timeMs)
        .aggregate(
            Aggregator.of(BigDecimal.class, Payment::amount, BigDecimal::add).inAnyOrder(),
            TextSpent.class,
            (card, window, sum) -> new TextSpent(card, window.startMs(), sum))
        .filter(spent -> spent.amount.intValue() > 5_000)
        .output("big");
  }

  private static String digits(long key) {
    return Long.toString(4_000_000_000_000_000L + Math.floorMod(key, 1_000_000_000_000_000L));
  }

  private static TextRisk judge(Payment payment, State<Long> lastSeen) {
    ListState<TextVisit> history = lastSeen.list(TEXT_HISTORY);
    TextVisit now = new TextVisit(payment.timeMs, payment.merchant, payment.amount);
    remember(history, lastSeen, payment.timeMs, now);
    BigDecimal sum = BigDecimal.ZERO;
    int repeats = 0;
    for (TextVisit visit : history) {
      sum = sum.add(visit.amount);
      repeats += now.timeMs - visit.timeMs < HOUR_MS && visit.merchant.equals(now.merchant) ? 1 : 0;
    }
    boolean isLarge = payment.amount.multiply(BigDecimal.valueOf(VISITS)).compareTo(sum) > 0;
    return new TextRisk(payment.txnId, payment.merchant, repeats < 2 && isLarge);
  }

  private static <V> void remember(ListState<V> history, State<Long> lastSeen, long timeMs, V now) {
    if (lastSeen.get() == null) {
      for (int i = 0; i < VISITS; i++) {
        history.add(now);
      }
    }
    lastSeen.set(timeMs);
    history.removeFirst();
    history.add(now);
  }

  /** Also sums each card's last minute, every 10 s. */
  private static void sliding(Stream<Txn> txns) {
    score(txns.keyBy(Txn::card).map(CARDS, Risk.class, (txn, card, context) -> judge(txn, card)));
    txns.keyBy(Txn::card)
        .window("spent", Windows.sliding(Duration.ofMinutes(1), TEN_SECONDS), Txn::timeMs)
        .aggregate(
            Aggregator.sum(Txn::amountCents),
            Spent.class,
            (card, window, cents) -> new Spent(card, window.startMs(), cents))
        .filter(spent -> spent.cents > 500_000)
        .output("big");
  }

  /** Each record sets a timer, which reads its card 5 s later. */
  private static Stream<Risk> timers(Stream<Txn> txns) {
    return txns.keyBy(Txn::card)
        .process(
            CARDS,
            Risk.class,
            (Txn txn, State<Card> card, KeyContext<Long, Risk> context) -> {
              context.emit(judge(txn, card));
              context.set(Timer.atEventTime(txn.timeMs + 5_000));
            },
            (timer, card, context) -> card.get());
  }

  private static Risk judge(Txn txn, State<Card> card) {
    Card was = card.orElse(new Card(0, 0, 0, txn.amountCents));
    long average = (was.averageCents * 7 + txn.amountCents) / 8;
    card.set(new Card(was.seen + 1, txn.timeMs, txn.merchant, average));
    boolean isHigh = txn.merchant != was.lastMerchant && txn.amountCents > 2 * was.averageCents;
    return new Risk(txn.txnId, txn.merchant, isHigh);
  }

  private static void score(Stream<Risk> risks) {
    risks
        .keyBy(Risk::merchant)
        .scan(
            MERCHANTS,
            new Tally<Risk, Merchant>(
                Merchant.NEW, (risk, context) -> Merchant.of(risk.isHigh), Merchant::plus),
            Scored.class,
            (risk, merchant) -> merchant.score(risk.txnId, risk.isHigh))
        .outputWithOrigin("decisions");
  }
}
