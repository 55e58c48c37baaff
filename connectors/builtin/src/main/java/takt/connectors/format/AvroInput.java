package takt.connectors.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Avro's decoder on one record, with bounds, so that no bad length can claim memory, stack or time.
 * For one thread.
 */
final class AvroInput {
  private static final int MAX_DEPTH = 100;

  /** Nulls and empty records take no bytes. */
  private static final int SPARE_ELEMENTS = 10_000;

  private final Utf8Buffer utf8 = new Utf8Buffer();
  private @Nullable BinaryDecoder decoder;
  private byte[] bytes = {};
  private int end;
  private long elementsLeft;
  private int depth;

  void open(byte[] record, int start, int length) {
    decoder = DecoderFactory.get().binaryDecoder(record, start, length, decoder);
    bytes = record;
    end = start + length;
    elementsLeft = (long) length + SPARE_ELEMENTS;
    depth = 0;
  }

  BinaryDecoder decoder() {
    return Objects.requireNonNull(decoder);
  }

  int bytesLeft() throws IOException {
    return decoder().inputStream().available();
  }

  /** Moves past some bytes, and returns where they start. */
  int take(long length) throws IOException {
    int left = bytesLeft();
    if (length < 0 || length > left) {
      throw new DecodeException("a length of " + length + " with " + left + " bytes left");
    }
    decoder().skipFixed((int) length);
    return end - left;
  }

  byte[] bytes(long length) throws IOException {
    int start = take(length);
    return Arrays.copyOfRange(bytes, start, start + (int) length);
  }

  /** A string, or the complaint that it is not UTF-8. */
  Object text() throws IOException {
    long length = decoder().readLong();
    int start = take(length);
    try {
      return utf8.decode(bytes, start, (int) length).toString();
    } catch (DecodeException e) {
      return e;
    }
  }

  /** An int, or the complaint that it is wider. Avro's decoder would drop its highest bits. */
  Object int32() throws IOException {
    long value = decoder().readLong();
    return value == (int) value ? (Object) value : new DecodeException(value + " is no Avro int");
  }

  /** A boolean, or the complaint that it is none. Avro's decoder would take that for false. */
  Object truth() throws IOException {
    byte value = bytes[take(1)];
    return value == 0 || value == 1
        ? (Object) (value == 1)
        : new DecodeException(value + " is no boolean");
  }

  /** How many elements of an array or a map follow; 0 at its end. */
  long nextBlock() throws IOException {
    long count = decoder().readLong();
    if (count < 0) {
      count = -count;
      decoder().readLong();
    }
    if (count < 0 || count > elementsLeft) {
      throw new DecodeException("more elements than bytes");
    }
    elementsLeft -= count;
    return count;
  }

  /** The index of an enum's symbol or a union's branch. */
  int choice(int count) throws IOException {
    int index = decoder().readInt();
    if (index < 0 || index >= count) {
      throw new DecodeException("choice " + index + " of only " + count);
    }
    return index;
  }

  void enter() throws DecodeException {
    if (++depth > MAX_DEPTH) {
      throw new DecodeException("it is nested over " + MAX_DEPTH + " deep");
    }
  }

  void leave() {
    depth--;
  }
}
