package takt.base;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How {@link Wire} writes and reads a value of one type. */
record WireField(
    BiConsumer<Object, WireWriter> writer, Function<ByteBuf, @Nullable Object> reader) {

  private static final byte[] ZEROS = new byte[256];

  private static final WireField BYTES =
      new WireField((v, out) -> out.bytes((byte[]) v), WireField::bytes);

  private static final Map<Type, WireField> PLAIN =
      Map.of(
          long.class, new WireField((v, out) -> out.number((long) v), WireField::number),
          int.class, new WireField((v, out) -> out.number((int) v), WireField::integer),
          boolean.class,
              new WireField((v, out) -> out.number((boolean) v ? 1 : 0), in -> number(in) != 0),
          byte[].class, BYTES,
          String.class,
              new WireField(
                  (v, out) ->
                      BYTES.writer.accept(((String) v).getBytes(StandardCharsets.UTF_8), out),
                  in -> new String(bytes(in), StandardCharsets.UTF_8)),
          BitSet.class,
              new WireField(
                  (v, out) -> BYTES.writer.accept(((BitSet) v).toByteArray(), out),
                  in -> BitSet.valueOf(bytes(in))),
          ByteBuf.class,
              new WireField((v, out) -> out.buffer((ByteBuf) v), in -> in.readSlice(length(in))),
          long[].class,
              new WireField(
                  (v, out) -> {
                    out.number(((long[]) v).length);
                    for (long value : (long[]) v) {
                      out.number(value);
                    }
                  },
                  in -> {
                    long[] values = new long[length(in)];
                    Arrays.setAll(values, i -> number(in));
                    return values;
                  }),
          int[].class,
              new WireField(
                  (v, out) -> {
                    out.number(((int[]) v).length);
                    for (int value : (int[]) v) {
                      out.number(value);
                    }
                  },
                  in -> {
                    int[] values = new int[length(in)];
                    Arrays.setAll(values, i -> integer(in));
                    return values;
                  }));

  static WireField of(RecordComponent component, Wire.Form form) {
    WireField plain = of(component.getGenericType(), form);
    WireField field =
        component.getAnnotatedType().isAnnotationPresent(Nullable.class) ? nullable(plain) : plain;
    Since since = component.getAnnotation(Since.class);
    return since == null || since.value() <= form.version()
        ? field
        : new WireField((v, out) -> {}, in -> field.zero());
  }

  /** The value of a component that is missing because the bytes are from an earlier version. */
  @Nullable Object zero() {
    return reader.apply(Unpooled.wrappedBuffer(ZEROS));
  }

  void writeSized(Object value, WireWriter out) {
    out.sized(part -> writer.accept(value, part));
  }

  private static WireField of(Type type, Wire.Form form) {
    WireField plain = PLAIN.get(type);
    if (plain != null) {
      return plain;
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return list(of(arguments[0], form));
      }
      if (generic.getRawType() == Map.class) {
        return map(of(arguments[0], form), of(arguments[1], form));
      }
    } else if (type instanceof Class<?> named && named.isEnum()) {
      return constant(named, form);
    } else if (type instanceof Class<?> named && named.isRecord()) {
      Wire<?> wire = Wire.of(named.asSubclass(Record.class)).in(form);
      return new WireField(wire::writeFields, wire::read);
    }
    throw new IllegalArgumentException("no wire form for " + type);
  }

  private static WireField constant(Class<?> type, Wire.Form form) {
    Object[] constants = type.getEnumConstants();
    long held = constants.length - addedAfter(form.protocol(), type);
    long usable = constants.length - addedAfter(Protocol.VERSION, type);
    return new WireField(
        (v, out) -> {
          int ordinal = ((Enum<?>) v).ordinal();
          if (ordinal >= usable) {
            throw new IllegalStateException(
                v + " is written, but nodes of version " + Protocol.VERSION + " cannot read it");
          }
          out.number(ordinal >= held ? 0 : ordinal);
        },
        in -> constants[integer(in)]);
  }

  private static long addedAfter(int version, Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> Protocol.addedIn(field) > version)
        .count();
  }

  private static WireField nullable(WireField field) {
    return new WireField(
        (v, out) -> {
          out.number(v == null ? 0 : 1);
          if (v != null) {
            field.writer.accept(v, out);
          }
        },
        in -> number(in) == 0 ? null : field.reader.apply(in));
  }

  private static WireField list(WireField element) {
    return new WireField(
        (v, out) -> {
          out.number(((List<?>) v).size());
          for (Object value : (List<?>) v) {
            element.writer.accept(value, out);
          }
        },
        in -> {
          int left = length(in);
          List<Object> values = new ArrayList<>(Math.min(left, 64));
          for (; left > 0; left--) {
            values.add(element.reader.apply(in));
          }
          return Collections.unmodifiableList(values);
        });
  }

  /** Keys must be comparable. They are written sorted, so that equal maps give equal bytes. */
  private static WireField map(WireField key, WireField value) {
    return new WireField(
        (v, out) -> {
          out.number(((Map<?, ?>) v).size());
          new TreeMap<Object, Object>((Map<?, ?>) v)
              .forEach(
                  (k, e) -> {
                    key.writer.accept(k, out);
                    value.writer.accept(e, out);
                  });
        },
        in -> {
          Map<Object, Object> entries = new TreeMap<>();
          for (int left = length(in); left > 0; left--) {
            entries.put(key.reader.apply(in), value.reader.apply(in));
          }
          return Collections.unmodifiableMap(entries);
        });
  }

  private static byte[] bytes(ByteBuf in) {
    byte[] bytes = new byte[length(in)];
    in.readBytes(bytes);
    return bytes;
  }

  static int length(ByteBuf in) {
    long length = number(in);
    if (length < 0 || length > in.readableBytes()) {
      throw new DamagedException(
          "a length of " + length + " with " + in.readableBytes() + " bytes left");
    }
    return (int) length;
  }

  static int integer(ByteBuf in) {
    long value = number(in);
    if (value != (int) value) {
      throw new DamagedException(value + " does not fit in 32 bits");
    }
    return (int) value;
  }

  private static long number(ByteBuf in) {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.readByte();
      zigzag |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new DamagedException("a number of more than 64 bits");
  }
}
