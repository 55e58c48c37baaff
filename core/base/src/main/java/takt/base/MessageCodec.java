package takt.base;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The bytes of a {@link Message}: its tag as a varint, then its {@linkplain Wire.Form#MESSAGE open
 * form}.
 */
public final class MessageCodec<M extends Record> {
  private static final Map<Integer, Class<?>> BY_TAG = new ConcurrentHashMap<>();

  private static final ClassValue<MessageCodec<?>> ALL =
      new ClassValue<>() {
        @Override
        protected MessageCodec<?> computeValue(Class<?> type) {
          return new MessageCodec<>(type.asSubclass(Record.class));
        }
      };

  private final int tag;
  private final Wire<M> wire;

  private MessageCodec(Class<M> type) {
    Message message = type.getAnnotation(Message.class);
    if (message == null) {
      throw new IllegalArgumentException(
          type.getName() + " is sent to other nodes; mark it @Message(tag = an unused number)");
    }
    tag = message.tag();
    Class<?> other = BY_TAG.putIfAbsent(tag, type);
    if (other != null && other != type) {
      throw new IllegalArgumentException(
          type.getName() + " and " + other.getName() + " both have the tag " + tag);
    }
    wire = Wire.of(type).in(Wire.Form.MESSAGE);
  }

  @SuppressWarnings("unchecked") // ALL maps each type to its own codec.
  static <M extends Record> MessageCodec<M> of(Class<M> type) {
    return (MessageCodec<M>) ALL.get(type);
  }

  /** Looks into some messages ahead of their first use. */
  public static void prepare(Class<?>... types) {
    Arrays.stream(types).forEach(ALL::get);
  }

  public static byte[] encode(Record message) {
    return WireWriter.bytesOf(out -> write(message, out));
  }

  /** Reads what {@link #encode} wrote in any build, or throws {@link DamagedException}. */
  public static <M extends Record> M decode(Class<M> type, byte[] bytes) {
    MessageCodec<M> codec = of(type);
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    int tag = readTag(in);
    if (tag != codec.tag) {
      throw new DamagedException(
          "a message with the tag " + tag + " is no " + type.getSimpleName());
    }
    return codec.readAfterTag(in);
  }

  /** The type of a message that this process has encoded. */
  public static Class<? extends Record> typeOf(byte[] bytes) {
    return requireNonNull(BY_TAG.get(readTag(Unpooled.wrappedBuffer(bytes))))
        .asSubclass(Record.class);
  }

  /** Encodes and deflates a large, regular message that goes to many nodes. */
  public static byte[] pack(Record message) {
    return Wire.deflate(encode(message));
  }

  /** Reads what {@link #pack} wrote, or throws {@link DamagedException}. */
  public static <M extends Record> M unpack(Class<M> type, byte[] packed) {
    return decode(type, Wire.inflate(type, packed));
  }

  static void write(Record message, WireWriter out) {
    MessageCodec<?> codec = ALL.get(message.getClass());
    out.number(codec.tag);
    codec.wire.writeFields(message, out);
  }

  static int readTag(ByteBuf in) {
    try {
      return WireField.integer(in);
    } catch (IndexOutOfBoundsException e) {
      throw new DamagedException("a message has no tag", e);
    }
  }

  int tag() {
    return tag;
  }

  M readAfterTag(ByteBuf in) {
    return wire.readWhole(in);
  }
}
