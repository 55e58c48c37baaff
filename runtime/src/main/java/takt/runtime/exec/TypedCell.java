package takt.runtime.exec;

import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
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
    int fixed = codec.words();
    long[] array;
    int start;
    int words;
    if (fixed != Type.VARIABLE) {
      array = fromPending ? pending.array : store.slab(address);
      start = fromPending ? 0 : store.inlineValueStart(address);
      words = fixed;
    } else {
      array = fromPending ? pending.array : store.valueArray(address);
      start = fromPending ? 0 : store.valueStart(address);
      words = fromPending ? pending.size : store.valueWords(address);
    }
    return codec.read(new Words(array, start, start + words));
  }

  /** Overwrites a value of fixed size here, where that size is a constant. */
  @Override
  public long keep(long hash, long[] key, int at, int keyWords) {
    int words = codec.words();
    if (words == Type.VARIABLE || change != SET || address == KeyedStore.ABSENT) {
      return super.keep(hash, key, at, keyWords);
    }
    long[] slab = store.slab(address);
    int start = store.inlineValueStart(address);
    int copyAt = store.beforeOverwrite(hash, address, slab);
    if (copyAt >= 0) {
      long[] copies = store.undoArray();
      for (int i = 0; i < words; i++) {
        copies[copyAt + i] = slab[start + i];
      }
    }
    long[] value = pending.array;
    long digest = hash;
    for (int i = 0; i < words; i++) {
      slab[start + i] = value[i];
      digest = Hashes.step(digest, value[i]);
    }
    return Hashes.finish(digest);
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
