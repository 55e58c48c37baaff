package takt.connectors.synthetic;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/**
 * A log of 48-byte transactions in which each record is a pure function of the profile, its
 * partition and its offset, the same on every JVM and processor. Thread-safe.
 *
 * <p>Stored jobs replay it, so a change to any byte or time needs a new version in {@link
 * SyntheticProvider}.
 */
public final class SyntheticLog {
  public static final int RECORD_BYTES = 48;

  /** Log time 0 as Unix time: the start of 2025. */
  public static final long EPOCH_MS = 1_735_689_600_000L;

  /** Few enough that a block is still in the first-level cache when it is next used. */
  static final int BLOCK_RECORDS = 256;

  /** Records are made as longs and then copied, which saves a bounds check at every field. */
  private static final ThreadLocal<long[]> SCRATCH =
      ThreadLocal.withInitial(() -> new long[BLOCK_RECORDS * Transactions.WORDS]);

  private final Profile profile;
  private final ArrivalTimes schedule;
  private final Transactions[] byPhase;

  public SyntheticLog(Profile profile) {
    this.profile = profile;
    schedule = new ArrivalTimes(profile);
    ZipfTable cards = new ZipfTable(profile.cards(), profile.cardZipf());
    ZipfTable merchants = new ZipfTable(profile.merchants(), profile.merchantZipf());
    byPhase = new Transactions[profile.phases().size()];
    for (int phase = 0; phase < byPhase.length; phase++) {
      byPhase[phase] = new Transactions(profile, phase, cards, merchants);
    }
  }

  public Profile profile() {
    return profile;
  }

  public int partitions() {
    return profile.partitions();
  }

  /** How many batches it takes to cover all phases, silent ones too. At least one. */
  public long batches(long intervalMs) {
    return Math.max(1, (schedule.durationMs() + intervalMs - 1) / intervalMs);
  }

  /** The number of records in a partition. */
  public long endOffset(int partition) {
    return schedule.endOffset(partition);
  }

  /** The first offset whose log time is not before the given one, or the partition's end. */
  public long firstOffsetAt(int partition, long logTimeMs) {
    return schedule.firstOffsetAt(partition, logTimeMs);
  }

  /** When a record is due, counted from the log's start and rounded down. */
  public long logTimeMicros(int partition, long offset) {
    ArrivalTimes.Period period = schedule.periodOf(partition, offset);
    long fractionOfMs = period.ticks(offset) << (Long.SIZE - period.tickBits());
    return period.logTimeMs(offset) * 1000 + IntegerHashes.below(1000, fractionOfMs);
  }

  /** Writes {@code count} records with consecutive offsets side by side, from {@code start} on. */
  public void read(int partition, long offset, int count, byte[] into, int start) {
    long[] words = SCRATCH.get();
    LongBuffer out =
        ByteBuffer.wrap(into, start, count * RECORD_BYTES).order(LITTLE_ENDIAN).asLongBuffer();
    for (long next = offset; next < offset + count; ) {
      ArrivalTimes.Period period = schedule.periodOf(partition, next);
      long end = Math.min(Math.min(offset + count, next + BLOCK_RECORDS), period.endOffset());
      int part = (int) (end - next);
      byPhase[period.phase()].write(partition, period, next, part, words);
      out.put(words, 0, part * Transactions.WORDS);
      next = end;
    }
  }
}
