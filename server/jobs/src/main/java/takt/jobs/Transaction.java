package takt.jobs;

import takt.api.Lenient;
import takt.api.RejectedException;

/**
 * A card payment. In binary it is these fields in this order, 48 bytes in all.
 *
 * @param timeMs by the terminal's clock, which may be late or far off
 * @param mcc the merchant's category code
 * @param country ISO 3166, numeric
 * @param channel 0 for chip, 1 for contactless, 2 for online
 * @param label plays no part here; a refit reads it through {@link Labelled}
 */
public record Transaction(
    long txnId,
    long timeMs,
    long card,
    long merchant,
    long amountCents,
    int mcc,
    short country,
    byte channel,
    @Lenient byte label) {
  static final byte ONLINE = 2;

  /** Returns this transaction, or rejects it. */
  Transaction checked() {
    check("time_ms", timeMs, 0, 1L << 53);
    check("card", card, 0, Long.MAX_VALUE);
    check("merchant", merchant, 0, Long.MAX_VALUE);
    check("amount_cents", amountCents, 1, 1_000_000_000_000L);
    check("mcc", mcc, 0, 9999);
    check("country", country, 0, 999);
    check("channel", channel, 0, ONLINE);
    return this;
  }

  /**
   * A transaction whose label counts.
   *
   * @param label 1 for a payment known to be fraud
   */
  public record Labelled(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      byte label) {
    Transaction checked() {
      check("label", label, 0, 1);
      return new Transaction(
              txnId, timeMs, card, merchant, amountCents, mcc, country, channel, label)
          .checked();
    }
  }

  private static void check(String field, long value, long min, long max) {
    if (value < min || value > max) {
      throw outOfRange(field, value, min, max);
    }
  }

  private static RejectedException outOfRange(String field, long value, long min, long max) {
    return new RejectedException(field + " is " + value + "; it must be " + min + " to " + max);
  }
}
