package takt.runtime.shuffle;

import java.util.Arrays;
import takt.runtime.codec.Words;

/**
 * Records of one length, of which each lane gets only a few. They wait here, so that a lane's share
 * of a batch is one buffer segment, and all lanes' buffer segments have one {@link BitLayout}.
 */
final class Pile {
  /** 1 MB. */
  static final int FULL_WORDS = 1 << 17;

  final Words words = new Words();

  // For each record.
  int[] starts = {};
  int[] lanes = {};

  int count;
  int length;
  int laneLimit;
  boolean inOrder;

  /**
   * @param raisedLanes for each record its lane plus one, or 0 to drop it
   */
  void tightAdd(Words records, int itsLength, int[] raisedLanes, boolean areInOrder) {
    int first = words.size;
    int more = records.size / itsLength;
    words.add(records.array, 0, records.size);
    length = itsLength;
    inOrder =
        areInOrder
            && (first == 0 || (inOrder && !Origin.isBelow(words.array, first, first - length)));
    if (starts.length < count + more) {
      starts = Arrays.copyOf(starts, 2 * (count + more));
      lanes = Arrays.copyOf(lanes, starts.length);
    }
    int next = count;
    int limit = laneLimit;
    for (int i = 0; i < more; i++) {
      starts[next] = first + i * itsLength;
      lanes[next] = raisedLanes[i] - 1;
      limit = Math.max(limit, raisedLanes[i]);
      next += Math.min(1, raisedLanes[i]);
    }
    count = next;
    laneLimit = limit;
  }

  void clear() {
    words.clear();
    count = 0;
  }
}
