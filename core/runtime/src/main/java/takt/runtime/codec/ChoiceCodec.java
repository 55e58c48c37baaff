package takt.runtime.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import takt.runtime.DamagedDataException;

/** Encodes an enum. */
final class ChoiceCodec extends Codec {
  private final Object[] constants;

  ChoiceCodec(Object[] constants) {
    super(new Type.Choice(Arrays.stream(constants).map(c -> ((Enum<?>) c).name()).toList()));
    this.constants = constants;
  }

  static long code(@Nullable Object value) {
    return value == null ? 0 : ((Enum<?>) value).ordinal() + 1L;
  }

  static int check(long code, int constants) {
    if (code < 0 || code > constants) {
      throw unknown(code);
    }
    return (int) code;
  }

  private static DamagedDataException unknown(long code) {
    return new DamagedDataException("Damaged value: no enum constant has the code " + code);
  }

  @Nullable Object constant(long code) {
    return code == 0 ? null : constants[check(code, constants.length) - 1];
  }

  @Override
  public void write(Object value, Words out) {
    out.add(code(value));
  }

  @Override
  public Object read(Words in) {
    Object constant = constant(in.next());
    if (constant == null) {
      throw unknown(0);
    }
    return constant;
  }
}
