package takt.runtime.aggregate;

import java.util.function.ToLongFunction;
import takt.runtime.codec.Words;

/** Encodes a key that needs no box. A {@link takt.runtime.exec.Template}. */
public final class LongKeyWriter implements KeyWriter {
  private final ToLongFunction<Object> key;

  LongKeyWriter(ToLongFunction<Object> key) {
    this.key = key;
  }

  @Override
  public void write(Object record, Words out) {
    out.add(key.applyAsLong(record));
  }
}
