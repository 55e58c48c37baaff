package takt.runtime.codec;

import org.jspecify.annotations.Nullable;

/** Encodes the values of one class as words. Equal values give equal words. Thread-safe. */
public abstract class Codec {
  public final Type type;

  Codec(Type type) {
    this.type = type;
  }

  public abstract void write(Object value, Words out);

  /** Runs the constructors of the user's records, so it may throw anything. */
  public abstract Object read(Words in);

  final void writeField(@Nullable Object value, int nullWords, Words out) {
    if (value == null) {
      out.addZeros(nullWords);
    } else {
      write(value, out);
    }
  }

  final @Nullable Object readField(long present, int nullWords, Words in) {
    if (present == 0) {
      in.take(nullWords);
      return null;
    }
    return read(in);
  }
}
