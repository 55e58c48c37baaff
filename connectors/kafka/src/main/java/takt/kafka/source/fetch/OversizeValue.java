package takt.kafka.source.fetch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.util.Arrays;
import takt.api.RejectedException;
import takt.api.connector.Decoder;

/**
 * A value that is too long to hold. A text stands in for it, which no decoder is given, since one
 * might make a record of it.
 */
public final class OversizeValue {
  /** More than brokers take in a request by default. */
  static final int MAX_BYTES = 128 << 20;

  private static final byte[] STAND_IN = "(takt:7c1e94b2d05f: value not read)".getBytes(US_ASCII);

  private OversizeValue() {}

  static TopicRecord at(long offset, long timeMs) {
    return new TopicRecord.Whole(offset, timeMs, null, STAND_IN, Unpacker.NO_HEADERS);
  }

  public static <T> Decoder<T> rejectedBefore(Decoder<T> decoder) {
    return new Decoder<>() {
      @Override
      public T decode(byte[] bytes, int start, int length) throws IOException {
        rejectStandIn(bytes, start, length);
        return decoder.decode(bytes, start, length);
      }

      @Override
      public T decodeAt(long offset, byte[] bytes, int start, int length) throws IOException {
        rejectStandIn(bytes, start, length);
        return decoder.decodeAt(offset, bytes, start, length);
      }
    };
  }

  private static void rejectStandIn(byte[] bytes, int start, int length) {
    if (length == STAND_IN.length
        && Arrays.equals(bytes, start, start + length, STAND_IN, 0, length)) {
      throw new RejectedException(
          "its value is longer than %d MiB, the most that a job reads".formatted(MAX_BYTES >> 20));
    }
  }
}
