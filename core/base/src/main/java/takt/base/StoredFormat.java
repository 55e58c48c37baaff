package takt.base;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A record type that outlives a release. Its bytes are a version byte, the {@link Wire} form, and a
 * CRC-32C of both. Earlier versions lack the components that are marked {@link Since}.
 *
 * @param version the oldest that is written. Every node that may run beside this build reads it.
 * @param newestRead a version above {@code version} is written only for a value that needs it, so
 *     fill its components only once the {@linkplain Roster#level cluster's level} has them
 */
public record StoredFormat<M extends Record>(
    String name, int version, int newestRead, Class<M> type) {
  /** No constant of a stored enum is marked as added in this protocol or before. */
  private static final int BEFORE_ADDED_CONSTANTS = 4;

  public StoredFormat {
    Wire.of(type);
  }

  public StoredFormat(String name, int version, Class<M> type) {
    this(name, version, version, type);
  }

  /** Looks into some formats ahead of their first use. */
  public static void prepare(StoredFormat<?>... formats) {
    Arrays.stream(formats).forEach(format -> format.wire(format.version));
  }

  /** Writes the oldest version that holds all of the value. */
  public byte[] encode(M value) {
    byte[] whole = encode(value, newestRead);
    for (int older = version; older < newestRead; older++) {
      byte[] bytes = encode(value, older);
      if (Arrays.equals(encode(decode(bytes), newestRead), whole)) {
        return bytes;
      }
    }
    return whole;
  }

  private byte[] encode(M value, int inVersion) {
    byte[] body = WireWriter.bytesOf(out -> wire(inVersion).writeFields(value, out));
    ByteBuffer bytes =
        ByteBuffer.allocate(1 + body.length + Integer.BYTES).put((byte) inVersion).put(body);
    return bytes.putInt(checksum(bytes.array(), bytes.position())).array();
  }

  /** Throws {@link DamagedException} for damaged bytes, and for those of a later release. */
  public M decode(byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    if (!isIntact(bytes)) {
      throw new DamagedException("a stored " + name + " is damaged: its checksum is wrong");
    }
    if (bytes[0] < 1 || bytes[0] > newestRead) {
      throw new DamagedException(
          "a stored "
              + name
              + " has format version "
              + bytes[0]
              + ", and this release reads version "
              + newestRead
              + "; run the release that wrote it, or a later one");
    }
    return wire(bytes[0]).readWhole(Unpooled.wrappedBuffer(bytes, 1, end - 1));
  }

  /** Whether bytes are as some release has written them. */
  public static boolean isIntact(byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    return end >= 1 && ByteBuffer.wrap(bytes).getInt(end) == checksum(bytes, end);
  }

  /** Each step back from the newest version holds the constants of one protocol fewer. */
  private Wire<M> wire(int ofVersion) {
    int protocol = Math.max(BEFORE_ADDED_CONSTANTS, Protocol.VERSION - (newestRead - ofVersion));
    return Wire.of(type).in(Wire.Form.stored(ofVersion, protocol));
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
