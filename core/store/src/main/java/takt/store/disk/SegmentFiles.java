package takt.store.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.DamagedException;
import takt.base.Disk;
import takt.base.DiskSpace;
import takt.base.StoredFormat;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Checksum;

/**
 * The segments and their index files on a disk. An index only saves a scan, so losing one loses
 * nothing. Every call blocks, and belongs on a strand.
 */
public final class SegmentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
  private static final String PREFIX = "blocks-";
  private static final String DATA = ".seg";
  private static final String INDEX = ".idx";

  record Index(List<IndexRun.Stored> runs) {}

  /**
   * What a read gave. Good bytes under a damaged header can be served, but a scan would lose them.
   *
   * @param bytes null unless they are the block's
   */
  record Found(@Nullable ByteBuf bytes, boolean isDamaged) {}

  record Range(String segment, long position, int length) {}

  private static final StoredFormat<Index> FORMAT =
      new StoredFormat<>("segment index", 1, Index.class);

  private final Disk disk;
  private final ByteBufAllocator allocator;

  SegmentFiles(Disk disk, ByteBufAllocator allocator) {
    this.disk = disk;
    this.allocator = allocator;
  }

  static String name(long job, BlockId.Kind kind, long unique) {
    return PREFIX + job + "-" + kind + "-" + Long.toHexString(unique);
  }

  /** The jobs that have segments among these files. */
  public static Set<Long> jobsIn(List<String> files) {
    return files.stream()
        .filter(file -> file.matches(PREFIX + "[0-9]{1,19}-.*") && file.endsWith(DATA))
        .map(file -> Long.parseUnsignedLong(file.split("-", 3)[1]))
        .collect(Collectors.toSet());
  }

  /** The segments' names. Indexes that a crash left without their segments are deleted. */
  List<String> list() throws IOException {
    List<String> files = disk.list();
    Set<String> present = new HashSet<>(files);
    List<String> names = new ArrayList<>();
    for (String file : files) {
      if (file.startsWith(PREFIX) && (file.endsWith(DATA) || file.endsWith(INDEX))) {
        String name = file.substring(0, file.lastIndexOf('.'));
        if (file.endsWith(DATA)) {
          names.add(name);
        } else if (!present.contains(name + DATA)) {
          disk.delete(file);
        }
      }
    }
    return names;
  }

  Disk.File open(String name) throws IOException {
    return disk.open(name + DATA);
  }

  /** Reads a segment's index, or scans it if it has none. All that it then lists is fsynced. */
  BlockSegment load(String name, long nowMs) throws IOException {
    BlockSegment segment = new BlockSegment(name, nowMs);
    Index index = readIndex(name);
    try (Disk.File file = open(name)) {
      segment.sizeBytes = file.size();
      if (index == null) {
        // A killed process may have left bytes that can be read but were never synced, so they are
        // synced now.
        file.sync();
        scan(file, segment);
        writeIndex(name, segment.seal());
        return segment;
      }
    }
    for (IndexRun.Stored run : index.runs) {
      for (int row = 0; row < run.count(); row++) {
        BlockRef ref = run.ref(row);
        if ((long) run.position(row) + ref.sizeBytes() <= segment.sizeBytes) {
          segment.add(ref, run.position(row));
        }
      }
    }
    segment.seal();
    return segment;
  }

  void writeIndex(String name, List<IndexRun.Stored> runs) {
    try {
      disk.delete(name + INDEX);
      try (Disk.File file = disk.open(name + INDEX)) {
        file.append(Unpooled.wrappedBuffer(FORMAT.encode(new Index(runs))));
        file.sync();
      }
    } catch (IOException e) {
      LOG.debug("{} gets no index, and will be scanned at the next start", name, e);
    }
  }

  /** Reads the record of a block whose bytes begin at this position. */
  Found read(String name, int position, BlockRef ref) {
    int start = position - SegmentFormat.HEADER_BYTES;
    int length = SegmentFormat.HEADER_BYTES + ref.sizeBytes();
    ByteBuf bytes = allocator.ioBuffer(length);
    try (Disk.File file = open(name)) {
      file.read(start, length, bytes);
    } catch (IOException e) {
      LOG.debug("Cannot read {} from {}", ref.id(), name, e);
      bytes.release();
      return new Found(null, true);
    }
    if (Checksum.matches(ref, bytes.skipBytes(SegmentFormat.HEADER_BYTES))) {
      return new Found(bytes, !ref.equals(SegmentFormat.readHeader(name + DATA, bytes, 0, start)));
    }
    bytes.release();
    return new Found(null, true);
  }

  /** Reads ranges side by side, and gives them end to end. Returns null if any read fails. */
  @Nullable ByteBuf read(List<Range> ranges) {
    ByteBuf all = allocator.ioBuffer(ranges.stream().mapToInt(Range::length).sum());
    Map<String, Disk.File> opened = new LinkedHashMap<>();
    try {
      List<Disk.Read> reads = new ArrayList<>();
      for (Range range : ranges) {
        Disk.File file = opened.get(range.segment());
        if (file == null) {
          file = open(range.segment());
          opened.put(range.segment(), file);
        }
        // Slices would not do, since several threads cannot fill those of one buffer.
        ByteBuf into =
            Unpooled.wrappedBuffer(all.nioBuffer(all.writerIndex(), range.length())).clear();
        all.writerIndex(all.writerIndex() + range.length());
        reads.add(new Disk.Read(file, range.position(), range.length(), into));
      }
      disk.readAll(reads);
      return all;
    } catch (IOException e) {
      LOG.debug("Cannot read parts of {}", opened.keySet(), e);
      all.release();
      return null;
    } finally {
      opened.forEach(SegmentFiles::closeRead);
    }
  }

  private static void closeRead(String name, Disk.File file) {
    try {
      file.close();
    } catch (IOException e) {
      LOG.debug("Cannot close {}", name, e);
    }
  }

  void delete(String name) throws IOException {
    disk.delete(name + DATA);
    disk.delete(name + INDEX);
  }

  DiskSpace space() throws IOException {
    return disk.space();
  }

  /** Throws unless the disk takes this many bytes now. A crash leaves an empty segment. */
  void probe(String name, int sizeBytes) throws IOException {
    try (Disk.File file = open(name)) {
      file.append(Unpooled.wrappedBuffer(new byte[sizeBytes]));
      file.sync();
    } finally {
      disk.delete(name + DATA);
    }
  }

  private @Nullable Index readIndex(String name) {
    try (Disk.File file = disk.open(name + INDEX)) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      file.read(0, bytes.length, Unpooled.wrappedBuffer(bytes).clear());
      return FORMAT.decode(bytes);
    } catch (DamagedException | IOException e) {
      LOG.debug("{} has no usable index", name, e);
      return null;
    }
  }

  private void scan(Disk.File file, BlockSegment segment) throws IOException {
    int sizeBytes = Math.toIntExact(segment.sizeBytes);
    ByteBuf bytes = allocator.ioBuffer(sizeBytes);
    try {
      file.read(0, sizeBytes, bytes);
      SegmentFormat.scan(segment.name + DATA, bytes, segment::add);
    } finally {
      bytes.release();
    }
  }
}
