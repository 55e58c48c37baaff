package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.utils.internals.ByteUtils.sizeOfVarint;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;
import takt.api.Headers;
import takt.api.connector.Logs.Entry;

/**
 * Writes the records of one record batch, since Kafka's own builder passes each number through
 * several streams, byte by byte. A thread has one open at a time.
 */
final class RecordBatchWriter {
  static final String BATCH_HEADER = "batch";

  /** The most that a record takes beside its key, value and headers. */
  static final int FRAME_BYTES = 32;

  private static final int RAW_BYTES = 16 << 10;

  /** Records are put together here on their way to the codec, unless one is larger. */
  private static final ThreadLocal<byte[]> RAW = ThreadLocal.withInitial(() -> new byte[RAW_BYTES]);

  private final CompressionType compression;
  private final byte[] plainHeaders;
  private final ByteBufferOutputStream out = new GrowingOutput();
  private final OutputStream stream;
  private byte[] raw = RAW.get();
  private int used;
  private int count;
  private byte[] headers;
  private long batchOfHeaders = -1;

  /** Doubles where Kafka's grows by a tenth, which copies a large record batch ten times over. */
  private static final class GrowingOutput extends ByteBufferOutputStream {
    GrowingOutput() {
      super(1024);
    }

    @Override
    public void ensureRemaining(int bytes) {
      super.ensureRemaining(bytes > remaining() ? Math.max(bytes, position()) : bytes);
    }
  }

  /** The headers, {@linkplain #spell spelled}, are for each record that names no batch. */
  RecordBatchWriter(Compression with, byte[] plainHeaders) {
    this.plainHeaders = plainHeaders;
    compression = with.type();
    headers = plainHeaders;
    out.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    stream =
        compression == CompressionType.LZ4
            ? new Lz4Frame(out)
            : with.wrapForOutput(out, RecordBatch.CURRENT_MAGIC_VALUE);
  }

  void add(Entry entry) {
    add(wrap(entry.key()), ByteBuffer.wrap(entry.value()), entry.batch(), entry.headers());
  }

  void add(@Nullable ByteBuffer key, ByteBuffer value, long batch, Headers own) {
    if (!own.isEmpty()) {
      // The batch comes last, where a consumer's lastHeader finds it among any of the job's.
      add(
          key,
          value,
          spell((batch < 0 ? own : own.with(BATCH_HEADER, Long.toString(batch))).all()));
      return;
    }
    if (batch != batchOfHeaders) {
      batchOfHeaders = batch;
      headers =
          batch < 0
              ? plainHeaders
              : spell(new RecordHeader(BATCH_HEADER, Long.toString(batch).getBytes(UTF_8)));
    }
    add(key, value, headers);
  }

  private void add(@Nullable ByteBuffer key, ByteBuffer value, byte[] spelledHeaders) {
    int bodyBytes = 2 + sizeOfVarint(count) + sizeOf(key) + sizeOf(value) + spelledHeaders.length;
    if (raw.length - used < bodyBytes + FRAME_BYTES) {
      flush();
      raw = raw.length < bodyBytes + FRAME_BYTES ? new byte[bodyBytes + FRAME_BYTES] : raw;
    }
    byte[] to = raw;
    int at = putVarint(to, used, bodyBytes);
    to[at++] = 0; // Its attributes.
    to[at++] = 0; // Its time less the batch's.
    if (stream instanceof Lz4Frame frame) {
      frame.expectRecord(at);
    }
    at = putVarint(to, at, count++);
    at = put(to, at, key);
    at = put(to, at, value);
    for (byte next : spelledHeaders) {
      to[at++] = next;
    }
    used = at;
    if (used > RAW_BYTES) {
      flush();
    }
  }

  int count() {
    return count;
  }

  MemoryRecords finish() {
    try (stream) {
      flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return RecordBatchPacker.withHeader(
        out.buffer().flip(), compression, count, RecordBatch.NO_PRODUCER_ID, 0, 0);
  }

  /** Encodes a record's list of headers, which is this one alone or empty. */
  static byte[] spell(@Nullable Header header) {
    return spell(
        header == null ? List.of() : List.of(new Headers.Header(header.key(), header.value())));
  }

  private static byte[] spell(List<Headers.Header> headers) {
    List<@Nullable ByteBuffer> parts = new ArrayList<>();
    int sizeBytes = sizeOfVarint(headers.size());
    for (Headers.Header header : headers) {
      ByteBuffer name = ByteBuffer.wrap(header.name().getBytes(UTF_8));
      ByteBuffer value = wrap(header.value());
      parts.add(name);
      parts.add(value);
      sizeBytes += sizeOf(name) + sizeOf(value);
    }
    byte[] bytes = new byte[sizeBytes];
    int at = putVarint(bytes, 0, headers.size());
    for (ByteBuffer part : parts) {
      at = put(bytes, at, part);
    }
    return bytes;
  }

  /** What a job's own headers add to a record. */
  static int sizeOfHeaders(Headers own) {
    return own.isEmpty() ? 0 : spell(own.all()).length;
  }

  private void flush() {
    try {
      stream.write(raw, 0, used);
      used = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
    return bytes == null ? null : ByteBuffer.wrap(bytes);
  }

  /** Returns the position after the bytes, as the next method does. */
  private static int put(byte[] to, int start, @Nullable ByteBuffer bytes) {
    if (bytes == null) {
      return putVarint(to, start, -1);
    }
    int length = bytes.remaining();
    int at = putVarint(to, start, length);
    System.arraycopy(bytes.array(), bytes.arrayOffset() + bytes.position(), to, at, length);
    return at + length;
  }

  private static int putVarint(byte[] to, int start, int value) {
    int at = start;
    int rest = (value << 1) ^ (value >> 31);
    for (; (rest & ~0x7F) != 0; rest >>>= 7) {
      to[at++] = (byte) (rest | 0x80);
    }
    to[at] = (byte) rest;
    return at + 1;
  }

  private static int sizeOf(@Nullable ByteBuffer bytes) {
    return bytes == null ? 1 : sizeOfVarint(bytes.remaining()) + bytes.remaining();
  }
}
