package takt.runtime.exec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import takt.runtime.DamagedDataException;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;

/**
 * The bytes of an iterative job's partials and carries. A partial is a value's words. A carry is a
 * version byte, the iteration's number and the model's words; while the job loads, it is empty.
 */
public final class Carries {
  public static final int HEADER_BYTES = 9;
  private static final byte VERSION = 1;

  private Carries() {}

  public static byte[] carry(long iteration, Codec codec, Object model) {
    byte[] carry = encode(HEADER_BYTES, codec, model);
    buffer(carry).put(VERSION).putLong(iteration);
    return carry;
  }

  public static long iteration(byte[] carry) {
    if (carry.length < HEADER_BYTES || carry[0] != VERSION) {
      throw new DamagedDataException("A carry is damaged, or of a version unknown to this release");
    }
    return buffer(carry).getLong(1);
  }

  public static Object model(Codec codec, byte[] carry) {
    return decode(HEADER_BYTES, codec, carry);
  }

  public static byte[] encode(int skippedBytes, Codec codec, Object value) {
    Words words = new Words();
    codec.write(UserCode.result(value), words);
    byte[] bytes = new byte[skippedBytes + Long.BYTES * words.size];
    buffer(bytes).position(skippedBytes).asLongBuffer().put(words.array, 0, words.size);
    return bytes;
  }

  public static Object decode(int skippedBytes, Codec codec, byte[] bytes) {
    long[] words = new long[(bytes.length - skippedBytes) / Long.BYTES];
    buffer(bytes).position(skippedBytes).asLongBuffer().get(words);
    return codec.read(new Words(words, 0, words.length));
  }

  private static ByteBuffer buffer(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
