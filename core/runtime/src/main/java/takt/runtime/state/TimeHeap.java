package takt.runtime.state;

import java.util.Arrays;

/** A binary heap of addresses by time, the earliest first. */
final class TimeHeap {
  private static final int MIN_CAPACITY = 8;

  private long[] times = new long[MIN_CAPACITY];
  private int[] addresses = new int[MIN_CAPACITY];
  private int size;

  int size() {
    return size;
  }

  long firstTime() {
    return times[0];
  }

  int firstAddress() {
    return addresses[0];
  }

  void add(long time, int address) {
    if (size == times.length) {
      resize(2 * size);
    }
    int at = size++;
    for (; at > 0 && times[(at - 1) / 2] > time; at = (at - 1) / 2) {
      times[at] = times[(at - 1) / 2];
      addresses[at] = addresses[(at - 1) / 2];
    }
    times[at] = time;
    addresses[at] = address;
  }

  void removeFirst() {
    size--;
    replaceFirst(times[size], addresses[size]);
    if (times.length > MIN_CAPACITY && size < times.length / 4) {
      resize(times.length / 2);
    }
  }

  private void replaceFirst(long time, int address) {
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      child += child + 1 < size && times[child + 1] < times[child] ? 1 : 0;
      if (times[child] >= time) {
        break;
      }
      times[at] = times[child];
      addresses[at] = addresses[child];
      at = child;
    }
    times[at] = time;
    addresses[at] = address;
  }

  private void resize(int capacity) {
    times = Arrays.copyOf(times, capacity);
    addresses = Arrays.copyOf(addresses, capacity);
  }
}
