import java.util.SplittableRandom;
import takt.api.BroadcastTable;
import takt.api.Headers;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.Message;
import takt.api.MessageKey;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Stream;

/**
 * A gateway's job, with messages, a table, histories, a parameter and counters. The comments in
 * capitals are filled in when it is built. loop.py says what it must give.
 */
public final class GateJob implements Job {
  private static final long CODE = /*CODE*/ 0;
  private static final int KEPT = /*KEPT*/ 0;
  private static final ListSpec<Past> PAST = ListSpec.of("past", Past.class);
  private static final long SHADOWS_CODE = 1000;
  private static final ListSpec<Long> TOTAL = ListSpec.of("total", Long.class);

  public record Pay(long id, long card, long merchant, long cents) {}

  public record Merchant(long id, long fee) {}

  public record Read(Pay pay, String sender, String trace, long stamp, long fee) {}

  /** The noise keeps a history from being compressed. */
  public record Past(long cents, long a, long b, long c) {
    static Past of(long card, long cents) {
      SplittableRandom noise = new SplittableRandom(card * 1_000_003 + cents);
      return new Past(cents, noise.nextLong(), noise.nextLong(), noise.nextLong());
    }
  }

  public enum Rule {
    PASS,
    LIMIT,
    STRANGER
  }

  public record Decision(
      long id,
      String sender,
      long stamp,
      long fee,
      long count,
      long weighted,
      long limit,
      long code,
      Rule rule,
      MessageKey key,
      Headers headers) {}

  public record Change(long stamp) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Parameter<Long> limit = pipeline.parameter("limit", Long.class, 5000L);
    Stream<Read> pays = pipeline.messages("pays", Pay.class).map(Read.class, GateJob::read);
    BroadcastTable<Long, Merchant> merchants =
        pipeline
            .source("merchants", Merchant.class)
            .broadcast("merchants", Long.class, Merchant::id, merchant -> false);
    Stream<Decision> decisions =
        pays.lookUp(
                merchants, Read.class, (read, table) -> priced(read, table.get(read.pay().merchant())))
            .keyBy(Long.class, read -> read.pay().card())
            .with(PAST)
            .with(TOTAL)
            .map(
                StateSpec.of("count", Long.class),
                Decision.class,
                (read, count, context) -> decide(read, count, context.get(limit)));
    decisions.outputWithOrigin("decisions");
    decisions.count("decisions");
    decisions.count("rules", Rule.class, Decision::rule);
    // The merchants' topic once more, since nothing else shows the batch of a tombstone.
    pipeline
        .messages("changes", Merchant.class)
        .map(Change.class, message -> new Change(message.timestampMs()))
        .outputWithOrigin("changes");
  }

  private static Read read(Message<Pay> message) {
    String sender = message.key() == null ? "none" : message.key().text();
    String trace = message.headers().text("trace");
    return new Read(message.value(), sender, trace == null ? "none" : trace, message.timestampMs(), 0);
  }

  private static Read priced(Read read, Merchant merchant) {
    long fee = merchant == null ? -1 : merchant.fee();
    return new Read(read.pay(), read.sender(), read.trace(), read.stamp(), fee);
  }

  private static Decision decide(Read read, State<Long> count, long limit) {
    Pay pay = read.pay();
    count.set(count.orElse(0L) + 1);
    ListState<Past> history = count.list(PAST);
    for (int cents = 0; count.get() == 1 && cents < KEPT; cents++) {
      history.add(Past.of(pay.card(), cents));
    }
    history.add(Past.of(pay.card(), pay.cents()));
    history.removeFirst();
    if (pay.cents() % 50 == 0) {
      throw new RejectedException("a round sum");
    }
    long weighted = 0;
    int place = 0;
    for (Past past : history) {
      weighted += ++place * (past.equals(Past.of(pay.card(), past.cents())) ? past.cents() : -1);
    }
    if (CODE >= SHADOWS_CODE) {
      ListState<Long> total = count.list(TOTAL);
      total.add(pay.cents() + (total.isEmpty() ? 0 : total.removeFirst()));
      weighted += total.get(0);
    }
    Rule rule = read.fee() < 0 ? Rule.STRANGER : pay.cents() > limit ? Rule.LIMIT : Rule.PASS;
    return new Decision(
        pay.id(),
        read.sender(),
        read.stamp(),
        read.fee(),
        count.get(),
        weighted,
        limit,
        CODE,
        rule,
        MessageKey.of(pay.card()),
        Headers.of("trace", read.trace()));
  }
}
