package takt.engine.publish;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Disk;
import takt.runtime.rows.RowFormat;

/**
 * The pages of a {@link LargeBatch} that its memory has no room for. The file is made for the first
 * of them. Blocks, so it is only for the thread of {@link PageFiles}.
 */
final class PageFile {
  private static final Logger LOG = LoggerFactory.getLogger(PageFile.class);

  /** It takes at most this part of the disk's free space, since commits need that disk too. */
  private static final int PART_OF_FREE_SPACE = 8;

  record Place(long position, long hash) {}

  private final Disk disk;
  private final String name;
  private Disk.@Nullable File file;
  private long sizeBytes;

  PageFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  void add(List<RowPage> pages) throws IOException {
    long moreBytes = pages.stream().mapToLong(page -> page.length).sum();
    if (sizeBytes + moreBytes > disk.space().freeBytes() / PART_OF_FREE_SPACE) {
      throw new IOException("it is short of room");
    }
    Disk.File open = file == null ? disk.open(name) : file;
    file = open;
    sizeBytes = open.size();
    for (RowPage page : pages) {
      byte[] rows = page.rows;
      if (rows != null) {
        open.append(Unpooled.wrappedBuffer(rows));
        page.filed = new Place(sizeBytes, RowFormat.hash(rows));
        sizeBytes += rows.length;
      }
    }
  }

  void load(List<RowPage> pages) throws IOException {
    for (RowPage page : pages) {
      Place place = Objects.requireNonNull(page.filed);
      byte[] rows = new byte[page.length];
      Objects.requireNonNull(file)
          .read(place.position(), rows.length, Unpooled.wrappedBuffer(rows).clear());
      if (RowFormat.hash(rows) != place.hash()) {
        throw new IOException("it has changed the file " + name);
      }
      page.rows = rows;
    }
  }

  void delete() {
    try (Disk.File open = file) {
      if (open != null) {
        disk.delete(name);
      }
    } catch (IOException e) {
      LOG.debug("A file for sorting is left until the next start", e);
    }
  }
}
