package takt.runtime.exec;

import takt.api.RejectedException;
import takt.api.State;
import takt.runtime.codec.Words;
import takt.runtime.state.KeyedStore;

/**
 * The state that a function sees. A change stays here until the record has passed the whole stage,
 * so a throw needs nothing undone.
 */
public abstract class StateCell implements State<Object> {
  static final int UNCHANGED = 0;
  static final int SET = 1;
  static final int CLEARED = 2;

  /** A {@link #set} threw halfway, and the function may have caught that. */
  static final int BROKEN = 3;

  final KeyedStore store;
  final Words pending = new Words();
  int address;
  int change;

  StateCell(KeyedStore store) {
    this.store = store;
  }

  /** Turns to the key whose entry {@link KeyedStore#find} gave. */
  public final void open(int found) {
    address = found;
    change = UNCHANGED;
  }

  /** Throws if the change cannot be kept. */
  public final void check() {
    if (change == BROKEN) {
      throw new RejectedException("The job went on after it failed to set its state");
    }
  }

  /** Keeps the change, and returns its part in the work digest. */
  public final long keep(long hash, long[] key, int at, int words) {
    if (change == SET) {
      return write(
          hash, address != KeyedStore.ABSENT ? address : store.insert(hash, key, at, words));
    }
    return change == CLEARED && store.hasValue(address) ? store.write(hash, address, null) : 0;
  }

  /** Writes {@link #pending} to an entry. */
  abstract long write(long hash, int entry);

  @Override
  public final void clear() {
    change = CLEARED;
  }
}
