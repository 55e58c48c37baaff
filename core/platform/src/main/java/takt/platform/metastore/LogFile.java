package takt.platform.metastore;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import takt.platform.PrivateFiles;

/**
 * One file of ZooKeeper's log, read past any damage, which ZooKeeper's own reader cannot do.
 *
 * <pre>
 * file:   magic(4) version(4) link(8), records, zeros
 * link:   1 + the zxid of the write before, or 0. An epoch's first log has one
 * record: Adler-32 of the body(8) length(4) body 'B'
 * body:   session(8) call(4) zxid(8) time(8) ...
 * </pre>
 */
final class LogFile {
  private static final int HEADER_BYTES = 16;
  private static final int LINK_AT = 8;
  private static final int FRAME_BYTES = 12;
  private static final int ZXID_IN_BODY = 12;
  private static final int LEAST_BODY_BYTES = 32;
  private static final int SECTOR_BYTES = 512;

  /** A member that takes longer than this to sync is dropped, and gets no further writes. */
  private static final long LONGEST_UNSYNCED_MS = 2_000;

  private record Entry(int start, int end, long zxid, long timeMs) {}

  private final Path path;
  private final ByteBuffer bytes;

  /** The whole records up to the first damage, and those after it. */
  private final List<Entry> before = new ArrayList<>();

  private final List<Entry> after = new ArrayList<>();
  private int soundBytes;

  /** Up to the zeros with which the file was made. */
  private int writtenBytes;

  private LogFile(Path path) throws IOException {
    this.path = path;
    bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    if (bytes.limit() >= HEADER_BYTES && bytes.getInt(0) == FileTxnLog.TXNLOG_MAGIC) {
      soundBytes = HEADER_BYTES;
    }
    writtenBytes = bytes.limit();
    while (writtenBytes > 0 && bytes.get(writtenBytes - 1) == 0) {
      writtenBytes--;
    }
    for (int at = HEADER_BYTES; at < writtenBytes; ) {
      Optional<Entry> entry = entryAt(at);
      if (entry.isPresent() && at == soundBytes) {
        before.add(entry.get());
        soundBytes = entry.get().end();
      } else {
        entry.ifPresent(after::add);
      }
      at = entry.isPresent() ? entry.get().end() : at + 1;
    }
  }

  static Optional<LogFile> newestIn(Path folder) throws IOException {
    List<Path> logs = newestFirst(folder);
    return logs.isEmpty() ? Optional.empty() : Optional.of(new LogFile(logs.get(0)));
  }

  /** The highest zxid in a folder that may have been confirmed, even if its record has rotted. */
  static long lastZxidIn(Path folder) throws IOException {
    for (Path path : newestFirst(folder)) {
      OptionalLong last = new LogFile(path).lastZxid();
      if (last.isPresent()) {
        return last.getAsLong();
      }
    }
    return 0;
  }

  /** The whole records from a zxid on, until those after the first have this many bytes. */
  static NavigableMap<Long, byte[]> recordsFrom(Path folder, long zxid, int enoughBytes)
      throws IOException {
    Deque<Path> logs = new ArrayDeque<>();
    for (Path path : newestFirst(folder)) {
      logs.addFirst(path);
      if (zxidInName(path) <= zxid) {
        break;
      }
    }
    NavigableMap<Long, byte[]> records = new TreeMap<>();
    long laterBytes = 0;
    for (Path path : logs) {
      LogFile log = new LogFile(path);
      for (Entry entry : log.entries().filter(one -> one.zxid() >= zxid).toList()) {
        records.put(
            entry.zxid(), Arrays.copyOfRange(log.bytes.array(), entry.start(), entry.end()));
        laterBytes += entry.zxid() > zxid ? entry.end() - entry.start() : 0;
        if (laterBytes >= enoughBytes) {
          return records;
        }
      }
    }
    return records;
  }

  static long zxidOf(byte[] record) {
    return ByteBuffer.wrap(record).getLong(FRAME_BYTES + ZXID_IN_BODY);
  }

  /** Makes a log of records that follow a write. */
  static void create(Path folder, long before, List<byte[]> records) throws IOException {
    ByteBuffer log =
        ByteBuffer.allocate(HEADER_BYTES + records.stream().mapToInt(one -> one.length).sum());
    log.putInt(FileTxnLog.TXNLOG_MAGIC).putInt(FileTxnLog.VERSION).putLong(before + 1);
    records.forEach(log::put);
    PrivateFiles.write(folder.resolve(Util.makeLogName(zxidOf(records.get(0)))), log.array());
  }

  /** Names the write before a log's first. The log's next sync covers this. */
  static void link(Path folder, long first, long before) throws IOException {
    try (RandomAccessFile log = open(folder, first, "rw")) {
      log.seek(LINK_AT);
      log.writeLong(before + 1);
    }
  }

  /** The write before this one, if a log begins with it and says so. */
  static OptionalLong linkOf(Path folder, long first) {
    try (RandomAccessFile log = open(folder, first, "r")) {
      log.seek(LINK_AT);
      long link = log.readLong();
      return link == 0 ? OptionalLong.empty() : OptionalLong.of(link - 1);
    } catch (IOException e) {
      return OptionalLong.empty();
    }
  }

  /** Removes all later writes from a folder, newest first, so that a crash leaves no hole. */
  static void discardAfter(Path folder, long zxid) throws IOException {
    for (Path file : newestFirst(folder, name -> true)) {
      if (zxidInName(file) > zxid) {
        Files.delete(file);
        PrivateFiles.sync(folder);
      }
    }
    Optional<LogFile> newest = newestIn(folder);
    Optional<Entry> first =
        newest.flatMap(log -> log.entries().filter(entry -> entry.zxid() > zxid).findFirst());
    if (first.isPresent()) {
      newest.orElseThrow().cutAt(first.get().start());
    }
  }

  /**
   * A process that was killed can leave writes that it had not synced, and the next claims them.
   */
  static void syncAll(Path folder) throws IOException {
    for (Path log : newestFirst(folder)) {
      PrivateFiles.sync(log);
    }
    PrivateFiles.sync(folder);
  }

  private static RandomAccessFile open(Path folder, long first, String mode) throws IOException {
    return new RandomAccessFile(folder.resolve(Util.makeLogName(first)).toFile(), mode);
  }

  private static List<Path> newestFirst(Path folder) throws IOException {
    return newestFirst(folder, Util::isLogFileName);
  }

  private static List<Path> newestFirst(Path folder, Predicate<String> named) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> named.test(file.getFileName().toString()))
          .sorted(Comparator.comparingLong(LogFile::zxidInName).reversed())
          .toList();
    }
  }

  /** Of a log's first write, or of a snapshot's last; -1 for any other file. */
  static long zxidInName(Path file) {
    String name = file.getFileName().toString();
    return Math.max(Util.getZxidFromName(name, "log"), Util.getZxidFromName(name, "snapshot"));
  }

  Path path() {
    return path;
  }

  /**
   * Whether it ends in writes of which only a part reached the disk: one record, or a few that were
   * to share a sync, with a sector that was never written.
   */
  boolean isTorn() {
    if (after.isEmpty()) {
      return (soundBytes == 0 || soundBytes < writtenBytes) && countRottenAtEnd() == 0;
    }
    Entry first = after.get(0);
    return hasUnwrittenSector(soundBytes, first.start() / SECTOR_BYTES * SECTOR_BYTES)
        && after.get(after.size() - 1).timeMs() - first.timeMs() < LONGEST_UNSYNCED_MS;
  }

  /**
   * The zxid of its last record that was written whole, and so may have been confirmed. Each epoch
   * begins a log, in which the zxids then follow each other.
   */
  private OptionalLong lastZxid() {
    OptionalLong sound = entries().mapToLong(Entry::zxid).max();
    int rotten = countRottenAtEnd();
    return rotten == 0 ? sound : OptionalLong.of(sound.orElse(zxidInName(path) - 1) + rotten);
  }

  /**
   * How many damaged records follow the last sound one, and are no tear. A crash leaves a record
   * without its end, and a power loss can also leave out sectors.
   */
  private int countRottenAtEnd() {
    int count = 0;
    int at = entries().mapToInt(Entry::end).max().orElse(HEADER_BYTES);
    while (writtenBytes - at > FRAME_BYTES + LEAST_BODY_BYTES) {
      int body = at + FRAME_BYTES;
      if (bytes.getLong(at) == checksum(body, writtenBytes - 1 - body)) {
        return count + 1; // Only its length or its last byte is wrong.
      }
      int length = bytes.getInt(at + Long.BYTES);
      long end = body + Math.max(length, 0) + 1L;
      if (end > writtenBytes || hasUnwrittenSector(at, (int) end)) {
        break;
      }
      count++;
      if (length < LEAST_BODY_BYTES) {
        break;
      }
      at = (int) end;
    }
    return count;
  }

  /** From a record's start on. Its first bytes are zero in any case, and show nothing. */
  private boolean hasUnwrittenSector(int from, int to) {
    for (int at = (from + Integer.BYTES) / SECTOR_BYTES * SECTOR_BYTES;
        at < to;
        at += SECTOR_BYTES) {
      if (isZero(Math.max(at, from), Math.min(at + SECTOR_BYTES, bytes.limit()))) {
        return true;
      }
    }
    return false;
  }

  /** Removes all from the first damage on. */
  void cut() throws IOException {
    if (before.isEmpty()) {
      Files.delete(path);
      PrivateFiles.sync(path.resolveSibling(""));
    } else {
      cutAt(soundBytes);
    }
  }

  private void cutAt(int length) throws IOException {
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      file.truncate(length);
      file.force(true);
    }
  }

  private Stream<Entry> entries() {
    return Stream.concat(before.stream(), after.stream());
  }

  private Optional<Entry> entryAt(int at) {
    int body = at + FRAME_BYTES;
    int length = body < bytes.limit() ? bytes.getInt(at + Long.BYTES) : 0;
    if (length < LEAST_BODY_BYTES
        || length >= bytes.limit() - body
        || bytes.getInt(at) != 0
        || bytes.get(body + length) != 'B') {
      return Optional.empty();
    }
    return checksum(body, length) == bytes.getLong(at)
        ? Optional.of(
            new Entry(
                at,
                body + length + 1,
                bytes.getLong(body + ZXID_IN_BODY),
                bytes.getLong(body + 20)))
        : Optional.empty();
  }

  private long checksum(int from, int length) {
    Adler32 sum = new Adler32();
    sum.update(bytes.array(), from, length);
    return sum.getValue();
  }

  private boolean isZero(int from, int to) {
    return IntStream.range(from, to).allMatch(at -> bytes.get(at) == 0);
  }
}
