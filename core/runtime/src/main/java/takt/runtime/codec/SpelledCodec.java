package takt.runtime.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.function.Function;
import takt.api.Headers;
import takt.api.MessageKey;

/** Encodes a value of a {@link Type.Spelled}, and turns it into text and back. */
abstract class SpelledCodec extends Codec {
  private static final SpelledCodec INSTANTS = new Instants();
  private static final SpelledCodec DECIMALS = new Decimals();
  private static final SpelledCodec KEYS = new Texts(Type.Spelled.MESSAGE_KEY, MessageKey::parse);
  private static final SpelledCodec HEADERS = new Texts(Type.Spelled.HEADERS, Headers::parse);

  private SpelledCodec(Type type) {
    super(type);
  }

  static SpelledCodec of(Type.Spelled type) {
    return switch (type) {
      case INSTANT -> INSTANTS;
      case DECIMAL -> DECIMALS;
      case MESSAGE_KEY -> KEYS;
      case HEADERS -> HEADERS;
    };
  }

  /** {@link #parse} gives an equal value back. */
  abstract String spell(Object value);

  abstract Object parse(String text);

  private static final class Instants extends SpelledCodec {
    Instants() {
      super(Type.Spelled.INSTANT);
    }

    @Override
    public void write(Object value, Words out) {
      Instant time = (Instant) value;
      out.add(time.getEpochSecond());
      out.add(time.getNano());
    }

    @Override
    public Instant read(Words in) {
      return Instant.ofEpochSecond(in.next(), in.next());
    }

    @Override
    String spell(Object value) {
      return value.toString();
    }

    @Override
    Instant parse(String text) {
      return Instant.parse(text);
    }
  }

  /** The scale and a count of words, then the unscaled value in that many, the lowest first. */
  private static final class Decimals extends SpelledCodec {
    private static final int MAX_PLAIN_SCALE = 1000;

    Decimals() {
      super(Type.Spelled.DECIMAL);
    }

    @Override
    public void write(Object value, Words out) {
      BigInteger unscaled = ((BigDecimal) value).unscaledValue();
      int words = unscaled.bitLength() / Long.SIZE + 1;
      out.add((long) ((BigDecimal) value).scale() << Integer.SIZE | words);
      for (int i = 0; i < words; i++) {
        out.add(unscaled.shiftRight(i * Long.SIZE).longValue());
      }
    }

    @Override
    public BigDecimal read(Words in) {
      long header = in.next();
      int scale = (int) (header >> Integer.SIZE);
      if ((int) header == 1) {
        return BigDecimal.valueOf(in.next(), scale);
      }
      int start = in.take((int) header);
      var bytes = ByteBuffer.allocate(Long.BYTES * (int) header);
      for (int i = in.at - 1; i >= start; i--) {
        bytes.putLong(in.array[i]);
      }
      return new BigDecimal(new BigInteger(bytes.array()), scale);
    }

    @Override
    String spell(Object value) {
      BigDecimal number = (BigDecimal) value;
      return number.scale() >= 0 && number.scale() <= MAX_PLAIN_SCALE
          ? number.toPlainString()
          : number.toString();
    }

    @Override
    BigDecimal parse(String text) {
      return new BigDecimal(text);
    }
  }

  /** Encoded as their own text. */
  private static final class Texts extends SpelledCodec {
    private final Function<String, Object> parser;

    Texts(Type type, Function<String, Object> parser) {
      super(type);
      this.parser = parser;
    }

    @Override
    public void write(Object value, Words out) {
      TextCodec.INSTANCE.write(spell(value), out);
    }

    @Override
    public Object read(Words in) {
      return parse(TextCodec.INSTANCE.read(in));
    }

    @Override
    String spell(Object value) {
      return value.toString();
    }

    @Override
    Object parse(String text) {
      return parser.apply(text);
    }
  }
}
