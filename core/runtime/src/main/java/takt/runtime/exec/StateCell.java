package takt.runtime.exec;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.api.CollectionSpec;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.MapSpec;
import takt.api.MapState;
import takt.api.RejectedException;
import takt.api.State;
import takt.runtime.JobFailedException;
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
  public final Words pending = new Words();
  public int address;
  int change;

  private Function<CollectionSpec, @Nullable Object> collections = spec -> null;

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

  public final void offer(Function<CollectionSpec, @Nullable Object> listsAndMaps) {
    collections = listsAndMaps;
  }

  @Override
  @SuppressWarnings("unchecked")
  public final <E> ListState<E> list(ListSpec<E> spec) {
    return (ListState<E>) collection(spec);
  }

  @Override
  @SuppressWarnings("unchecked")
  public final <K, V> MapState<K, V> map(MapSpec<K, V> spec) {
    return (MapState<K, V>) collection(spec);
  }

  private Object collection(CollectionSpec spec) {
    Object found = collections.apply(spec);
    if (found == null) {
      throw new JobFailedException(
          "A step uses the state '"
              + spec.name()
              + "', which KeyedStream.with has not given to it");
    }
    return found;
  }

  @Override
  public final void clear() {
    change = CLEARED;
  }
}
