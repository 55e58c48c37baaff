package takt.base;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of the engine's own records: their components in order, with nothing between.
 *
 * <p>Integers, booleans and enum ordinals are zigzag varints. Strings, {@code byte[]}, {@code
 * int[]}, {@code long[]}, {@link BitSet}, {@link ByteBuf}, lists and maps start with their length.
 * A {@code @Nullable} component starts with a boolean. A decoded {@link ByteBuf} is a slice of the
 * input, not retained. Decoding never allocates more than a fixed multiple of the input's size.
 */
public final class Wire<M extends Record> {
  private static final int MAX_UNPACKED_BYTES = 16 << 20;

  /**
   * One of the ways to write a record and all that it holds.
   *
   * @param version components that are marked {@link Since} a later one are left out
   * @param open whether each record ends with the number of its {@link Added} components, and each
   *     of those starts with its size, so that a reader can skip those that it does not know
   * @param protocol a constant that this version of the {@link Protocol} lacks is left out too, and
   *     reads as its enum's first
   */
  record Form(int version, boolean open, int protocol) {
    static final Form LATEST = stored(Integer.MAX_VALUE, Protocol.VERSION);
    static final Form MESSAGE = new Form(Integer.MAX_VALUE, true, Protocol.VERSION);

    static Form stored(int version, int protocol) {
      return new Form(version, false, protocol);
    }
  }

  private static final ClassValue<Wire<?>> ALL =
      new ClassValue<>() {
        @Override
        protected Wire<?> computeValue(Class<?> type) {
          return new Wire<>(type.asSubclass(Record.class), Form.LATEST);
        }
      };

  private final Class<M> type;
  private final Form form;
  private final Constructor<M> constructor;
  private final Method[] accessors;
  private final WireField[] fields;

  /** Those that this form has at the end, and the record has {@link Dropped}. */
  private final WireField[] dropped;

  /** How many components, from the first, every reader knows. */
  private final int known;

  private final Map<Form, Wire<M>> otherForms = new ConcurrentHashMap<>();

  private Wire(Class<M> type, Form form) {
    this.type = type;
    this.form = form;
    RecordComponent[] components = type.getRecordComponents();
    accessors = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    fields = fieldsOf(type, form);
    Dropped former = type.getAnnotation(Dropped.class);
    dropped =
        former != null && form.version < former.in()
            ? fieldsOf(former.components(), form)
            : new WireField[0];
    known =
        (int)
            Arrays.stream(components)
                .takeWhile(c -> !form.open || !c.isAnnotationPresent(Added.class))
                .count();
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
    constructor.setAccessible(true);
    Method.setAccessible(accessors, true);
  }

  private static WireField[] fieldsOf(Class<? extends Record> type, Form form) {
    return Arrays.stream(type.getRecordComponents())
        .map(component -> WireField.of(component, form))
        .toArray(WireField[]::new);
  }

  @SuppressWarnings("unchecked") // ALL maps each type to its own Wire.
  static <M extends Record> Wire<M> of(Class<M> type) {
    return (Wire<M>) ALL.get(type);
  }

  Wire<M> in(Form other) {
    return other.equals(form) ? this : otherForms.computeIfAbsent(other, f -> new Wire<>(type, f));
  }

  /**
   * The latest stored form, with no version. What goes to another node needs {@link MessageCodec}.
   */
  public static byte[] encode(Record value) {
    return WireWriter.bytesOf(out -> of(value.getClass()).writeFields(value, out));
  }

  /** Reads what {@link #encode} wrote, or throws {@link DamagedException}. */
  public static <M extends Record> M decode(Class<M> type, byte[] bytes) {
    return of(type).readWhole(Unpooled.wrappedBuffer(bytes));
  }

  M readWhole(ByteBuf bytes) {
    M value = read(bytes);
    if (bytes.isReadable()) {
      throw new DamagedException(
          type.getSimpleName() + " is followed by " + bytes.readableBytes() + " stray bytes");
    }
    return value;
  }

  /** Encodes and deflates a large, regular record. */
  public static byte[] pack(Record value) {
    return deflate(encode(value));
  }

  /** Reads what {@link #pack} wrote, or throws {@link DamagedException}. */
  public static <M extends Record> M unpack(Class<M> type, byte[] packed) {
    return decode(type, inflate(type, packed));
  }

  static byte[] deflate(byte[] bytes) {
    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  static byte[] inflate(Class<?> type, byte[] packed) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return in.readNBytes(MAX_UNPACKED_BYTES);
    } catch (IOException e) {
      throw new DamagedException(type.getSimpleName() + " cannot be unpacked", e);
    }
  }

  void writeFields(Object value, WireWriter out) {
    try {
      for (int i = 0; i < known; i++) {
        fields[i].writer().accept(accessors[i].invoke(value), out);
      }
      for (WireField field : dropped) {
        field.writer().accept(field.zero(), out);
      }
      if (form.open) {
        out.number(fields.length - known);
        for (int i = known; i < fields.length; i++) {
          fields[i].writeSized(accessors[i].invoke(value), out);
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  M read(ByteBuf in) {
    try {
      Object[] values = new Object[fields.length];
      for (int i = 0; i < known; i++) {
        values[i] = fields[i].reader().apply(in);
      }
      for (WireField field : dropped) {
        var unused = field.reader().apply(in);
      }
      int written = form.open ? known + WireField.length(in) : known;
      if (Math.max(written, fields.length) > known) {
        readAdded(in, written, values);
      }
      return constructor.newInstance(values);
    } catch (IndexOutOfBoundsException | ReflectiveOperationException e) {
      throw new DamagedException(
          type.getSimpleName() + " is cut short or holds an impossible value", e);
    }
  }

  /** The writer may have had fewer components than this build has, or more. */
  private void readAdded(ByteBuf in, int written, @Nullable Object[] values) {
    for (int i = known; i < written; i++) {
      ByteBuf bytes = in.readSlice(WireField.length(in));
      if (i < fields.length) {
        values[i] = fields[i].reader().apply(bytes);
      }
    }
    for (int i = written; i < fields.length; i++) {
      values[i] = fields[i].zero();
    }
  }
}
