package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import takt.kafka.ingest.ClaimEntry.Searched;
import takt.kafka.ingest.ClaimEntry.Settlement;
import takt.kafka.ingest.ClaimEntry.Tick;

/**
 * The content of a {@link ClaimLog}, on disk. A name is tied to the first claim that has it, until
 * that is settled without the name's part, or a {@link Tick} has it forgotten. So all readers of a
 * log agree. After an exception it must be opened anew. docs/formats/kafka.md has the rows.
 */
final class Claims implements Closeable {
  /** The end of its folder's name. Another layout of the rows needs another. */
  static final String LAYOUT = ".v1";

  private static final byte[] AGES = {'A'};
  private static final byte ENTRY = 'E';
  private static final byte[] GAP = {'G'};
  private static final byte[] LAST_READ = {'L'};

  /** The rows from here on start with the offset of a claim, and are spent with it. */
  private static final byte NAME = 'N';

  private static final byte UNSETTLED = 'U';

  /** The most that Kafka adds to an entry, which may be alone in its batch. */
  private static final int OVERHEAD_BYTES = 61 + Piece.RECORD_OVERHEAD_BYTES;

  /** Older unsettled claims count as read at the start. */
  private static final int MAX_RECENT = 1024;

  /** With more, all are dropped. */
  private static final int MAX_KNOWN_FREE = 16_384;

  /**
   * An unsettled claim.
   *
   * @param lost its parts whose names were tied to others
   */
  private record Open(long entry, BitSet lost) {}

  private record Held(long entry, Claim claim, Piece.@Nullable Stored stored) {}

  /**
   * The entries before an offset were gone too early when the log was first read.
   *
   * @param trimmedAtBytes if the log has as many, an earlier release's limit has taken them
   */
  private record Gap(long end, long trimmedAtBytes) {}

  private final DiskTable table;
  private final ClaimAges ages = new ClaimAges();
  private final Map<Piece.Slot, Long> readAtNanos = new LinkedHashMap<>();
  private final long openedAtNanos = System.nanoTime();

  /** Some names that are tied to nothing. A new key is looked up three times before it is tied. */
  private final Set<UUID> knownFree = new HashSet<>();

  /** The claim that was last looked at, since its parts are asked for in a row. */
  private @Nullable Held atHand;

  private long lastEntry = -1;
  private long lastDigest;
  private long lastClaim = -1;
  private long readBytes;
  private Gap gap = new Gap(0, 0);
  private long sweptFloor;
  private byte @Nullable [] sweepFrom;

  /** Goes on from what the folder has. */
  Claims(Path folder) throws IOException {
    table = new DiskTable(folder);
    try {
      ByteBuffer last = row(LAST_READ);
      if (last != null) {
        lastEntry = last.getLong();
        lastDigest = last.getLong();
        lastClaim = last.getLong();
        readBytes = last.getLong();
      }
      ByteBuffer missing = row(GAP);
      if (missing != null) {
        gap = new Gap(missing.getLong(), missing.getLong());
      }
      ByteBuffer aged = row(AGES);
      if (aged != null) {
        ages.restore(aged);
      }
    } catch (IOException e) {
      table.close();
      throw e;
    }
  }

  /** The offset of the last entry that it has taken, or -1. */
  long lastEntry() {
    return lastEntry;
  }

  boolean endsWith(ClaimTopic.Read read) {
    return read.offset() == lastEntry && digestOf(read.entry().encode(), read) == lastDigest;
  }

  /** Hears, before its first entry, that those before an offset may have gone too early. */
  void beginAfterGap(long end) throws IOException {
    table.write(batch -> note(new Gap(end, 2 * KeyRoom.STEP_BYTES), batch));
  }

  /** Whether it has missed claims that no tick has had forgotten yet. */
  boolean lacksClaims() {
    return ages.floor() < gap.end && readBytes < gap.trimmedAtBytes;
  }

  /** Takes the log's entries in order. */
  void apply(ClaimTopic.Read read) throws IOException {
    byte[] bytes = read.entry().encode();
    table.write(
        batch -> {
          if (read.entry() instanceof Claim claim) {
            add(claim, read.offset(), bytes, batch);
          } else if (read.entry() instanceof Settlement settlement) {
            settle(settlement, bytes, batch);
          } else if (read.entry() instanceof Searched searched) {
            raiseFloor(searched.slot(), searched.floor(), batch);
          } else if (read.entry() instanceof Tick tick) {
            age(tick, read.offset(), batch);
          }
          lastEntry = read.offset();
          lastDigest = digestOf(bytes, read);
          readBytes += bytes.length + OVERHEAD_BYTES;
          ByteBuffer last = ByteBuffer.allocate(32).putLong(lastEntry).putLong(lastDigest);
          batch.put(LAST_READ, last.putLong(lastClaim).putLong(readBytes).array());
        });
    atHand = null;
  }

  @Nullable Share find(UUID name) throws IOException {
    ByteBuffer tie = knownFree.contains(name) ? null : remembered(key(name));
    if (tie == null) {
      if (knownFree.add(name) && knownFree.size() > MAX_KNOWN_FREE) {
        knownFree.clear();
      }
      return null;
    }
    Held held = held(tie.getLong());
    int part = tie.getShort();
    return new Share(
        held.claim, part, held.stored == null ? null : held.claim.placeOf(part, held.stored));
  }

  /** When a claim was read, by {@link System#nanoTime}; empty unless it is unsettled. */
  OptionalLong unsettledSinceNanos(Piece.Slot slot) throws IOException {
    return open(slot) == null
        ? OptionalLong.empty()
        : OptionalLong.of(readAtNanos.getOrDefault(slot, openedAtNanos));
  }

  /** The tick that will be true a period from now, if any claim is left to be forgotten. */
  @Nullable Tick nextTick() {
    return lastClaim < ages.floor() && !lacksClaims() ? null : ages.next();
  }

  /** No less than the log takes on a broker, from its first entry that is not forgotten. */
  long rememberedBytes() {
    return readBytes - ages.forgottenBytes();
  }

  /**
   * Looks at so many rows, and frees those of forgotten claims. It is for the thread that applies
   * entries, and others may look names up meanwhile. False if nothing is left to do.
   */
  boolean sweep(int rows) throws IOException {
    if (sweepFrom == null && sweptFloor < ages.floor()) {
      sweptFloor = ages.floor();
      sweepFrom = new byte[] {NAME};
    }
    if (sweepFrom != null) {
      sweepFrom = table.sweep(sweepFrom, rows, value -> isForgotten(ByteBuffer.wrap(value)));
    }
    return sweepFrom != null;
  }

  /** Has its files deleted when it is closed. */
  void discard() {
    table.discard();
  }

  @Override
  public void close() throws IOException {
    table.close();
  }

  private void add(Claim claim, long entry, byte[] bytes, WriteBatch batch)
      throws IOException, RocksDBException {
    Piece.Slot slot = claim.piece().slot();
    if (open(slot) != null) {
      raiseFloor(slot, claim.piece().floor(), batch); // Version 1 noted a search so.
      return;
    }
    BitSet lost = new BitSet();
    Set<UUID> names = new HashSet<>();
    for (int part = 0; part < claim.parts(); part++) {
      UUID name = claim.name(part);
      if (names.add(name) && (knownFree.remove(name) || remembered(key(name)) == null)) {
        batch.put(key(name), tie(entry, part));
      } else {
        lost.set(part);
      }
    }
    byte[] bits = lost.toByteArray();
    batch.put(key(slot), ByteBuffer.allocate(8 + bits.length).putLong(entry).put(bits).array());
    batch.put(key(entry, ClaimEntry.CLAIM), bytes);
    lastClaim = entry;
    readAtNanos.put(slot, System.nanoTime());
    if (readAtNanos.size() > MAX_RECENT) {
      readAtNanos.remove(readAtNanos.keySet().iterator().next());
    }
  }

  private void raiseFloor(Piece.Slot slot, long floor, WriteBatch batch)
      throws IOException, RocksDBException {
    Open open = open(slot);
    if (open != null) {
      Claim raised = held(open.entry).claim.notBefore(floor);
      batch.put(key(open.entry, ClaimEntry.CLAIM), raised.encode());
    }
  }

  /**
   * A part that is stored gets its name in any case. Its writer may have been of a release that
   * forgot an earlier claim without a tick.
   */
  private void settle(Settlement settlement, byte[] bytes, WriteBatch batch)
      throws IOException, RocksDBException {
    Open open = open(settlement.slot());
    if (open == null) {
      return;
    }
    Claim claim = held(open.entry).claim;
    Piece.Stored stored = settlement.stored();
    if (stored.records() > 0 && stored.offset() < claim.piece().floor()) {
      return;
    }
    boolean isWhole = stored.records() >= claim.piece().records();
    for (int part = 0; part < claim.parts(); part++) {
      boolean isStored = isWhole || claim.placeOf(part, stored).records() > 0;
      if (isStored && open.lost.get(part)) {
        knownFree.remove(claim.name(part));
        batch.put(key(claim.name(part)), tie(open.entry, part));
      } else if (!isStored
          && ByteBuffer.wrap(tie(open.entry, part)).equals(row(key(claim.name(part))))) {
        batch.delete(key(claim.name(part)));
      }
    }
    batch.put(key(open.entry, ClaimEntry.SETTLEMENT), bytes);
    batch.delete(key(settlement.slot()));
    readAtNanos.remove(settlement.slot());
  }

  private void age(Tick tick, long entry, WriteBatch batch) throws RocksDBException {
    if (ages.next().agedBefore() == 0 && tick.agedBefore() > 0) {
      note(new Gap(gap.end, Long.MAX_VALUE), batch); // The gap had ticks, so it is not that old.
    }
    long before = ages.floor();
    ages.apply(entry, tick, readBytes);
    batch.put(AGES, ages.encode());
    if (ages.floor() > before) {
      batch.deleteRange(key(before, ClaimEntry.CLAIM), key(ages.floor(), ClaimEntry.CLAIM));
    }
  }

  private void note(Gap found, WriteBatch batch) throws RocksDBException {
    gap = found;
    batch.put(GAP, ByteBuffer.allocate(16).putLong(gap.end).putLong(gap.trimmedAtBytes).array());
  }

  private @Nullable Open open(Piece.Slot slot) throws IOException {
    ByteBuffer row = remembered(key(slot));
    return row == null ? null : new Open(row.getLong(), BitSet.valueOf(row));
  }

  private Held held(long entry) throws IOException {
    if (atHand == null || atHand.entry != entry) {
      ByteBuffer claim = row(key(entry, ClaimEntry.CLAIM));
      ByteBuffer settlement = row(key(entry, ClaimEntry.SETTLEMENT));
      if (claim == null) {
        discard();
        throw new IOException("the index of keys lacks the claim at offset " + entry);
      }
      Piece.Stored stored =
          settlement == null ? null : ((Settlement) ClaimEntry.decode(settlement).get(0)).stored();
      atHand = new Held(entry, (Claim) ClaimEntry.decode(claim).get(0), stored);
    }
    return atHand;
  }

  private @Nullable ByteBuffer remembered(byte[] key) throws IOException {
    ByteBuffer row = row(key);
    return row == null || isForgotten(row) ? null : row;
  }

  private boolean isForgotten(ByteBuffer row) {
    return row.getLong(0) < ages.floor();
  }

  private @Nullable ByteBuffer row(byte[] key) throws IOException {
    byte[] value = table.get(key);
    return value == null ? null : ByteBuffer.wrap(value);
  }

  private static long digestOf(byte[] entry, ClaimTopic.Read read) {
    return KeyedCall.digestOf(List.of(entry)) ^ read.timeMs();
  }

  private static byte[] tie(long entry, int part) {
    return ByteBuffer.allocate(10).putLong(entry).putShort((short) part).array();
  }

  private static byte[] key(UUID name) {
    ByteBuffer key = ByteBuffer.allocate(17).put(NAME).putLong(name.getMostSignificantBits());
    return key.putLong(name.getLeastSignificantBits()).array();
  }

  private static byte[] key(Piece.Slot slot) {
    ByteBuffer key = ByteBuffer.allocate(13).put(UNSETTLED);
    return key.putLong(slot.producerId()).putInt(slot.sequence()).array();
  }

  private static byte[] key(long entry, byte kind) {
    return ByteBuffer.allocate(10).put(ENTRY).putLong(entry).put(kind).array();
  }
}
