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
    if (change == UNCHANGED) {
      return store.hasValue(address) ? codec.read(store.value(address)) : null;
    }
    check();
    return change == SET ? codec.read(new Words(pending.array, 0, pending.size)) : null;
  }

  @Override
  public Object orElse(Object fallback) {
    Object value = get();
    return value == null ? fallback : value;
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
