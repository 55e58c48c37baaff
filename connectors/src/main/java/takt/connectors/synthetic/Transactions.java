package takt.connectors.synthetic;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Makes the records of one phase. A record's bits come from a hash of its partition and offset; a
 * card's habits and a merchant's trade come from the bits of its key.
 *
 * <pre>
 * 0        8         16     24         32             40    44        46        47
 * | txn_id | time_ms | card | merchant | amount_cents | mcc | country | channel | label |
 * </pre>
 */
final class Transactions {
  private static final int TXN_ID = 0;
  private static final int TIME_MS = 8;
  private static final int CARD = 16;
  private static final int MERCHANT = 24;
  private static final int AMOUNT = 32;

  /** The last four fields, as one long. */
  private static final int TAIL = 40;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int[] COUNTRIES = {
    840, 840, 840, 826, 826, 276, 276, 250, 380, 724, 528, 124, 36, 392, 76, 356
  };

  /** The first is a risky trade, so one merchant in 16 has one. */
  private static final int[] TRADES = {
    7995, 5411, 5411, 5411, 5812, 5812, 5814, 5541, 5311, 5912, 5999, 4111, 4814, 5732, 5651, 7011
  };

  private static final int[] RISKY_TRADES = {4829, 5967, 6051, 7995};
  private static final int[] CHANNELS = {0, 0, 0, 1, 1, 1, 2, 2};
  private static final int ONLINE = 2;

  // Multiplying one hash by each of these gives lots that are as good as independent.
  private static final long HOT_CARD_LOT = 0xD6E8FEB86659FD93L;
  private static final long HOT_MERCHANT_LOT = 0xA0761D6478BD642FL;
  private static final long LATE_LOT = 0xE7037ED1A0B428DBL;
  private static final long FRAUD_LOT = 0x8EBC6AF09C88C6E3L;
  private static final long INVALID_LOT = 0x589965CC75374CC3L;
  private static final int LOT_BITS = 53;

  /** A stolen card is used about {@link #BURST_RECORDS} times within this long. */
  private static final long BURST_MS = 10_000;

  private static final int BURST_RECORDS = 5;

  private final Profile profile;
  private final ZipfTable cards;
  private final ZipfTable merchants;
  private final boolean preload;
  private final long seed;
  private final long cardBase;
  private final long merchantBase;
  private final long hotCard;
  private final long hotMerchant;
  private final long hotCardOdds;
  private final long hotMerchantOdds;
  private final long lateOdds;
  private final long fraudOdds;
  private final long invalidOdds;
  private final long victimsPerBurst;

  Transactions(Profile profile, int index, ZipfTable cards, ZipfTable merchants) {
    Profile.Phase phase = profile.phases().get(index);
    this.profile = profile;
    this.cards = cards;
    this.merchants = merchants;
    preload = phase.preload();
    seed = Bits.mix(profile.seed());
    cardBase = Bits.mix(seed, -1);
    merchantBase = Bits.mix(seed, -2);
    hotCard = Bits.scatter(cardBase + profile.cards() + index);
    hotMerchant = Bits.scatter(merchantBase + profile.merchants() + index);
    hotCardOdds = odds(phase.hotCardShare());
    hotMerchantOdds = odds(phase.hotMerchantShare());
    lateOdds = profile.lateMaxMs() == 0 ? 0 : odds(profile.lateShare());
    fraudOdds = odds(profile.fraudShare());
    invalidOdds = preload ? 0 : odds(profile.invalidShare());
    double fraudsPerMs = profile.fraudShare() * phase.records() / Math.max(1, phase.durationMs());
    victimsPerBurst = 1 + (long) (fraudsPerMs / 2 * BURST_MS / BURST_RECORDS);
  }

  private static long odds(double share) {
    return (long) (share * (1L << LOT_BITS));
  }

  private static boolean wins(long bits, long lot, long odds) {
    return (bits * lot) >>> (Long.SIZE - LOT_BITS) < odds;
  }

  /** Writes consecutive records of one stretch. */
  void write(int partition, Schedule.Stretch stretch, long offset, int count, byte[] into, int at) {
    long partitionSeed = Bits.mix(seed, partition);
    for (int i = 0; i < count; i++) {
      int start = at + i * SyntheticLog.RECORD_BYTES;
      long next = offset + i;
      put(into, start + TXN_ID, next * profile.partitions() + partition);
      long inPhase = stretch.firstInPhase() + next - stretch.firstOffset();
      record(Bits.mix(partitionSeed, next), stretch.logTimeMs(next), inPhase, into, start);
    }
  }

  private void record(long bits, long logTimeMs, long inPhase, byte[] into, int start) {
    long detail = Bits.mix(bits);
    long card = Bits.scatter(cardBase + (preload ? inPhase : cards.rank(bits)));
    if (wins(detail, HOT_CARD_LOT, hotCardOdds)) {
      card = hotCard;
    }
    // One purchase in 16 is at the card's own favourite shop.
    long favourite = ((detail & 15) - 1) >> 63;
    long shop = ((card & favourite) | (detail & ~favourite)) * Bits.GOLDEN;
    long merchant = Bits.scatter(merchantBase + merchants.rank(shop));
    if (wins(detail, HOT_MERCHANT_LOT, hotMerchantOdds)) {
      merchant = hotMerchant;
    }
    long away = (((detail >>> 4) & 127) - 1) >> 63;
    put(into, start + TIME_MS, SyntheticLog.EPOCH_MS + logTimeMs);
    put(into, start + CARD, card);
    put(into, start + MERCHANT, merchant);
    put(into, start + AMOUNT, amount(card, detail));
    put(into, start + TAIL, tail(trade(merchant), country(card + (away & 5)), channel(detail), 0));
    if (wins(detail, LATE_LOT, lateOdds)) {
      long lateMs = 1 + Bits.below(profile.lateMaxMs(), Bits.mix(detail, 1));
      put(into, start + TIME_MS, SyntheticLog.EPOCH_MS + logTimeMs - lateMs);
    }
    if (wins(detail, FRAUD_LOT, fraudOdds)) {
      defraud(Bits.mix(detail, 2), logTimeMs, into, start);
    }
    if (wins(detail, INVALID_LOT, invalidOdds)) {
      spoil(Bits.mix(detail, 3), into, start);
    }
  }

  /** Half of all frauds come in bursts; each of the other signs shows in half or more. */
  private void defraud(long bits, long logTimeMs, byte[] into, int start) {
    long card = get(into, start + CARD);
    if ((bits & 1) == 0 && card != hotCard && !preload) {
      long burst = Bits.mix(cardBase, logTimeMs / BURST_MS);
      long victim = Bits.mix(burst, Bits.below(victimsPerBurst, bits));
      card = Bits.scatter(cardBase + cards.rank(victim));
      put(into, start + CARD, card);
    }
    long spike = (bits & 6) == 0 ? 1 : 4 + ((bits >>> 3) & 7);
    put(into, start + AMOUNT, amount(card, bits) * spike);
    int mcc =
        (bits & 64) == 0
            ? RISKY_TRADES[(int) (bits >>> 7) & 3]
            : trade(get(into, start + MERCHANT));
    int country = country((bits & (3 << 9)) == 0 ? card : bits >>> 24);
    put(
        into,
        start + TAIL,
        tail(mcc, country, (bits & (1 << 28)) == 0 ? ONLINE : channel(bits), 1));
  }

  /** Puts one field out of its range. */
  private static void spoil(long bits, byte[] into, int start) {
    long tail = get(into, start + TAIL);
    switch ((int) Bits.below(7, bits)) {
      case 0 -> put(into, start + TIME_MS, -get(into, start + TIME_MS));
      case 1 -> put(into, start + CARD, ~get(into, start + CARD));
      case 2 -> put(into, start + MERCHANT, ~get(into, start + MERCHANT));
      case 3 -> put(into, start + AMOUNT, -(bits & 1) & -get(into, start + AMOUNT));
      case 4 -> put(into, start + TAIL, tail + tail(10_000, 0, 0, 0));
      case 5 -> put(into, start + TAIL, tail + tail(0, 1000, 0, 0));
      default -> put(into, start + TAIL, tail + tail(0, 0, 3, 0));
    }
  }

  /** From a quarter to over twice the card's usual amount, which is 5 to 87 currency units. */
  private static long amount(long card, long bits) {
    return ((500 + ((card >>> 8) & 8191)) * (64 + ((bits >>> 11) & 511))) >>> 8;
  }

  private static int country(long bits) {
    return COUNTRIES[(int) bits & (COUNTRIES.length - 1)];
  }

  private static int trade(long merchant) {
    return TRADES[(int) merchant & (TRADES.length - 1)];
  }

  private static int channel(long bits) {
    return CHANNELS[(int) (bits >>> 20) & (CHANNELS.length - 1)];
  }

  private static long tail(long mcc, long country, long channel, long label) {
    return mcc | (country << 32) | (channel << 48) | (label << 56);
  }

  private static long get(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  private static void put(byte[] bytes, int at, long value) {
    LONGS.set(bytes, at, value);
  }
}
