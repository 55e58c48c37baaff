package takt.kafka.ingest;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import takt.kafka.ingest.ClaimEntry.Tick;

/**
 * Knows how old the entries of a {@link ClaimLog} are at least, by its {@link Tick}s. No time of
 * day counts, and no two machines' clocks are compared. See journal/bugs/R4-A3-keys-forgotten.md.
 */
final class ClaimAges {
  static final Duration KEPT = Duration.ofHours(12);
  static final Duration PERIOD = Duration.ofMinutes(5);

  /** One is spare, for clocks that run a little fast. */
  static final int PERIODS_KEPT = (int) KEPT.dividedBy(PERIOD) + 1;

  private record Counted(long offset, long bytesBefore) {}

  /** Ticks that lie a period apart at least, from the floor on. */
  private final List<Counted> counted = new ArrayList<>();

  private long floor;
  private long forgottenBytes;

  /** The entries before this offset are forgotten. */
  long floor() {
    return floor;
  }

  long forgottenBytes() {
    return forgottenBytes;
  }

  /** Of the ticks that several writers have made for one period, the first counts. */
  void apply(long offset, Tick tick, long bytesBefore) {
    if (counted.isEmpty() || tick.agedBefore() >= next().agedBefore()) {
      counted.add(new Counted(offset, bytesBefore));
    }
    floor = Math.max(floor, Math.min(tick.floor(), offset));
    for (Counted each : counted) {
      if (each.offset <= floor) {
        forgottenBytes = each.bytesBefore;
      }
    }
    counted.removeIf(each -> each.offset < floor);
  }

  /** The tick that will be true a period from now. The very first is true at once. */
  Tick next() {
    int size = counted.size();
    return new Tick(
        size == 0 ? 0 : counted.get(size - 1).offset + 1,
        size < PERIODS_KEPT ? floor : counted.get(size - PERIODS_KEPT).offset);
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(16 + 16 * counted.size());
    out.putLong(floor).putLong(forgottenBytes);
    counted.forEach(each -> out.putLong(each.offset).putLong(each.bytesBefore));
    return out.array();
  }

  void restore(ByteBuffer in) {
    floor = in.getLong();
    forgottenBytes = in.getLong();
    while (in.hasRemaining()) {
      counted.add(new Counted(in.getLong(), in.getLong()));
    }
  }
}
