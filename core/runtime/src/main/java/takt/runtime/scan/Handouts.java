package takt.runtime.scan;

import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.Stage;
import takt.runtime.exec.StateCell;
import takt.runtime.exec.Tape;
import takt.runtime.exec.UserCode;
import takt.runtime.scan.Shares.Share;
import takt.runtime.shuffle.Envelope;
import takt.runtime.shuffle.Router;
import takt.runtime.state.KeyedStore;

/**
 * The owner's part in a split. It only keeps a split key's state up to date, and hands the rest of
 * the work out to the helpers. So the list of split keys says which lane made each row.
 *
 * <p>A helper gets one record with the key, the length of the state before the range, that state
 * and the one after. Its offset is one below the range's first, so it comes before the records.
 */
public final class Handouts {
  /**
   * With partition 0, the origin of an empty sum that says, before any record, that a key is split.
   */
  static final long NOTICE_OFFSET = Long.MIN_VALUE;

  private final Stage stage;
  private final Frame frame;
  private final Scan scan;
  private final StateCell cell;
  private final KeyedStore store;
  private final Shares shares;
  private final Tape passedOn;

  /** The hashes of the split keys. */
  private final Words split = new Words();

  /** For each of them, the digest of its last write in this batch, or 0. */
  private final Words lastWrites = new Words();

  /** Has the bit that the low six bits of each split key's hash name. */
  long filter;

  public Handouts(Stage stage, Scan scan, StateCell cell, KeyedStore store) {
    this.stage = stage;
    this.scan = scan;
    this.cell = cell;
    this.store = store;
    frame = stage.frame;
    shares = new Shares(scan.edge());
    passedOn = stage.tape(records -> stage.handOut(records, 0));
    stage.onBegin(this::clear);
    stage.onEnd(this::handOutStates);
  }

  private void clear() {
    shares.clear();
    filter = 0;
    split.clear();
    lastWrites.clear();
    for (long key : stage.givenSplitKeys()) {
      // Other scans' keys give hashes that no record has.
      addSplit(key - scan.splitKey(0));
    }
  }

  private void addSplit(long hash) {
    split.add(hash);
    lastWrites.add(0);
    filter |= 1L << hash;
  }

  private int indexOf(long hash) {
    for (int i = 0; i < split.size; i++) {
      if (split.array[i] == hash) {
        return i;
      }
    }
    return -1;
  }

  /** Takes a sum, or a record of a split key. The cell is open on its key. */
  boolean take(long hash, long[] words, int start, int key, int valueAt, int retries) {
    long header = words[start + 1];
    boolean isSum = Envelope.edge(header) != scan.edge().id();
    if (isSum) {
      stage.discountArrival();
    }
    int index = indexOf(hash);
    if (index < 0) {
      if (isSum) {
        addSplit(hash);
        stage.noteSplit(scan.splitKey(hash));
      }
      return isSum;
    }
    if (isSum && words[start] == NOTICE_OFFSET && Envelope.partition(header) == 0) {
      return true;
    }
    long range = stage.ranges().of(words, start);
    Share share = shares.find(hash, range, words, start);
    Words encoded = new Words(words, valueAt, start + Envelope.words(header));
    Object value = null;
    if (!isSum) {
      try {
        value = UserCode.result(scan.valueOf().apply(scan.records().read(encoded), frame));
      } catch (Throwable failure) {
        Words record = new Words(words, valueAt, encoded.size);
        return !stage.retryOrReject(failure, retries, scan.records().type, record)
            || take(hash, words, start, key, valueAt, retries + 1);
      }
      passedOn.append().add(words, start, Envelope.words(header));
      stage.discountArrival();
    }
    if (share == null) {
      share = shares.add(hash, range, words, start);
      copyState(share.state);
    }
    try {
      Object before = cell.orElse(scan.newEmpty());
      cell.set(scan.merge().apply(before, value != null ? value : scan.states().read(encoded)));
    } catch (Throwable failure) {
      throw scan.mergeFailed(failure);
    }
    share.last.size = 0;
    share.last.add(cell.pending.array, 0, cell.pending.size);
    // The helper digests each record's write.
    lastWrites.array[index] = cell.keep(hash, words, key, valueAt - key);
    return true;
  }

  private void copyState(Words into) {
    if (store.hasValue(cell.address)) {
      Words value = store.value(cell.address);
      into.add(value.array, value.at, value.size - value.at);
    } else {
      into.add(scan.empty(), 0, scan.empty().length);
    }
  }

  private void handOutStates() {
    for (int i = 0; i < lastWrites.size; i++) {
      stage.addSplitState(lastWrites.array[i]);
    }
    Words out = new Words();
    for (Share share : shares.all) {
      // Only a timer has the least offset. Its records have paths, so they come after this anyway.
      int start = share.appendKey(out, Math.max(share.head[0], Long.MIN_VALUE + 1) - 1);
      out.add(share.state.size);
      out.add(share.state.array, 0, share.state.size);
      out.add(share.last.array, 0, share.last.size);
      Shares.seal(out, start, share, scan.sums(), 0);
    }
    if (out.size > 0) {
      stage.handOut(out, 1);
    }
  }

  /**
   * Sends every record to its helper.
   *
   * @param below how far the records' offsets lie below the origins that they stand for
   */
  public static Router.Diversion toHelpers(Helpers helpers, int below) {
    return (words, starts, keyHashes, count, to) -> {
      for (int i = 0; i < count; i++) {
        long range =
            helpers.ranges.of(Envelope.partition(words[starts[i] + 1]), words[starts[i]] + below);
        to.put(i, helpers.laneFor(keyHashes[i], range));
      }
      return true;
    };
  }
}
