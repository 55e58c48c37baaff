package takt.runtime.exec;

import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;
import takt.api.RejectedException;
import takt.runtime.codec.ClassCopies;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.state.KeyedStore;
import takt.runtime.state.Overwriter;

/** The part of a {@link StateCell} that calls the codec. A {@link Template}, whose data that is. */
public final class TypedCell extends StateCell {
  private static final Codec CODEC = ClassCopies.data(MethodHandles.lookup(), Codec.class);
  private static final int WORDS = CODEC.type.words();

  private final Overwriter overwriter;
  private final int valueOffset;

  TypedCell(KeyedStore store) {
    super(store);
    overwriter = Overwriter.of(store);
    valueOffset = store.valueOffset();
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
      CODEC.write(fallback, pending);
    }
    return read(!present || change == SET);
  }

  private boolean isPresent() {
    check();
    return change == UNCHANGED ? store.hasValue(address) : change == SET;
  }

  private Object read(boolean fromPending) {
    long[] array = store.entryArray(address);
    int start = KeyedStore.entryStart(address) + valueOffset;
    int words = WORDS;
    if (fromPending) {
      array = pending.array;
      start = 0;
      words = WORDS == Type.VARIABLE ? pending.size : WORDS;
    } else if (WORDS == Type.VARIABLE) {
      array = store.valueArray(address);
      start = store.valueStart(address);
      words = store.valueWords(address);
    }
    return CODEC.read(new Words(array, start, start + words));
  }

  @Override
  public void set(@Nullable Object value) {
    if (value == null) {
      throw new RejectedException("State cannot be set to null; call clear()");
    }
    change = BROKEN;
    pending.size = 0;
    CODEC.write(value, pending);
    Words.checkSize(pending.size);
    change = SET;
  }

  @Override
  long write(long hash, int entry) {
    return overwriter.write(hash, entry, pending);
  }
}
