package takt.runtime.aggregate;

import java.util.function.Function;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.UserCode;

/** Encodes a key of any type. A {@link takt.runtime.exec.Template}. */
public final class ValueKeyWriter implements KeyWriter {
  private final Function<Object, Object> key;
  private final Codec codec;

  ValueKeyWriter(Function<Object, Object> key, Codec codec) {
    this.key = key;
    this.codec = codec;
  }

  @Override
  public void write(Object record, Words out) {
    codec.write(UserCode.result(key.apply(record)), out);
  }
}
