package takt.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A broker's <em>ledger</em>: a file that says how far each of its logs reaches. It is synced after
 * a log's records, and before they are acknowledged. So what is missing before the noted end is a
 * loss, and what is broken after it is a write that a crash cut short. Thread-safe.
 *
 * <p>The file is a row of slots: one that counts the rest, and one for each log. A slot lies within
 * a sector, so it can be overwritten in place, and holds its content twice.
 */
final class LogEndsFile {
  static final String FILE = "ledger";
  private static final int VERSION = 1;
  private static final int HALF_BYTES = 128;
  private static final int SLOT_BYTES = 2 * HALF_BYTES;
  private static final int CRC_AT = HALF_BYTES - Integer.BYTES;

  private static final class Slot {
    final int index;
    volatile RecordedLogEnd reach;

    Slot(int index, RecordedLogEnd reach) {
      this.index = index;
      this.reach = reach;
    }
  }

  private final Path file;
  private final Map<UUID, Slot> slots = new ConcurrentHashMap<>();

  /** Whether all slots could be read, so that a log without one is known never to have had one. */
  private volatile boolean complete;

  LogEndsFile(Path dir) {
    file = dir.resolve(FILE);
  }

  /** Kafka must be stopped. */
  synchronized void load() throws IOException {
    byte[] bytes = SmallFiles.bytes(file);
    slots.clear();
    for (int index = 1; index < bytes.length / SLOT_BYTES; index++) {
      DataInputStream in = content(bytes, index);
      if (in != null) {
        slots.put(new UUID(in.readLong(), in.readLong()), new Slot(index, RecordedLogEnd.read(in)));
      }
    }
    DataInputStream head = bytes.length < SLOT_BYTES ? null : content(bytes, 0);
    if (head != null && head.readInt() != VERSION) {
      throw new IOException(file + " is of a later version of Takt");
    }
    int count = head == null ? -1 : head.readInt();
    complete = slots.values().stream().filter(slot -> slot.index <= count).count() == count;
  }

  synchronized RecordedLogEnd of(String log) {
    Slot slot = slots.get(key(log));
    RecordedLogEnd absent = complete ? RecordedLogEnd.NONE : RecordedLogEnd.UNKNOWN;
    return slot == null ? absent : slot.reach;
  }

  /** Replaces the whole ledger. Kafka must be stopped. */
  synchronized void reset(Map<String, RecordedLogEnd> byLog) throws IOException {
    var bytes = new ByteArrayOutputStream();
    bytes.write(head(byLog.size()));
    for (var each : byLog.entrySet()) {
      bytes.write(slot(key(each.getKey()), each.getValue()));
    }
    SmallFiles.write(file, bytes.toByteArray());
    load();
  }

  /** Durable on return. Only a ledger that has been {@link #reset} takes a further log. */
  void change(String log, UnaryOperator<RecordedLogEnd> change) throws IOException {
    UUID key = key(log);
    Slot slot = slots.containsKey(key) ? slots.get(key) : add(key);
    synchronized (slot) {
      RecordedLogEnd next = change.apply(slot.reach);
      if (!next.equals(slot.reach)) {
        overwrite(slot.index, slot(key, next));
        slot.reach = next;
      }
    }
  }

  private synchronized Slot add(UUID key) throws IOException {
    Slot slot = slots.get(key);
    if (slot == null) {
      slot = new Slot(slots.size() + 1, RecordedLogEnd.NONE);
      overwrite(slot.index, slot(key, slot.reach));
      overwrite(0, head(slot.index));
      slots.put(key, slot);
    }
    return slot;
  }

  /**
   * Uses a RandomAccessFile, since a channel would be closed by the interrupts with which Kafka
   * stops its threads.
   */
  private void overwrite(int index, byte[] slot) throws IOException {
    try (var synced = new RandomAccessFile(file.toFile(), "rwd")) {
      synced.seek((long) index * SLOT_BYTES);
      synced.write(slot);
    }
  }

  private static UUID key(String log) {
    return UUID.nameUUIDFromBytes(log.getBytes(UTF_8));
  }

  private static byte[] head(int count) {
    return twice(ByteBuffer.allocate(2 * Integer.BYTES).putInt(VERSION).putInt(count).array());
  }

  private static byte[] slot(UUID key, RecordedLogEnd reach) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeLong(key.getMostSignificantBits());
    out.writeLong(key.getLeastSignificantBits());
    reach.write(out);
    return twice(bytes.toByteArray());
  }

  private static byte[] twice(byte[] content) {
    ByteBuffer half = ByteBuffer.allocate(HALF_BYTES).put(content);
    half.putInt(CRC_AT, SmallFiles.checksum(half.array(), 0, CRC_AT));
    return ByteBuffer.allocate(SLOT_BYTES).put(half.array()).put(half.array()).array();
  }

  private static @Nullable DataInputStream content(byte[] bytes, int index) {
    for (int at = index * SLOT_BYTES; at < (index + 1) * SLOT_BYTES; at += HALF_BYTES) {
      if (ByteBuffer.wrap(bytes).getInt(at + CRC_AT) == SmallFiles.checksum(bytes, at, CRC_AT)) {
        return new DataInputStream(new ByteArrayInputStream(bytes, at, CRC_AT));
      }
    }
    return null;
  }
}
