package takt.connectors.synthetic;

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
  private static final int TIME_MS = 1;
  private static final int CARD = 2;
  private static final int MERCHANT = 3;
  private static final int AMOUNT = 4;

  /** The last four fields, as one long. */
  private static final int TAIL = 5;

  /** A record's random bits wait in the place of its amount until the last pass. */
  private static final int DETAIL = AMOUNT;

  static final int WORDS = 6;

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
  private static final long SHOP_LOT = 0xE7037ED1A0B428DBL;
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
  private final double invalidShare;
  private final double unusualShare;
  private final long unusualOdds;
  private final long victimsPerBurst;

  Transactions(Profile profile, int index, ZipfTable cards, ZipfTable merchants) {
    Profile.Phase phase = profile.phases().get(index);
    this.profile = profile;
    this.cards = cards;
    this.merchants = merchants;
    preload = phase.preload();
    seed = IntegerHashes.mix(profile.seed());
    cardBase = IntegerHashes.mix(seed, -1);
    merchantBase = IntegerHashes.mix(seed, -2);
    hotCard = IntegerHashes.scatter(cardBase + profile.cards() + index);
    hotMerchant = IntegerHashes.scatter(merchantBase + profile.merchants() + index);
    hotCardOdds = odds(phase.hotCardShare());
    hotMerchantOdds = odds(phase.hotMerchantShare());
    invalidShare = preload ? 0 : profile.invalidShare();
    unusualShare = either(profile.fraudShare(), either(profile.lateShare(), invalidShare));
    unusualOdds = odds(unusualShare);
    double fraudsPerMs = profile.fraudShare() * phase.records() / Math.max(1, phase.durationMs());
    victimsPerBurst = 1 + (long) (fraudsPerMs / 2 * BURST_MS / BURST_RECORDS);
  }

  private static long odds(double share) {
    return (long) (share * (1L << LOT_BITS));
  }

  private static boolean wins(long bits, long lot, long odds) {
    return (bits * lot) >>> (Long.SIZE - LOT_BITS) < odds;
  }

  /**
   * Writes consecutive records of one period as six longs each, in several passes. One loop would
   * be a long chain of dependent steps, and the processor could not overlap many records.
   */
  void write(int partition, ArrivalTimes.Period period, long offset, int count, long[] into) {
    int end = count * WORDS;
    long counter = IntegerHashes.mix(seed, partition) + offset * IntegerHashes.GOLDEN;
    drawCards(counter, into, end);
    if (preload) {
      takeCardsInTurn(period.firstInPhase() + offset - period.firstOffset(), into, end);
    }
    redirect(CARD, hotCard, HOT_CARD_LOT, hotCardOdds, into, end);
    drawMerchants(into, end);
    redirect(MERCHANT, hotMerchant, HOT_MERCHANT_LOT, hotMerchantOdds, into, end);
    stamp(partition, period, offset, into, end);
    finish(into, end);
  }

  private void drawCards(long firstCounter, long[] into, int end) {
    long counter = firstCounter;
    for (int start = 0; start < end; start += WORDS) {
      long bits = IntegerHashes.mix(counter);
      counter += IntegerHashes.GOLDEN;
      into[start + CARD] = IntegerHashes.scatter(cardBase + cards.rank(bits));
      into[start + DETAIL] = IntegerHashes.remix(bits);
    }
  }

  private void takeCardsInTurn(long firstRank, long[] into, int end) {
    long rank = firstRank;
    for (int start = 0; start < end; start += WORDS) {
      into[start + CARD] = IntegerHashes.scatter(cardBase + rank++);
    }
  }

  private void drawMerchants(long[] into, int end) {
    for (int start = 0; start < end; start += WORDS) {
      long detail = into[start + DETAIL];
      // One purchase in 16 is at the card's own favourite shop.
      long favourite = ((detail & 15) - 1) >> 63;
      long shop = (detail ^ ((detail ^ into[start + CARD]) & favourite)) * SHOP_LOT;
      into[start + MERCHANT] = IntegerHashes.scatter(merchantBase + merchants.rank(shop));
    }
  }

  private static void redirect(int field, long hotKey, long lot, long odds, long[] into, int end) {
    for (int start = 0; start < end && odds > 0; start += WORDS) {
      if (wins(into[start + DETAIL], lot, odds)) {
        into[start + field] = hotKey;
      }
    }
  }

  private void stamp(int partition, ArrivalTimes.Period period, long offset, long[] into, int end) {
    long partitions = profile.partitions();
    long txnId = offset * partitions + partition;
    long startMs = SyntheticLog.EPOCH_MS + period.startMs();
    long ticks = period.ticks(offset);
    long stepTicks = period.stepTicks();
    int tickBits = period.tickBits();
    for (int start = 0; start < end; start += WORDS) {
      into[start + TXN_ID] = txnId;
      into[start + TIME_MS] = startMs + (ticks >>> tickBits);
      txnId += partitions;
      ticks += stepTicks;
    }
  }

  private void finish(long[] into, int end) {
    for (int start = 0; start < end; start += WORDS) {
      long detail = into[start + DETAIL];
      long card = into[start + CARD];
      // One purchase in 128 may be abroad.
      int country = country(card + ((((detail >>> 4) & 127) - 1) >>> 61));
      into[start + AMOUNT] = amount(card, detail);
      into[start + TAIL] = tail(trade(into[start + MERCHANT]), country, channel(detail), 0);
      if (detail >>> (Long.SIZE - LOT_BITS) < unusualOdds) {
        makeUnusual(detail, into, start);
      }
    }
  }

  /** Makes a record a fraud, late or invalid: at least one, and each at its own share overall. */
  private void makeUnusual(long detail, long[] into, int start) {
    double late = profile.lateShare();
    boolean isFraud = chance(IntegerHashes.mix(detail, 1)) * unusualShare < profile.fraudShare();
    double lateOrInvalid = isFraud ? 1 : either(late, invalidShare);
    boolean isLate = chance(IntegerHashes.mix(detail, 2)) * lateOrInvalid < late;
    boolean isInvalid =
        (!isFraud && !isLate) || chance(IntegerHashes.mix(detail, 3)) < invalidShare;
    long timeMs = into[start + TIME_MS];
    if (isFraud) {
      defraud(IntegerHashes.mix(detail, 4), timeMs, into, start);
    }
    if (isLate && profile.lateMaxMs() > 0) {
      into[start + TIME_MS] =
          timeMs - 1 - IntegerHashes.below(profile.lateMaxMs(), IntegerHashes.mix(detail, 5));
    }
    if (isInvalid && invalidShare > 0) {
      spoil(IntegerHashes.mix(detail, 6), into, start);
    }
  }

  private static double chance(long bits) {
    return (bits >>> (Long.SIZE - LOT_BITS)) / (double) (1L << LOT_BITS);
  }

  private static double either(double share, double other) {
    return share + other - share * other;
  }

  /** Half of all frauds come in bursts; each of the other signs shows in half or more. */
  private void defraud(long bits, long timeMs, long[] into, int start) {
    long card = into[start + CARD];
    if ((bits & 1) == 0 && card != hotCard && !preload) {
      long burst = IntegerHashes.mix(cardBase, timeMs / BURST_MS);
      long victim = IntegerHashes.mix(burst, IntegerHashes.below(victimsPerBurst, bits));
      card = IntegerHashes.scatter(cardBase + cards.rank(victim));
      into[start + CARD] = card;
    }
    long spike = (bits & 6) == 0 ? 1 : 4 + ((bits >>> 3) & 7);
    into[start + AMOUNT] = amount(card, bits) * spike;
    int mcc =
        (bits & 64) == 0 ? RISKY_TRADES[(int) (bits >>> 7) & 3] : trade(into[start + MERCHANT]);
    int country = country((bits & (3 << 9)) == 0 ? card : bits >>> 24);
    into[start + TAIL] = tail(mcc, country, (bits & (1 << 28)) == 0 ? ONLINE : channel(bits), 1);
  }

  /** Puts one field out of its range. */
  private static void spoil(long bits, long[] into, int start) {
    long tail = into[start + TAIL];
    switch ((int) IntegerHashes.below(7, bits)) {
      case 0 -> into[start + TIME_MS] = -into[start + TIME_MS];
      case 1 -> into[start + CARD] = ~into[start + CARD];
      case 2 -> into[start + MERCHANT] = ~into[start + MERCHANT];
      case 3 -> into[start + AMOUNT] = -(bits & 1) & -into[start + AMOUNT];
      case 4 -> into[start + TAIL] = tail + tail(10_000, 0, 0, 0);
      case 5 -> into[start + TAIL] = tail + tail(0, 1000, 0, 0);
      default -> into[start + TAIL] = tail + tail(0, 0, 3, 0);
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
}
