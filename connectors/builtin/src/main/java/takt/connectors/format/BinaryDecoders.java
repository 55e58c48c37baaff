package takt.connectors.format;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import takt.api.connector.Decoder;

/**
 * Decoders for the binary format. A string, an array or a list starts with a 32-bit count of its
 * bytes or elements. The decoders keep no state, so each record class has one.
 */
final class BinaryDecoders {
  /** Reads a value and moves past it. */
  private interface Reader {
    Object read(ByteBuffer in) throws IOException;
  }

  private static final ClassValue<Decoder<?>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Decoder<?> computeValue(Class<?> type) {
          RecordShape shape = new RecordShape(type);
          FixedLayout layout = FixedLayout.of(shape);
          return layout != null ? fixed(layout) : variable(shape);
        }
      };

  private BinaryDecoders() {}

  @SuppressWarnings("unchecked") // The decoder calls that class's constructor.
  static <T> Decoder<T> of(Class<T> type) {
    return (Decoder<T>) BY_CLASS.get(type);
  }

  static DecodeException wrongSize(int actualBytes, int expectedBytes) {
    return new DecodeException("the record has " + actualBytes + " bytes, not " + expectedBytes);
  }

  private static Decoder<?> fixed(FixedLayout layout) {
    try (InputStream template = BinaryDecoders.class.getResourceAsStream("FixedDecoder.class")) {
      byte[] code = Objects.requireNonNull(template).readAllBytes();
      return (Decoder<?>)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(code, layout, true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (IOException | ReflectiveOperationException e) {
      throw new LinkageError("cannot copy the decoder's template", e);
    }
  }

  private static Decoder<?> variable(RecordShape shape) {
    Reader reader = reader(shape);
    return (bytes, start, length) -> {
      ByteBuffer in = ByteBuffer.wrap(bytes, start, length).order(ByteOrder.LITTLE_ENDIAN);
      Object value = reader.read(in);
      if (in.hasRemaining()) {
        throw wrongSize(length, length - in.remaining());
      }
      return value;
    };
  }

  private static Reader reader(ValueType type) {
    FixedLayout layout = FixedLayout.of(type);
    if (layout != null) {
      Decoder<?> decoder = fixed(layout);
      int size = layout.sizeBytes();
      return in -> decoder.decode(in.array(), in.arrayOffset() + take(in, size), size);
    }
    if (type instanceof RecordShape shape) {
      return recordReader(shape);
    }
    if (type instanceof ValueType.Sequence sequence) {
      Reader element = reader(sequence.element());
      return in -> {
        List<Object> elements = new ArrayList<>();
        for (int left = count(in); left > 0; left--) {
          elements.add(element.read(in));
        }
        return sequence.make(elements);
      };
    }
    if (type instanceof ValueType.Mapping mapping) {
      return mapReader(reader(mapping.key()), reader(mapping.value()));
    }
    Scalar text = (Scalar) type;
    return text.kind() == Scalar.Kind.STRING
        ? BinaryDecoders::string
        : in -> text.parse(string(in));
  }

  private static Reader mapReader(Reader key, Reader value) {
    return in -> {
      TreeMap<Object, Object> map = new TreeMap<>();
      for (int left = count(in); left > 0; left--) {
        ValueType.Mapping.put(map, key.read(in), value.read(in));
      }
      return map;
    };
  }

  private static Reader recordReader(RecordShape shape) {
    Reader[] fields = new Reader[shape.size()];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = reader(shape.field(i).type());
    }
    return in -> {
      Object[] values = new Object[fields.length];
      for (int i = 0; i < fields.length; i++) {
        try {
          values[i] = fields[i].read(in);
        } catch (DecodeException e) {
          throw e.in(shape.field(i).name());
        }
      }
      return shape.make(values);
    };
  }

  private static String string(ByteBuffer in) throws DecodeException {
    int length = count(in);
    try {
      ByteBuffer text = in.slice(take(in, length), length);
      return StandardCharsets.UTF_8.newDecoder().decode(text).toString();
    } catch (CharacterCodingException e) {
      throw new DecodeException("not UTF-8");
    }
  }

  /** Bounded by the bytes that are left, so that a bad count cannot claim memory. */
  private static int count(ByteBuffer in) throws DecodeException {
    int count = in.getInt(take(in, Integer.BYTES));
    if (count < 0 || count > in.remaining()) {
      throw new DecodeException("a length of " + count + " with " + in.remaining() + " bytes left");
    }
    return count;
  }

  /** Moves past some bytes, and returns where they start. */
  private static int take(ByteBuffer in, int sizeBytes) throws DecodeException {
    if (in.remaining() < sizeBytes) {
      throw new DecodeException("the record ends too early");
    }
    int start = in.position();
    in.position(start + sizeBytes);
    return start;
  }
}
