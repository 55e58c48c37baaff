package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.GeneralSecurityException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.OffsetMap;
import org.apache.kafka.storage.internals.log.SkimpyOffsetMap;
import org.jspecify.annotations.Nullable;
import takt.broker.NewestFirst.Entry;
import takt.broker.NewestFirst.Fate;

/**
 * Tells whether compaction alone explains how two copies of a log differ. Records at the same
 * offset must be equal. One that a copy lacks must be a marker, a tombstone, aborted or replaced.
 * The shorter copy is taken to go on as the longer does.
 */
final class SameContent {
  private static final int FIRST_MAP_BYTES = 1 << 20;
  static final int MOST_MAP_BYTES = (int) Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 4);

  // Sets of the two copies.
  private static final long ONE = 1;
  private static final long OTHER = 2;
  private static final long BOTH = ONE | OTHER;

  enum Verdict {
    SAME,

    /** Only the first copy has a record that seems committed and replaced, but may be aborted. */
    SAME_UNLESS_ABORTED,

    DIFFERENT
  }

  /** By key, the copies that have a later committed record. */
  private final OffsetMap replacedIn;

  // It looks only at the keys of one share, if the map has no room for all.
  private final int share;
  private final int shares;

  private boolean mayHaveMissedAbort;

  private SameContent(OffsetMap replacedIn, int share, int shares) {
    this.replacedIn = replacedIn;
    this.share = share;
    this.shares = shares;
  }

  /**
   * @param ownTo up to where the first copy is known to have missed no marker
   */
  static Verdict of(LogRange one, long ownTo, LogRange other) throws IOException {
    return of(one, ownTo, other, MOST_MAP_BYTES);
  }

  static Verdict of(LogRange one, long ownTo, LogRange other, int mostMapBytes) throws IOException {
    LogRange first = one.continuedBy(other).startingAt(other.from());
    LogRange second = other.continuedBy(one).startingAt(one.from());
    int mapBytes = Math.min(FIRST_MAP_BYTES, mostMapBytes);
    int shares = 1;
    try {
      while (true) {
        Verdict verdict = Verdict.SAME;
        for (int share = 0;
            share < shares && verdict != null && verdict != Verdict.DIFFERENT;
            share++) {
          verdict =
              new SameContent(new SkimpyOffsetMap(mapBytes), share, shares)
                  .compare(first, ownTo, second);
        }
        if (verdict != null) {
          return verdict;
        }
        shares *= mapBytes == mostMapBytes ? 2 : 1;
        mapBytes = (int) Math.min(8L * mapBytes, mostMapBytes);
      }
    } catch (KafkaException damaged) {
      return Verdict.DIFFERENT;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot hash keys", e);
    }
  }

  /** Null if the map has no room for the keys. */
  private @Nullable Verdict compare(LogRange one, long ownTo, LogRange other)
      throws IOException, DigestException {
    try (var ones = new NewestFirst(one, ownTo);
        var others = new NewestFirst(other)) {
      Entry left = ones.next();
      Entry right = others.next();
      while (replacedIn.utilization() < 0.75) {
        int order = Long.compare(offsetOf(left), offsetOf(right));
        Entry newest = order < 0 ? right : left;
        if (newest == null) {
          return mayHaveMissedAbort ? Verdict.SAME_UNLESS_ABORTED : Verdict.SAME;
        }
        boolean fits =
            order == 0
                ? right != null && areEqual(newest, right) && isExplained(newest, BOTH)
                : isExplained(newest, order > 0 ? ONE : OTHER);
        if (!fits) {
          return Verdict.DIFFERENT;
        }
        left = order >= 0 ? ones.next() : left;
        right = order <= 0 ? others.next() : right;
      }
      return null;
    }
  }

  private boolean isExplained(Entry entry, long holders) throws DigestException {
    if (entry.fate() != Fate.COMMITTED) {
      return entry.fate() != Fate.OPEN || holders == BOTH;
    }
    mayHaveMissedAbort |= holders == ONE && !entry.isSure();
    ByteBuffer key = entry.record().key();
    // Compaction drops records without a key, which a topic can have from before it was compacted.
    if (key == null || Math.floorMod(Utils.murmur2(Utils.toArray(key)), shares) != share) {
      return true;
    }
    long replaced = Math.max(0, replacedIn.get(key));
    replacedIn.put(key, replaced | holders);
    long currentIn = holders & ~replaced;
    return !entry.record().hasValue() || currentIn == 0 || currentIn == BOTH;
  }

  private static boolean areEqual(Entry one, Entry other) {
    return one.fate() == other.fate() && one.hasRecordOf(other);
  }

  private static long offsetOf(@Nullable Entry entry) {
    return entry == null ? -1 : entry.record().offset();
  }
}
