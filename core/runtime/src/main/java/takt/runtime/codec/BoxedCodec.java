package takt.runtime.codec;

/** Encodes a boxed primitive in one word. */
final class BoxedCodec extends Codec {
  private final Type.Primitive primitive;

  BoxedCodec(Type.Primitive primitive) {
    super(new Type.Boxed(primitive));
    this.primitive = primitive;
  }

  @Override
  public void write(Object value, Words out) {
    out.add(
        switch (primitive) {
          case BOOLEAN -> Bits.of((boolean) value);
          case BYTE -> Bits.of((byte) value);
          case SHORT -> Bits.of((short) value);
          case CHAR -> Bits.of((char) value);
          case INT -> Bits.of((int) value);
          case LONG -> Bits.of((long) value);
          case FLOAT -> Bits.of((float) value);
          case DOUBLE -> Bits.of((double) value);
        });
  }

  @Override
  public Object read(Words in) {
    long bits = in.next();
    return switch (primitive) {
      case BOOLEAN -> Bits.toBoolean(bits);
      case BYTE -> Bits.toByte(bits);
      case SHORT -> Bits.toShort(bits);
      case CHAR -> Bits.toChar(bits);
      case INT -> Bits.toInt(bits);
      case LONG -> Bits.toLong(bits);
      case FLOAT -> Bits.toFloat(bits);
      case DOUBLE -> Bits.toDouble(bits);
    };
  }
}
