package takt.runtime.state;

import takt.runtime.codec.Words;

/** A change to a few words of a long value. Only those words are copied for undo. */
public final class Patch {
  /** Pairs of a place in the value and its word. */
  final Words changes = new Words();

  final Words appended = new Words();

  public void clear() {
    changes.clear();
    appended.clear();
  }

  /** Each place may be set once. */
  public void set(int place, long word) {
    int at = changes.extend(2);
    changes.array[at] = place;
    changes.array[at + 1] = word;
  }

  public void append(long[] words, int start, int count) {
    appended.add(words, start, count);
  }

  /** Makes changes to the value that starts here, and leaves in them those that undo it. */
  static void swap(Words changes, long[] value, int start) {
    long[] pairs = changes.array;
    for (int i = changes.at; i < changes.size; i += 2) {
      int at = start + (int) pairs[i];
      long old = value[at];
      value[at] = pairs[i + 1];
      pairs[i + 1] = old;
    }
  }
}
