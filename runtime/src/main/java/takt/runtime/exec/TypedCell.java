package takt.runtime.exec;

import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.state.KeyedStore;

/** The part of a {@link StateCell} that calls the codec. A {@link Template}. */
public final class TypedCell extends StateCell {
  private final Codec codec;

  TypedCell(KeyedStore store, Codec codec) {
    super(store);
    this.codec = codec;
  }

  @Override
  public @Nullable Object get() {
    return isPresent() ? read(change == SET) : null;
  }

  /** Even the fallback is decoded: a value that has one source need not be allocated. */
  @Override
  public Object orElse(Object fallback) {
    boolean present = isPresent();
    if (!present) {
      pending.size = 0;
      codec.write(fallback, pending);
    }
    return read(!present || change == SET);
  }

  private boolean isPresent() {
    check();
    return change == UNCHANGED ? store.hasValue(address) : change == SET;
  }

  private Object read(boolean fromPending) {
    long[] array = fromPending ? pending.array : store.valueArray(address);
    int start = fromPending ? 0 : store.valueStart(address);
    int words = fromPending ? pending.size : store.valueWords(address);
    return codec.read(new Words(array, start, start + words));
  }

  @Override
  public void set(@Nullable Object value) {
    if (value == null) {
      throw new RejectedException("State cannot be set to null; call clear()");
    }
    change = BROKEN;
    pending.size = 0;
    codec.write(value, pending);
    Words.checkSize(pending.size);
    change = SET;
  }
}
