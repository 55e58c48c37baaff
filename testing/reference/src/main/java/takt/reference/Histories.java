package takt.reference;

import java.util.Arrays;

/**
 * Stages 2 and 4: what is known of each card and merchant. Calls for keys in different {@link
 * LongTable} shards may run at the same time.
 */
final class Histories {
  private static final long FORGET_MS = 30L * 24 * 60 * 60 * 1000;

  /** In both kinds of row: the clock at the key's last transaction. */
  private static final int CLOCK = 0;

  // A card's row. RECENT holds four times, newest first, so its first is also last_ms.
  private static final int SEEN = 1;
  private static final int LAST_COUNTRY = 2;
  private static final int LAST_MERCHANT = 3;
  private static final int AVG_CENTS = 4;
  private static final int RECENT = 5;
  private static final int CARD_WIDTH = 9;

  // A merchant's row.
  private static final int WINDOW = 1;
  private static final int COUNT = 2;
  private static final int RISKY = 3;
  private static final int PREV_COUNT = 4;
  private static final int PREV_RISKY = 5;
  private static final int MERCHANT_WIDTH = 6;

  private final LongTable cards = new LongTable(CARD_WIDTH);
  private final LongTable merchants = new LongTable(MERCHANT_WIDTH);

  /** See {@link LongTable#warm}. */
  long warmCard(long card) {
    return cards.warm(card);
  }

  /** Updates the card, and returns the features but for the merchant's two. */
  long card(Txn txn, long clockMs) {
    LongTable.Shard shard = cards.shard(txn.card());
    int at = touch(shard, txn.card(), CARD_WIDTH, clockMs);
    long[] row = shard.cells;

    boolean known = row[at + SEEN] > 0;
    long velocity = 0;
    for (int i = 0; i < Math.min(4, row[at + SEEN]); i++) {
      velocity += Math.abs(txn.timeMs() - row[at + RECENT + i]) < 60_000 ? 1 : 0;
    }
    long spike =
        known ? PackedFeatures.clamp(txn.amountCents() * 10 / row[at + AVG_CENTS], 0, 100) : 10;
    boolean travel =
        known
            && txn.country() != row[at + LAST_COUNTRY]
            && Math.abs(txn.timeMs() - row[at + RECENT]) < 3_600_000;
    boolean repeat = known && txn.merchant() == row[at + LAST_MERCHANT];
    long mcc = txn.mcc();

    row[at + AVG_CENTS] =
        known ? (row[at + AVG_CENTS] * 7 + txn.amountCents()) / 8 : txn.amountCents();
    row[at + SEEN]++;
    row[at + LAST_COUNTRY] = txn.country();
    row[at + LAST_MERCHANT] = txn.merchant();
    System.arraycopy(row, at + RECENT, row, at + RECENT + 1, 3);
    row[at + RECENT] = txn.timeMs();

    return PackedFeatures.of(PackedFeatures.ONE, 1)
        | PackedFeatures.of(PackedFeatures.VELOCITY, velocity)
        | PackedFeatures.of(PackedFeatures.SPIKE, spike)
        | PackedFeatures.of(PackedFeatures.TRAVEL, travel)
        | PackedFeatures.of(PackedFeatures.REPEAT, repeat)
        | PackedFeatures.of(PackedFeatures.ONLINE, txn.channel() == 2)
        | PackedFeatures.of(
            PackedFeatures.RISKY_MCC, mcc == 4829 || mcc == 5967 || mcc == 6051 || mcc == 7995);
  }

  /** Updates the merchant, and returns the card's features with the merchant's added. */
  long merchant(long merchant, long x, long clockMs) {
    LongTable.Shard shard = merchants.shard(merchant);
    int at = touch(shard, merchant, MERCHANT_WIDTH, clockMs);
    long[] row = shard.cells;

    long window = clockMs / 10_000;
    if (window > row[at + WINDOW]) {
      boolean adjacent = window == row[at + WINDOW] + 1;
      row[at + PREV_COUNT] = adjacent ? row[at + COUNT] : 0;
      row[at + PREV_RISKY] = adjacent ? row[at + RISKY] : 0;
      row[at + WINDOW] = window;
      row[at + COUNT] = 0;
      row[at + RISKY] = 0;
    }
    row[at + COUNT]++;
    row[at + RISKY] += PackedFeatures.cardRisk(x) >= 500 ? 1 : 0;
    long risky = row[at + RISKY] + row[at + PREV_RISKY];
    long riskyShare = risky * 1000 / (row[at + COUNT] + row[at + PREV_COUNT] + 20);
    long surge = PackedFeatures.clamp(row[at + COUNT] * 10 / (row[at + PREV_COUNT] + 10), 0, 100);
    return x
        | PackedFeatures.of(PackedFeatures.RISKY_SHARE, riskyShare)
        | PackedFeatures.of(PackedFeatures.SURGE, surge);
  }

  /** Finds a key's row, and clears it if it is due to be forgotten. */
  private static int touch(LongTable.Shard shard, long key, int width, long clockMs) {
    int at = shard.row(key);
    if (clockMs - shard.cells[at + CLOCK] >= FORGET_MS) {
      Arrays.fill(shard.cells, at, at + width, 0);
    }
    shard.cells[at + CLOCK] = clockMs;
    return at;
  }
}
