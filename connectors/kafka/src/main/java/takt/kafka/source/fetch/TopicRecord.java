package takt.kafka.source.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import takt.api.Headers;
import takt.api.MessageKey;
import takt.api.connector.Metadata;
import takt.api.connector.RecordSink;
import takt.kafka.source.cuts.CutRules;

/** One committed record of a partition. A record without a value has an empty one. */
public sealed class TopicRecord {
  private static final byte[] SHED = {};

  private final long offset;
  private final long timeMs;
  private final byte[] bytes;
  private final int start;
  private final int length;

  public TopicRecord(long offset, long timeMs, byte[] bytes, int start, int length) {
    this.offset = offset;
    this.timeMs = timeMs;
    this.bytes = bytes;
    this.start = start;
    this.length = length;
  }

  public final long offset() {
    return offset;
  }

  public final long timeMs() {
    return timeMs;
  }

  public final byte[] bytes() {
    return bytes;
  }

  public final int start() {
    return start;
  }

  public final int length() {
    return length;
  }

  /** Its weight and its witness stay, but it cannot be handed on. */
  final TopicRecord withoutValue() {
    return new TopicRecord(offset, timeMs, SHED, length == 0 ? 0 : witness(), length);
  }

  public void handTo(RecordSink into) {
    into.accept(offset, bytes, start, length);
  }

  /** A checksum, never 0, that tells this record from another that has taken its offset. */
  public final int witness() {
    if (bytes.length < length) {
      return start;
    }
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(offset).putLong(timeMs).flip());
    crc.update(bytes, start, length);
    return 1 + (int) (crc.getValue() % Marks.MAX_WITNESS);
  }

  /**
   * One that also has its key and headers. It is a class of its own, so that the others take no
   * more memory. Neither counts in its weight or witness, which all jobs on the topic share.
   */
  public static final class Whole extends TopicRecord {
    private final byte @Nullable [] key;
    private final byte[] headers;
    private final boolean isTombstone;

    /**
     * @param headers as the record batch has them
     */
    Whole(
        long offset, long timeMs, byte @Nullable [] key, byte @Nullable [] value, byte[] headers) {
      super(offset, timeMs, value == null ? SHED : value, 0, value == null ? 0 : value.length);
      this.key = key;
      this.headers = headers;
      isTombstone = value == null;
    }

    /** What it takes beyond its {@link CutRules#weight}. */
    int unweighedBytes() {
      return headers.length + (key == null ? 0 : key.length);
    }

    @Override
    public void handTo(RecordSink into) {
      ByteBuffer in = ByteBuffer.wrap(headers);
      List<Headers.Header> all = new ArrayList<>();
      for (int left = into.wantsMetadata() ? ByteUtils.readVarint(in) : 0; left > 0; left--) {
        byte[] name = next(in);
        all.add(new Headers.Header(name == null ? "" : new String(name, UTF_8), next(in)));
      }
      var metadata =
          new Metadata(
              key == null ? null : MessageKey.ofBytes(key), Headers.of(all), timeMs(), isTombstone);
      into.accept(offset(), metadata, bytes(), start(), length());
    }

    private byte @Nullable [] next(ByteBuffer in) {
      int size = ByteUtils.readVarint(in);
      if (size < 0) {
        return null;
      }
      int from = in.position();
      return Arrays.copyOfRange(headers, from, in.position(from + size).position());
    }
  }
}
