package takt.kafka.ingest;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link ClaimLog}, in memory. A name is tied to the first claim that has it,
 * until that is settled without the name's part, or is forgotten.
 */
final class Claims {
  static final Duration KEPT = Duration.ofHours(12);

  /** A claim is forgotten sooner once the log has this many later entries. A piece takes two. */
  static final int MAX_ENTRIES = 1_000_000;

  /** Or this many later parts. */
  static final int MAX_PARTS = 10_000_000;

  /** Or this many, while the claims of all topics take too much of the heap. */
  static final int LEAST_PARTS = 500_000;

  /** No new request is taken that would have a claim forgotten sooner than this. */
  static final Duration KEPT_AT_LEAST = Duration.ofMinutes(5);

  /** Room for the entries of the requests that are under way. */
  private static final int SPARE_ENTRIES = 1_000;

  /** About what each takes of the heap, with its place in the index. */
  private static final int CLAIM_BYTES = 240;

  private static final int PART_BYTES = 45;

  /** The heap that the claims of several topics share. */
  record Budget(long bytes, AtomicLong usedBytes) {
    static final Budget OF_PROCESS =
        new Budget(Runtime.getRuntime().maxMemory() / 3, new AtomicLong());
  }

  private static final class Held {
    final long entry;
    final long brokersTimeMs;
    final long readAtNanos = System.nanoTime();

    /** Its index in the ring, whatever that has grown to. */
    final int serial;

    Claim claim;
    Piece.@Nullable Stored stored;

    Held(Claim claim, long entry, long brokersTimeMs, int serial) {
      this.claim = claim;
      this.entry = entry;
      this.brokersTimeMs = brokersTimeMs;
      this.serial = serial;
    }

    long valueOf(int part) {
      return Integer.toUnsignedLong(serial * Claim.MAX_PARTS + part);
    }
  }

  private final Budget budget;
  private final NameIndex index = new NameIndex();
  private final Map<Piece.Slot, Held> unsettled = new HashMap<>();
  private @Nullable Held[] ring = new Held[16];
  private int oldestSerial;
  private int size;
  private long parts;
  private long lastEntry;

  Claims(Budget budget) {
    this.budget = budget;
  }

  /**
   * Takes the log's entries in order, each with its offset. A claim is old only if it is so by the
   * writers' clocks and by the brokers', since a takeover of either may bring a wrong one.
   */
  void apply(long entry, ClaimEntry written, long brokersTimeMs) {
    lastEntry = entry;
    while (size > 0 && isForgottenBy(written, brokersTimeMs)) {
      forgetOldest();
    }
    if (written instanceof Claim claim) {
      add(claim, entry, brokersTimeMs);
    } else if (written instanceof ClaimEntry.Settlement settlement) {
      settle(settlement);
    } else if (written instanceof ClaimEntry.Searched searched) {
      raiseFloor(searched.slot(), searched.floor());
    }
  }

  @Nullable Share find(UUID name) {
    long value = index.find(name, its -> heldOf(its).claim.name(partOf(its)).equals(name));
    if (value == NameIndex.ABSENT) {
      return null;
    }
    Held held = heldOf(value);
    int part = partOf(value);
    return new Share(
        held.claim, part, held.stored == null ? null : held.claim.placeOf(part, held.stored));
  }

  /** When a claim was read, by {@link System#nanoTime}; empty unless it is unsettled. */
  OptionalLong unsettledSinceNanos(Piece.Slot slot) {
    Held held = unsettled.get(slot);
    return held == null ? OptionalLong.empty() : OptionalLong.of(held.readAtNanos);
  }

  boolean hasRoom(long nowMs) {
    return size == 0
        || (lastEntry - oldest().entry < MAX_ENTRIES - SPARE_ENTRIES && !hasTooManyParts())
        || nowMs - oldest().brokersTimeMs > KEPT_AT_LEAST.toMillis();
  }

  /** Gives its share of the budget back. It is not used after that. */
  void release() {
    budget.usedBytes.addAndGet(-((long) CLAIM_BYTES * size + PART_BYTES * parts));
  }

  private boolean isForgottenBy(ClaimEntry written, long brokersTimeMs) {
    Held oldest = oldest();
    long brokersAgeMs = brokersTimeMs - oldest.brokersTimeMs;
    long ageMs =
        written instanceof Claim claim
            ? Math.min(brokersAgeMs, claim.timeMs() - oldest.claim.timeMs())
            : 0;
    return lastEntry - oldest.entry > MAX_ENTRIES
        || ageMs > KEPT.toMillis()
        || (hasTooManyParts() && brokersAgeMs > KEPT_AT_LEAST.toMillis());
  }

  private boolean hasTooManyParts() {
    long later = parts - oldest().claim.parts();
    return later >= (budget.usedBytes.get() > budget.bytes ? LEAST_PARTS : MAX_PARTS);
  }

  private void add(Claim claim, long entry, long brokersTimeMs) {
    if (unsettled.containsKey(claim.piece().slot())) {
      raiseFloor(claim.piece().slot(), claim.piece().floor()); // Version 1 noted a search so.
      return;
    }
    if (size == ring.length) {
      grow();
    }
    Held held = new Held(claim, entry, brokersTimeMs, oldestSerial + size);
    ring[held.serial & (ring.length - 1)] = held;
    boolean hasAny = false;
    for (int part = 0; part < claim.parts(); part++) {
      if (find(claim.name(part)) == null) {
        index.add(claim.name(part), held.valueOf(part));
        hasAny = true;
      }
    }
    if (hasAny) {
      unsettled.put(claim.piece().slot(), held);
      count(held, 1);
    }
  }

  private void raiseFloor(Piece.Slot slot, long floor) {
    Held held = unsettled.get(slot);
    if (held != null) {
      held.claim = held.claim.notBefore(floor);
    }
  }

  private void settle(ClaimEntry.Settlement settlement) {
    Held held = unsettled.get(settlement.slot());
    Piece.Stored stored = settlement.stored();
    if (held == null || (stored.records() > 0 && stored.offset() < held.claim.piece().floor())) {
      return;
    }
    unsettled.remove(settlement.slot());
    held.stored = stored;
    if (stored.records() < held.claim.piece().records()) {
      for (int part = 0; part < held.claim.parts(); part++) {
        if (held.claim.placeOf(part, stored).records() == 0) {
          index.remove(held.claim.name(part), held.valueOf(part));
        }
      }
    }
  }

  private void forgetOldest() {
    Held oldest = oldest();
    for (int part = 0; part < oldest.claim.parts(); part++) {
      index.remove(oldest.claim.name(part), oldest.valueOf(part));
    }
    unsettled.remove(oldest.claim.piece().slot(), oldest);
    ring[oldestSerial++ & (ring.length - 1)] = null;
    count(oldest, -1);
  }

  private void count(Held held, int sign) {
    size += sign;
    parts += (long) sign * held.claim.parts();
    budget.usedBytes.addAndGet(sign * (CLAIM_BYTES + (long) PART_BYTES * held.claim.parts()));
  }

  private void grow() {
    @Nullable Held[] larger = new Held[2 * ring.length];
    for (Held held : ring) {
      larger[Objects.requireNonNull(held).serial & (larger.length - 1)] = held;
    }
    ring = larger;
  }

  private Held oldest() {
    return Objects.requireNonNull(ring[oldestSerial & (ring.length - 1)]);
  }

  private Held heldOf(long value) {
    return Objects.requireNonNull(ring[(int) (value / Claim.MAX_PARTS) & (ring.length - 1)]);
  }

  private static int partOf(long value) {
    return (int) (value % Claim.MAX_PARTS);
  }
}
