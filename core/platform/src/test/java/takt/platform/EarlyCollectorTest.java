package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EarlyCollectorTest {
  private static final long YOUNG_BYTES = 192 << 20;
  private static final long SURVIVING_BYTES = 16 << 20;

  private long usedBytes;
  private long allocatedBytes;
  private int collections;

  private void allocate(int sizeBytes) {
    allocatedBytes += sizeBytes;
    usedBytes += sizeBytes;
    if (usedBytes > YOUNG_BYTES) {
      usedBytes = SURVIVING_BYTES;
      collections++;
    }
  }

  @Test
  void everyCollectionFallsBetweenBatchesAndLittleRoomIsGivenUp() {
    for (int batchBytes : new int[] {600 << 10, 15 << 20}) {
      EarlyCollector collector = new EarlyCollector(YOUNG_BYTES, () -> usedBytes, this::allocate);
      allocatedBytes = 0;
      collections = 0;
      for (int batch = 0; batch < 2000; batch++) {
        int before = collections;
        allocate(batchBytes);
        assertThat(collections).isEqualTo(before);
        collector.maybeCollect();
      }
      assertThat(collections).isPositive();
      assertThat(allocatedBytes).isLessThan(2000L * batchBytes * 7 / 6);
    }
  }

  @Test
  void aYoungGenerationOfUnknownSizeIsLeftAlone() {
    usedBytes = YOUNG_BYTES;
    new EarlyCollector(0, () -> usedBytes, this::allocate).maybeCollect();
    assertThat(allocatedBytes).isZero();
  }

  @Test
  void theGarbageIsBoundedIfNoCollectionComes() {
    new EarlyCollector(YOUNG_BYTES, () -> YOUNG_BYTES - (4 << 20), size -> allocatedBytes += size)
        .maybeCollect();
    assertThat(allocatedBytes).isBetween(4L << 20, 5L << 20);
  }
}
