package takt.reference;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A decoded transaction, valid or not. */
public record Txn(
    long txnId,
    long timeMs,
    long card,
    long merchant,
    long amountCents,
    long mcc,
    long country,
    long channel,
    long label) {

  public static final int BYTES = 48;

  /** Stands for a record that cannot be decoded. It is not valid. */
  public static final Txn UNDECODABLE = new Txn(0, -1, -1, -1, 0, -1, -1, -1, -1);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Reads the binary form. */
  public static Txn at(byte[] bytes, int start) {
    long tail = (long) LONGS.get(bytes, start + 40);
    return new Txn(
        (long) LONGS.get(bytes, start),
        (long) LONGS.get(bytes, start + 8),
        (long) LONGS.get(bytes, start + 16),
        (long) LONGS.get(bytes, start + 24),
        (long) LONGS.get(bytes, start + 32),
        (int) tail,
        (short) (tail >> 32),
        (byte) (tail >> 48),
        (byte) (tail >> 56));
  }

  /** Whether the fraud job scores it. The label plays no part. */
  public boolean valid() {
    return within(timeMs, 0, 1L << 53)
        && card >= 0
        && merchant >= 0
        && within(amountCents, 1, 1_000_000_000_000L)
        && within(mcc, 0, 9999)
        && within(country, 0, 999)
        && within(channel, 0, 2);
  }

  /** Whether the refit keeps it. */
  public boolean validWithLabel() {
    return valid() && within(label, 0, 1);
  }

  private static boolean within(long value, long min, long max) {
    return value >= min && value <= max;
  }
}
