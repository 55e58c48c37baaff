import takt.api.*;

/**
 * Scores payments by each card's count and sum, with the option "release" as a factor. So a row shows
 * which release's code and state made it. The option "words" adds a list of that many to each card.
 */
public final class Releases implements Job {
  public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc,
      short country, byte channel, @Lenient byte label) {}

  public record Card(long count, long sum, long[] words) {}

  public record Scored(long txnId, long release, long count, long sum) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    long release = options.integer("release", 1, 1, 1000);
    int words = options.integer("words", 0, 0, 10_000);
    pipeline.source(Txn.class).keyBy(Txn::card)
        .map(StateSpec.of("cards", Card.class), Scored.class, (txn, state, context) -> {
          Card old = state.orElse(new Card(0, 0, new long[words]));
          long[] recent = old.words.clone();
          for (int i = 0; i < words; i++) recent[i] = (recent[i] + txn.txnId * (i + 1)) & 63;
          state.set(new Card(old.count + 1, old.sum + release * txn.amountCents, recent));
          return new Scored(txn.txnId, release, state.get().count, state.get().sum);
        })
        .outputWithOrigin("scored");
  }
}
