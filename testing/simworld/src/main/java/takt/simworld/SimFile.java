package takt.simworld;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file's bytes, and how much of it would survive a power loss. */
final class SimFile {
  private static final int SECTOR_BYTES = 512;

  byte[] bytes = new byte[0];
  int size;
  int syncedSize;
  boolean nameIsDurable;

  void makeRoom(int moreBytes) {
    if (size + moreBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + moreBytes, 2 * size));
    }
  }

  void sync() {
    syncedSize = size;
    nameIsDurable = true;
  }

  SimFile syncedCopy() {
    SimFile copy = new SimFile();
    copy.bytes = Arrays.copyOf(bytes, size);
    copy.size = size;
    copy.sync();
    return copy;
  }

  /** Keeps none, some or all of the unsynced tail, in which sectors may read as zeros. */
  void tear(RandomGenerator random) {
    switch (random.nextInt(4)) {
      case 0 -> size = random.nextInt(syncedSize, size + 1);
      case 1 -> {
        for (int at = syncedSize; at < size; ) {
          int end = Math.min(size, (at / SECTOR_BYTES + 1) * SECTOR_BYTES);
          if (random.nextBoolean()) {
            Arrays.fill(bytes, at, end, (byte) 0);
          }
          at = end;
        }
      }
      default -> size = syncedSize;
    }
    sync();
  }
}
