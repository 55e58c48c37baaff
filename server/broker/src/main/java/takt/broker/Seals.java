package takt.broker;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Takt's own file in a log's folder. It lists the closed segments that have been checked, so that a
 * start need not read them again, and knows when one is gone.
 *
 * @param bySegment by base offset
 */
record Seals(NavigableMap<Long, Seal> bySegment) {
  static final String FILE = "seals";
  private static final int VERSION = 2;

  /**
   * One closed segment.
   *
   * @param to where the next segment starts
   * @param indexes their {@link Indexes#checksum}, or one of the two constants
   */
  record Seal(long sizeBytes, long to, long indexes, List<Span> spans) {
    /** Kafka makes the indexes anew at this start. */
    static final long DERIVED = -1;

    /** They failed their check, and are made anew at the next start. */
    static final long DOUBTED = -2;
  }

  /** A file that is missing, damaged or of another version counts as empty. */
  static Seals read(Path log) throws IOException {
    byte[] bytes = SmallFiles.bytes(log.resolve(FILE));
    int length = bytes.length - Integer.BYTES;
    NavigableMap<Long, Seal> seals = new TreeMap<>();
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    if (length <= 0
        || ByteBuffer.wrap(bytes).getInt(length) != SmallFiles.checksum(bytes, 0, length)
        || in.readByte() != VERSION) {
      return new Seals(seals);
    }

    for (int left = in.readInt(); left > 0; left--) {
      seals.put(
          in.readLong(), new Seal(in.readLong(), in.readLong(), in.readLong(), Span.read(in)));
    }
    return new Seals(seals);
  }

  void write(Path log) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeByte(VERSION);

    out.writeInt(bySegment.size());
    for (var each : bySegment.entrySet()) {
      out.writeLong(each.getKey());
      out.writeLong(each.getValue().sizeBytes);
      out.writeLong(each.getValue().to);
      out.writeLong(each.getValue().indexes);
      Span.write(each.getValue().spans, out);
    }
    out.writeInt(SmallFiles.checksum(bytes.toByteArray(), 0, bytes.size()));
    SmallFiles.write(log.resolve(FILE), bytes.toByteArray());
  }
}
