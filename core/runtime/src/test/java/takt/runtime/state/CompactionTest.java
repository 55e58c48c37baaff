package takt.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

class CompactionTest {
  private static final int GROUPS = 4;
  private static final int KEYS = 4000;
  private static final int WRITES = 200;

  private final LaneState lane = new LaneState(GROUPS, ByteBufAllocator.DEFAULT);
  private final KeyedStore store =
      lane.addKeyed(
          new StoreShape("lists", "", "", Long.MAX_VALUE),
          Type.VARIABLE,
          KeyHash.WHOLE,
          new Codecs().of(long[].class).type);

  /** Each key's value is as many copies of the key as this says. */
  private int[] lengths = new int[KEYS];

  @Test
  void valuesThatGrowInStepTakeLittleMoreThanTheirSizeAndSurviveUndo() {
    BitSet all = assignAll();
    SplittableRandom random = new SplittableRandom(1);
    for (int batch = 0; batch < 3000; batch++) {
      if (batch % 7 == 0) {
        int[] before = lengths.clone();
        write(batch, random);
        lane.undoAfter(batch - 1);
        lengths = before;
      }
      write(batch, random);
      lane.committed(batch);
    }
    IntStream.range(0, KEYS).forEach(this::assertIntact);
    long liveBytes = all.stream().mapToLong(lane::bytes).sum();
    assertThat(store.arena.sizeBytes()).isLessThan(3 * liveBytes + 8L * Arena.SLAB_WORDS);
  }

  /** Workers are added when memory is short, and that is when the others give groups away. */
  @Test
  void closingTheHolesOfGroupsThatLeftTakesLittleMoreMemoryThanWasHeld() {
    assignAll();
    store.begin(0, 1, 0);
    IntStream.range(0, KEYS).forEach(key -> set(key, 4096));
    lane.committed(0);
    long heldBytes = store.arena.sizeBytes();
    int kept = GROUPS / 2;
    IntStream.range(kept, GROUPS).forEach(lane::drop);
    for (int batch = 1; batch < 50; batch++) {
      store.begin(batch, 1, 0);
      assertThat(store.arena.sizeBytes()).isLessThan(heldBytes * 5 / 4);
    }
    assertThat(store.arena.sizeBytes()).isLessThan(heldBytes * 2 / 3);
    IntStream.range(0, KEYS)
        .filter(key -> Hashes.group(hash(key), GROUPS) < kept)
        .forEach(this::assertIntact);
  }

  private BitSet assignAll() {
    BitSet all = new BitSet();
    all.set(0, GROUPS);
    lane.assign(all, false);
    return all;
  }

  private void assertIntact(int key) {
    Words value = store.value(find(key));
    assertThat(Arrays.copyOfRange(value.array, value.at, value.size)).isEqualTo(valueOf(key));
  }

  private void write(int batch, SplittableRandom random) {
    store.begin(batch, 1, WRITES);
    for (int i = 0; i < WRITES; i++) {
      set(random.nextInt(KEYS), 1 + batch / 6);
    }
  }

  private void set(int key, int length) {
    lengths[key] = length;
    int found = find(key);
    int entry = found != KeyedStore.ABSENT ? found : store.insert(hash(key), keyOf(key), 0, 2);
    store.write(hash(key), entry, new Words(valueOf(key), 0, lengths[key]));
  }

  private int find(int key) {
    return store.find(hash(key), keyOf(key), 0, 2, KeyedStore.ABSENT);
  }

  private long[] valueOf(int key) {
    long[] value = new long[lengths[key]];
    Arrays.fill(value, key);
    return value;
  }

  private static long[] keyOf(int key) {
    return new long[] {1, key};
  }

  private static long hash(int key) {
    return KeyHash.WHOLE.of(keyOf(key), 0, 2);
  }
}
