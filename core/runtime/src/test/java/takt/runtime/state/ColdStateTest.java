package takt.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.disk.MemoryDisk;
import takt.runtime.disk.StateLostException;
import takt.runtime.disk.StateRoom;

/** What state on disk costs, and how it fails. {@code LaneStormTest} has undo and checkpoints. */
class ColdStateTest {
  private static final int GROUPS = 16;
  private static final int KEYS = 10_000;
  private static final int WORDS = 50;
  private static final int BLOCK = 100;
  private static final long STATE_BYTES = 8L * WORDS * KEYS;
  private static final long LIMIT_BYTES = STATE_BYTES / 8;
  private static final Type LONGS = new Codecs().of(long[].class).type;

  private final MemoryDisk disk = new MemoryDisk();
  private StateRoom room = StateRoom.of(LIMIT_BYTES, disk);
  private final SplittableRandom random = new SplittableRandom(1);
  private LaneState lane = newLane();
  private KeyedStore store = add("cards", KeyHash.WHOLE, Long.MAX_VALUE);
  private long batch;

  @Test
  void stateThatFitsNeverTouchesTheDisk() {
    fill(KEYS / 16);
    assertThat(disk.writtenBytes + disk.reads).isZero();
  }

  @Test
  void memoryDiskAndWritesStayBoundedThroughManyRewrites() {
    fill(KEYS);
    assertThat(disk.reads).as("reads for new keys").isLessThan(5);
    int records = 10 * KEYS;
    for (int i = 0; i < records / BLOCK; i++) {
      long[] keys = random.longs(BLOCK, 0, KEYS).toArray();
      begin();
      prefetch(keys);
      long rounds = disk.rounds;
      Arrays.stream(keys).forEach(this::assertIntact);
      Arrays.stream(keys).forEach(key -> set(store, key));
      assertThat(disk.rounds).as("rounds after the prefetch").isEqualTo(rounds);
      assertWithinMemory();
      assertThat(disk.sizeBytes()).isLessThan(3 * STATE_BYTES);
    }
    assertThat(disk.reads).isLessThan(records);
    assertThat(disk.writtenBytes).isLessThan(2L * 8 * WORDS * records);
  }

  @Test
  void copiesForUndoCountAsMemory() {
    fill(KEYS / 16);
    lane.committed(batch);
    for (int open = 0; open < 10; open++) {
      lane.beforeStage();
      store.begin(++batch, 1, BLOCK);
      LongStream.range(0, BLOCK).forEach(key -> set(store, key));
    }
    assertThat(room.diskBytes()).isPositive();
  }

  @Test
  void copiesForACheckpointCountAsMemory() {
    fill(KEYS / 16);
    lane.beginCheckpoint(batch, group -> -1);
    fill(KEYS / 16);
    assertThat(room.diskBytes()).isPositive();
  }

  @Test
  void aStoreOfSomeMegabytesTakesLittleMoreThanItCounts() {
    begin();
    for (int key = 1; key <= 3 * KEYS; key++) {
      set(store, key);
      if (key % BLOCK == 0) {
        long usedBytes =
            IntStream.range(0, GROUPS).mapToLong(group -> store.table(group).usedBytes()).sum();
        assertThat(store.arena.sizeBytes()).isLessThan(usedBytes + (2 << 20));
      }
    }
  }

  @Test
  void stateMakesWayForWhatIsReserved() {
    lane.reserve(LIMIT_BYTES / 2);
    fill(KEYS / 16);
    assertThat(room.diskBytes()).isPositive();
  }

  @Test
  void entriesOfFixedSizeGiveTheirMemoryToAnotherJobAndCanStillBeUndone() {
    LaneState first = newLane();
    Type type = new Codecs().of(long.class).type;
    KeyedStore counts = first.addKeyed(shape("counts", Long.MAX_VALUE), 1, KeyHash.WHOLE, type);
    for (int round = 0; round < 2; round++) {
      counts.begin(round, 1, 0);
      for (long key = 0; key < 10 * KEYS; key += round == 0 ? 1 : BLOCK) {
        set(counts, new Words(new long[] {key + round}, 0, 1), key);
      }
    }
    first.committed(0);
    fill(KEYS);
    LongStream.range(0, 20).forEach(turn -> first.makeRoom());
    assertThat(counts.arena.sizeBytes()).isLessThan(2 * LIMIT_BYTES);
    first.undoAfter(0);
    for (long key = 0; key < 10 * KEYS; key++) {
      assertThat(counts.value(find(counts, key)).next()).isEqualTo(key);
    }
  }

  @Test
  void manyStoresTakeLittleMoreThanTheLimit() {
    for (int i = 0; i < 15; i++) {
      store = add("store" + i, KeyHash.WHOLE, Long.MAX_VALUE);
      fill(KEYS / 16);
    }
    assertThat(store.arena.sizeBytes()).as("the slabs of many stores").isLessThan(2 * LIMIT_BYTES);
  }

  @Test
  void stateGivesWayToAllElseInTheHeapAndComesBack() {
    useRoomOf(STATE_BYTES);
    fill(KEYS);
    room.heapHasRoomFor(-STATE_BYTES / 2);
    fill(KEYS);
    assertThat(room.memoryBytes()).isLessThan(2 * STATE_BYTES / 3);
    assertThat(store.arena.sizeBytes()).isLessThan(2 * STATE_BYTES / 3);
    room.heapHasRoomForAtLeast(STATE_BYTES);
    assertThat(room.allowedBytes()).isEqualTo(STATE_BYTES);
  }

  @Test
  void newKeysThatCannotGoToDiskHoldBatchesBackUntilTheirCommit() {
    useRoomOf(STATE_BYTES);
    for (int key = 0; !room.isFullOfBatches(0); lane.beforeStage()) {
      assertThat(room.memoryBytes()).isLessThan(STATE_BYTES);
      store.begin(++batch, 1, BLOCK);
      for (int end = key + BLOCK; key < end; key++) {
        set(store, key);
      }
    }
    lane.committed(batch);
    assertThat(room.isFullOfBatches(0)).isFalse();
  }

  @Test
  void oneReadBringsAKeysEntriesOfAllStores() {
    KeyedStore pages = add("pages", KeyHash.WITH_TIME, Long.MAX_VALUE);
    begin();
    LongStream.range(0, 3).forEach(page -> set(pages, 0, page));
    fill(KEYS);
    long before = disk.reads;
    assertIntact(0);
    LongStream.range(0, 3).forEach(page -> assertThat(find(pages, 0, page)).isNotZero());
    assertThat(disk.reads - before).isOne();
  }

  @Test
  void entriesOnDiskComeDueInOrder() {
    StoreCursor timers =
        StoreCursor.byKeyAndTime(
            lane, shape("timers", Long.MAX_VALUE), new Codecs().of(long.class).type, LONGS);
    store = (KeyedStore) lane.store("timers");
    long[] times = random.longs(KEYS, -1000, 1000).toArray();
    for (int key = 0; key < KEYS; key++) {
      beginAtBlock(key);
      timers.seek(new Words(new long[] {key, times[key]}, 0, 2));
      timers.set(valueOf(key));
    }
    List<Long> fired = new ArrayList<>();
    for (long now = -1000; now < 1000; now++) {
      begin();
      for (int group = 0; group < GROUPS; group++) {
        while (timers.seekFirstDue(group) && timers.dueMs() <= now) {
          fired.add(now);
          timers.clear();
        }
      }
      assertThat(room.memoryBytes()).isLessThan(2 * LIMIT_BYTES);
    }
    assertThat(fired).isEqualTo(Arrays.stream(times).sorted().boxed().toList());
  }

  @Test
  void expiredEntriesLeaveTheDisk() {
    store = add("brief", KeyHash.WHOLE, 200);
    fill(KEYS);
    assertThat(disk.sizeBytes()).isGreaterThan(STATE_BYTES / 2);
    while (batch < 2000) {
      begin();
      lane.checkpointCounted(batch / 50 * 50 - 1);
    }
    assertThat(disk.sizeBytes()).isZero();
  }

  @Test
  void aCheckpointLargerThanMemoryIsRestoredWithinIt() {
    fill(KEYS);
    LaneState old = lane;
    old.committed(batch);
    old.beginCheckpoint(batch, group -> -1);
    lane = newLane();
    store = add("cards", KeyHash.WHOLE, Long.MAX_VALUE);
    while (!old.continueCheckpoint(
        (group, chunk) -> {
          lane.restore(group, chunk);
          chunk.release();
        })) {
      assertWithinMemory();
    }
    begin();
    LongStream.range(0, KEYS).forEach(this::assertIntact);
  }

  @Test
  void aFullDiskLeavesStateInMemoryUntilItHasRoom() {
    disk.isFull = true;
    fill(KEYS);
    assertThat(room.refusal()).contains("No space");
    assertThat(room.memoryBytes()).isGreaterThan(STATE_BYTES);
    disk.isFull = false;
    LongStream.range(0, 50).forEach(turn -> begin());
    assertThat(room.refusal()).isEmpty();
    assertThat(room.memoryBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
    LongStream.range(0, KEYS).forEach(this::assertIntact);
  }

  @Test
  void damageStopsTheLaneEvenIfItIsCaught() {
    fill(KEYS);
    disk.damageEvery(100_000);
    assertThatThrownBy(() -> LongStream.range(0, KEYS).forEach(this::assertIntact))
        .isInstanceOf(StateLostException.class);
    assertThatThrownBy(lane::requireWhole).isInstanceOf(StateLostException.class);
    assertThatThrownBy(() -> lane.handOver(0, -1, (group, chunk) -> chunk.release()))
        .isInstanceOf(StateLostException.class);
    lane.dropAll();
    assertThat(disk.sizeBytes() + room.diskBytes()).isZero();
    assignAll(lane);
    fill(KEYS);
    LongStream.range(0, KEYS).forEach(this::assertIntact);
  }

  @Test
  void aSlotKeepsItsPlaceAndABoundOnItsSize() {
    for (int size = 16; size < 1 << 30; size += 8 + size / 800 * 8) {
      long slot = BundleIndex.slot((1 << 26) - 1, 65_535, BundleIndex.MAX_OFFSET - 8, size);
      assertThat(BundleIndex.mostBytesOf(slot)).isBetween((long) size, size + size / 4L);
      assertThat(BundleIndex.offsetOf(slot)).isEqualTo(BundleIndex.MAX_OFFSET - 8);
      assertThat(BundleIndex.runOf(slot)).isEqualTo(65_535);
    }
  }

  @Test
  void expiredEntriesLeaveTheDiskAsFastAsNewOnesCome() {
    long key = 0;
    for (int perBatch : new int[] {BLOCK / 10, KEYS / 5}) {
      room = StateRoom.of(LIMIT_BYTES, disk);
      lane = newLane();
      long beforeBytes = disk.sizeBytes();
      store = add("brief", KeyHash.WHOLE, KEYS / perBatch);
      for (int record = 0; record < 10 * KEYS; record++) {
        if (record % perBatch == 0) {
          begin();
          lane.checkpointCounted(batch - 1);
        }
        set(store, key++);
      }
      assertThat(disk.sizeBytes() - beforeBytes)
          .as("the disk with %s batches", perBatch > BLOCK ? "large" : "small")
          .isLessThan(3 * STATE_BYTES);
    }
  }

  private void useRoomOf(long limitBytes) {
    room = StateRoom.of(limitBytes, disk);
    lane = newLane();
    store = add("cards", KeyHash.WHOLE, Long.MAX_VALUE);
  }

  private LaneState newLane() {
    LaneState made = new LaneState(GROUPS, ByteBufAllocator.DEFAULT);
    made.keepIn(room);
    assignAll(made);
    return made;
  }

  private static void assignAll(LaneState to) {
    BitSet all = new BitSet();
    all.set(0, GROUPS);
    to.assign(all, false);
  }

  private static StoreShape shape(String name, long expiryMs) {
    return new StoreShape(name, "\"long\"", Shapes.describe(LONGS), expiryMs);
  }

  private KeyedStore add(String name, KeyHash hash, long expiryMs) {
    return lane.addKeyed(shape(name, expiryMs), hash == KeyHash.WHOLE ? 1 : 2, hash, LONGS);
  }

  private void begin() {
    lane.committed(batch);
    lane.beforeStage();
    store.begin(++batch, 1, BLOCK);
  }

  private void beginAtBlock(int record) {
    if (record % BLOCK == 0) {
      begin();
    }
  }

  private void fill(int keys) {
    for (int key = 0; key < keys; key++) {
      beginAtBlock(key);
      set(store, key);
    }
  }

  private void prefetch(long[] keys) {
    long[] hashes = new long[keys.length];
    Arrays.setAll(hashes, i -> Hashes.ofKey(keys, i, 1));
    long rounds = disk.rounds;
    store.prefetcher.guess(hashes, new int[keys.length], keys.length, (group, count) -> {});
    assertThat(disk.rounds - rounds).as("rounds of reads for a block").isOne();
  }

  private static int find(KeyedStore in, long... key) {
    return in.find(in.keyHash.of(key, 0, key.length), key, 0, key.length, KeyedStore.ABSENT);
  }

  private static void set(KeyedStore in, long... key) {
    set(in, valueOf(key[0]), key);
  }

  private static void set(KeyedStore in, Words value, long... key) {
    long hash = in.keyHash.of(key, 0, key.length);
    int found = find(in, key);
    int address = found != KeyedStore.ABSENT ? found : in.insert(hash, key, 0, key.length);
    in.write(hash, address, value);
  }

  private static Words valueOf(long key) {
    long[] words = new SplittableRandom(key).longs(WORDS).toArray();
    words[0] = WORDS - 1;
    return new Words(words, 0, WORDS);
  }

  /** Small slabs are each four times the one before, so most of the last may be unused. */
  private void assertWithinMemory() {
    assertThat(room.memoryBytes()).isLessThan(2 * LIMIT_BYTES);
    assertThat(store.arena.sizeBytes()).isLessThan(4 * LIMIT_BYTES);
  }

  private void assertIntact(long key) {
    Words value = store.value(find(store, key));
    assertThat(Arrays.copyOfRange(value.array, value.at, value.size)).isEqualTo(valueOf(key).array);
  }
}
