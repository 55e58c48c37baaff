package takt.kafka.sink;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * A number for each of a topic's partitions, which must fit in an entry of the metastore.
 * Neighbours are mostly alike, so each is stored as its difference from the one before, and all are
 * deflated.
 */
record PackedNumbers(List<Long> values) {
  private static final int MOST_VARINT_BYTES = 10;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static PackedNumbers unpack(byte[] packed) throws IOException {
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      ByteBuffer bytes =
          ByteBuffer.wrap(in.readNBytes(MOST_VARINT_BYTES * KafkaSinkProvider.MOST_PARTITIONS));
      if (in.read() >= 0) {
        throw new IOException("a stored list has more numbers than a sink has partitions");
      }
      List<Long> values = new ArrayList<>();
      for (long value = 0; bytes.hasRemaining(); values.add(value)) {
        value += ByteUtils.readVarlong(bytes);
      }
      return new PackedNumbers(values);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new IOException("a stored list of numbers is damaged", e);
    }
  }

  @JsonValue
  byte[] pack() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(new DeflaterOutputStream(packed))) {
      long before = 0;
      for (long value : values) {
        ByteUtils.writeVarlong(value - before, out);
        before = value;
      }
    }
    return packed.toByteArray();
  }

  int size() {
    return values.size();
  }

  long get(int partition) {
    return values.get(partition);
  }
}
