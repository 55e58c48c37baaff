package takt.base;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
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
  private static final int LATEST = Integer.MAX_VALUE;

  private static final ClassValue<Wire<?>> ALL =
      new ClassValue<>() {
        @Override
        protected Wire<?> computeValue(Class<?> type) {
          return new Wire<>(type.asSubclass(Record.class), LATEST);
        }
      };

  private final Class<M> type;
  private final Constructor<M> constructor;
  private final Method[] accessors;
  private final WireField[] fields;
  private final Map<Integer, Wire<M>> older = new ConcurrentHashMap<>();

  private Wire(Class<M> type, int version) {
    this.type = type;
    RecordComponent[] components = type.getRecordComponents();
    accessors = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    fields = Arrays.stream(components).map(c -> WireField.of(c, version)).toArray(WireField[]::new);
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

  @SuppressWarnings("unchecked") // ALL maps each type to its own Wire.
  static <M extends Record> Wire<M> of(Class<M> type) {
    return (Wire<M>) ALL.get(type);
  }

  /** The form that this type had in a version of a stored format. It is only for reading. */
  Wire<M> asOf(int version) {
    return version == LATEST ? this : older.computeIfAbsent(version, v -> new Wire<>(type, v));
  }

  /** Looks into some record types ahead of their first use. */
  public static void prepare(Class<?>... types) {
    Arrays.stream(types).forEach(ALL::get);
  }

  public static byte[] encode(Record value) {
    WireWriter out = new WireWriter(new UnpooledByteBufAllocator(false, true));
    write(value, out);
    ByteBuf bytes = out.finish();
    byte[] result = ByteBufUtil.getBytes(bytes);
    bytes.release();
    return result;
  }

  /** Reads what {@link #encode} wrote, or throws {@link DamagedException}. */
  public static <M extends Record> M decode(Class<M> type, byte[] bytes) {
    return decode(type, Unpooled.wrappedBuffer(bytes));
  }

  /** Reads a record that fills the buffer, or throws {@link DamagedException}. */
  public static <M extends Record> M decode(Class<M> type, ByteBuf bytes) {
    return of(type).readWhole(bytes);
  }

  M readWhole(ByteBuf bytes) {
    M value = read(bytes);
    if (bytes.isReadable()) {
      throw new DamagedException(
          type.getSimpleName() + " is followed by " + bytes.readableBytes() + " stray bytes");
    }
    return value;
  }

  /** Encodes and deflates a large, regular record that goes to many nodes. */
  public static byte[] pack(Record value) {
    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      out.write(encode(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /** Reads what {@link #pack} wrote, or throws {@link DamagedException}. */
  public static <M extends Record> M unpack(Class<M> type, byte[] packed) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return decode(type, in.readNBytes(MAX_UNPACKED_BYTES));
    } catch (IOException e) {
      throw new DamagedException(type.getSimpleName() + " cannot be unpacked", e);
    }
  }

  static void write(Record value, WireWriter out) {
    of(value.getClass()).writeFields(value, out);
  }

  void writeFields(Object value, WireWriter out) {
    try {
      for (int i = 0; i < fields.length; i++) {
        fields[i].writer().accept(accessors[i].invoke(value), out);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  M read(ByteBuf in) {
    try {
      Object[] values = new Object[fields.length];
      for (int i = 0; i < fields.length; i++) {
        values[i] = fields[i].reader().apply(in);
      }
      return constructor.newInstance(values);
    } catch (IndexOutOfBoundsException | ReflectiveOperationException e) {
      throw new DamagedException(
          type.getSimpleName() + " is cut short or holds an impossible value", e);
    }
  }
}
