package takt.runtime.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One lane's files. Extents are appended to the newest, and never change. A file is deleted once
 * all its extents have been freed.
 *
 * @param <T> what an extent may belong to, which can be asked to give it up
 */
public final class LaneFiles<T> {
  /**
   * A file is closed at this share of all that is alive, so few are open and each is soon clean.
   */
  private static final int FILES = 32;

  private static final long LEAST_FILE_BYTES = 8 << 20;

  private final class File {
    final long number;
    final Set<Extent> owned = new LinkedHashSet<>();
    int extents;
    long sizeBytes;
    long liveBytes;

    File(long number) {
      this.number = number;
    }
  }

  private final StateRoom room;
  private final long leastFileBytes;
  private final List<File> files = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private @Nullable File newest;
  private @Nullable StateLostException loss;
  private long allBytes;
  private long allLiveBytes;

  public LaneFiles(StateRoom room) {
    this.room = room;
    leastFileBytes = Math.min(LEAST_FILE_BYTES, room.limitBytes());
  }

  /** Returns null if the disk does not take the bytes. The caller still owns them. */
  public @Nullable Extent append(ByteBuf bytes) {
    if (!room.isTrusted()) {
      return null;
    }
    if (newest != null && newest.sizeBytes >= Math.max(leastFileBytes, allLiveBytes / FILES)) {
      closeNewest();
    }
    try {
      File file = newest;
      if (file == null) {
        file = new File(room.disk().create());
        files.add(file);
        newest = file;
      }
      room.disk().append(file.number, bytes);
      room.noteRefusal("");
      return new Extent(file, bytes.readableBytes());
    } catch (IOException e) {
      room.noteRefusal(String.valueOf(e.getMessage()));
      closeNewest();
      return null;
    }
  }

  private void closeNewest() {
    File file = newest;
    newest = null;
    if (file != null && file.extents == 0) {
      delete(file);
    }
  }

  private void delete(File file) {
    newest = file.equals(newest) ? null : newest;
    files.remove(file);
    allBytes -= file.sizeBytes;
    room.disk().delete(file.number);
  }

  public void read(List<StateDisk.Read> reads) {
    requireWhole();
    try {
      room.disk().read(reads);
    } catch (IOException e) {
      throw lose(e.toString());
    }
  }

  public int checksumOf(ByteBuf bytes, int start, int length) {
    checksum.reset();
    checksum.update(bytes.nioBuffer(start, length));
    return (int) checksum.getValue();
  }

  /** Notes for good that state is lost, since a job's code may catch what this returns. */
  public StateLostException lose(String why) {
    StateLostException made = new StateLostException(why);
    loss = made;
    return made;
  }

  public void requireWhole() {
    if (loss != null) {
      throw loss;
    }
  }

  public boolean isEmpty() {
    return files.isEmpty();
  }

  /** If over half of all bytes are dead, the owner of an extent in the emptiest file. */
  public @Nullable T nextToClean() {
    if (allBytes <= 2 * allLiveBytes + leastFileBytes) {
      return null;
    }
    return files.stream()
        .filter(file -> !file.equals(newest) && !file.owned.isEmpty())
        .filter(file -> 2 * file.liveBytes < file.sizeBytes)
        .min(Comparator.comparingDouble(file -> (double) file.liveBytes / file.sizeBytes))
        .map(file -> file.owned.iterator().next().owner)
        .orElse(null);
  }

  /** Deletes all files, and forgets a loss. No extent may be used any more. */
  public void clear() {
    List.copyOf(files).forEach(this::delete);
    room.liveBytes.addAndGet(-allLiveBytes);
    allLiveBytes = 0;
    loss = null;
  }

  /** Bytes that were appended together. */
  public final class Extent {
    private final File file;
    private final long position;
    private final int sizeBytes;
    private int liveBytes;
    private @Nullable T owner;

    private Extent(File file, int sizeBytes) {
      this.file = file;
      this.sizeBytes = sizeBytes;
      position = file.sizeBytes;
      liveBytes = sizeBytes;
      file.extents++;
      file.sizeBytes += sizeBytes;
      file.liveBytes += sizeBytes;
      allBytes += sizeBytes;
      allLiveBytes += sizeBytes;
      room.liveBytes.addAndGet(sizeBytes);
    }

    public void belongTo(T its) {
      owner = its;
      file.owned.add(this);
    }

    public int sizeBytes() {
      return sizeBytes;
    }

    public int liveBytes() {
      return liveBytes;
    }

    public StateDisk.Read part(int offset, int length, ByteBuf into) {
      return new StateDisk.Read(file.number, position + offset, length, into);
    }

    /** The buffer is on the heap, and needs no release. */
    public ByteBuf readAll() {
      ByteBuf into = Unpooled.wrappedBuffer(new byte[sizeBytes]).clear();
      read(List.of(part(0, sizeBytes, into)));
      return into;
    }

    /** Says that some more of its bytes are dead. It is freed with the last. */
    public void release(int bytes) {
      liveBytes -= bytes;
      file.liveBytes -= bytes;
      allLiveBytes -= bytes;
      room.liveBytes.addAndGet(-bytes);
      if (liveBytes == 0) {
        file.owned.remove(this);
        if (--file.extents == 0) {
          delete(file);
        }
      }
    }
  }
}
