package takt.runtime.state;

import java.util.Arrays;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.RadixSort;

/**
 * Addresses by time, the earliest first.
 *
 * <p>Most times are added long before they are due. They wait in no order, and whenever the sorted
 * <em>run</em> is used up, about the earliest fifth of them becomes the next. That misses the cache
 * far less than a heap, and tells which entries come next. Only a time before the run's last goes
 * into a heap.
 */
final class DueHeap {
  private static final int MIN_CAPACITY = 8;
  private static final int SAMPLES = 19;
  private static final int SAMPLES_IN_RUN = 4;
  private static final long[] NONE = {};

  private final TimeHeap early = new TimeHeap();

  /** Each word is a time after {@link #baseMs}, and in its low half an address. */
  private long[] run = NONE;

  private long baseMs;
  private int runAt;

  /** How much of the run has been {@linkplain #preview previewed}. */
  private int previewed;

  /** No time in the run or the heap is later, and none that waits is earlier. */
  private long borderMs = Long.MIN_VALUE;

  private long[] times = new long[MIN_CAPACITY];
  private int[] addresses = new int[MIN_CAPACITY];
  private int waiting;

  private int size;

  int size() {
    return size;
  }

  long sizeBytes() {
    return (long) Long.BYTES * run.length
        + (long) (Long.BYTES + Integer.BYTES) * (times.length + 2L * early.size());
  }

  void add(long time, int address) {
    size++;
    if (time < borderMs) {
      early.add(time, address);
      return;
    }
    if (waiting == times.length) {
      resize(2 * waiting);
    }
    times[waiting] = time;
    addresses[waiting++] = address;
  }

  long firstTime() {
    return isFirstInRun() ? timeInRun(runAt) : early.firstTime();
  }

  int firstAddress() {
    return isFirstInRun() ? (int) run[runAt] : early.firstAddress();
  }

  void removeFirst() {
    if (isFirstInRun()) {
      runAt++;
    } else {
      early.removeFirst();
    }
    if (--size == 0) {
      startRun(NONE);
      borderMs = Long.MIN_VALUE;
    }
  }

  /**
   * Once those that it gave last have been removed, gives some of the next addresses that are due
   * by a time, and returns their number.
   */
  int preview(long time, int[] into) {
    int count = 0;
    if (previewed <= runAt && isFirstInRun()) {
      for (previewed = runAt;
          previewed < run.length && count < into.length && timeInRun(previewed) <= time;
          previewed++) {
        into[count++] = (int) run[previewed];
      }
    }
    return count;
  }

  /**
   * If this is the first address, and a previewed one of the same time follows, removes it and
   * returns that. Otherwise it returns zero.
   */
  int nextTiedWith(int first) {
    if (runAt + 1 >= previewed
        || (int) run[runAt] != first
        || timeInRun(runAt) != timeInRun(runAt + 1)) {
      return 0;
    }
    size--;
    return (int) run[++runAt];
  }

  private boolean isFirstInRun() {
    if (runAt == run.length && early.size() == 0) {
      nextRun();
    }
    return runAt < run.length && (early.size() == 0 || timeInRun(runAt) <= early.firstTime());
  }

  private long timeInRun(int index) {
    return baseMs + (run[index] >>> Integer.SIZE);
  }

  private void nextRun() {
    borderMs = sampledBorder();
    baseMs = borderMs;
    int wanted = 0;
    for (int i = 0; i < waiting; i++) {
      baseMs = Math.min(baseMs, times[i]);
      wanted += times[i] <= borderMs ? 1 : 0;
    }
    long[] next = new long[wanted];
    int taken = 0;
    int kept = 0;
    for (int i = 0; i < waiting; i++) {
      if (times[i] > borderMs) {
        times[kept] = times[i];
        addresses[kept++] = addresses[i];
      } else if (Long.compareUnsigned(times[i] - baseMs, Integer.MAX_VALUE) <= 0) {
        next[taken++] = (times[i] - baseMs) << Integer.SIZE | Integer.toUnsignedLong(addresses[i]);
      } else {
        early.add(times[i], addresses[i]);
      }
    }
    waiting = kept;
    startRun(taken == wanted ? next : Arrays.copyOf(next, taken));
    if (baseMs != borderMs) {
      RadixSort.sort(run, run.length, Integer.SIZE);
    }
    if (times.length > MIN_CAPACITY && waiting < times.length / 4) {
      resize(Math.max(MIN_CAPACITY, 2 * waiting));
    }
  }

  private void startRun(long[] next) {
    run = next;
    runAt = 0;
    previewed = 0;
  }

  /** Key groups draw different samples, so they do not all sort in the same batch. */
  private long sampledBorder() {
    long[] sample = new long[SAMPLES];
    for (int i = 0; i < SAMPLES; i++) {
      long drawn = Hashes.finish(Hashes.step(addresses[0], (long) waiting * SAMPLES + i));
      sample[i] = times[Math.floorMod(drawn, waiting)];
    }
    Arrays.sort(sample);
    return sample[waiting <= 2 * SAMPLES ? SAMPLES - 1 : SAMPLES_IN_RUN - 1];
  }

  private void resize(int capacity) {
    times = Arrays.copyOf(times, capacity);
    addresses = Arrays.copyOf(addresses, capacity);
  }
}
