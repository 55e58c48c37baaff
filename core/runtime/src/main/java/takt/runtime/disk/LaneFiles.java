package takt.runtime.disk;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One lane's files. Extents are appended to the newest, and never change. A file is deleted once
 * all its extents have been freed. An extent may also lie in a chunk that is borrowed from a {@link
 * Lender}, until it is copied here.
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
    /** For a borrowed chunk, the complement of its own. */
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
  private final Map<Long, File> borrowed = new LinkedHashMap<>();
  private final CRC32C checksum = new CRC32C();
  private @Nullable Lender lender;
  private @Nullable File newest;
  private @Nullable StateLostException loss;
  private long wholeReads;
  private long allBytes;
  private long allLiveBytes;

  public LaneFiles(StateRoom room) {
    this.room = room;
    leastFileBytes = Math.min(LEAST_FILE_BYTES, room.limitBytes());
  }

  /** Returns null if the disk does not take the bytes. The caller still owns them. */
  public @Nullable Extent append(ByteBuf bytes) {
    File file = write(bytes);
    return file == null ? null : new Extent(file, file.sizeBytes, bytes.readableBytes());
  }

  public Extent borrow(Lender from, long chunk, int position, int sizeBytes) {
    lender = from;
    return new Extent(borrowed.computeIfAbsent(chunk, its -> new File(~its)), position, sizeBytes);
  }

  /** The borrowed chunks that are still in use. */
  public List<Long> borrowedChunks() {
    return List.copyOf(borrowed.keySet());
  }

  /** Stores what is in use of a borrowed chunk. Returns false if the disk does not take it all. */
  public boolean copyHere(long chunk, ByteBuf bytes) {
    File from = borrowed.get(chunk);
    for (Extent extent : from == null ? List.<Extent>of() : List.copyOf(from.owned)) {
      File to = write(bytes.slice(bytes.readerIndex() + (int) extent.position, extent.sizeBytes));
      if (to == null) {
        return false;
      }
      extent.moveTo(to);
    }
    return true;
  }

  private @Nullable File write(ByteBuf bytes) {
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
      return file;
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
    allBytes -= file.sizeBytes;
    if (borrowed.remove(~file.number) == null) {
      newest = file.equals(newest) ? null : newest;
      files.remove(file);
      room.disk().delete(file.number);
    }
  }

  public void read(List<StateDisk.Read> reads) {
    requireWhole();
    List<StateDisk.Read> own = borrowed.isEmpty() ? reads : readBorrowed(reads);
    try {
      room.disk().read(own);
    } catch (IOException e) {
      throw lose(e.toString());
    }
  }

  /** Returns the other reads. */
  private List<StateDisk.Read> readBorrowed(List<StateDisk.Read> reads) {
    List<StateDisk.Read> own = new ArrayList<>();
    List<StateDisk.Read> lent = new ArrayList<>();
    for (StateDisk.Read read : reads) {
      if (read.file() < 0) {
        lent.add(new StateDisk.Read(~read.file(), read.position(), read.length(), read.into()));
      } else {
        own.add(read);
      }
    }
    try {
      if (!lent.isEmpty()) {
        requireNonNull(lender).read(lent);
      }
      return own;
    } catch (IOException e) {
      throw loseBorrowed(e);
    }
  }

  private ByteBuf fetch(long chunk) {
    requireWhole();
    try {
      ByteBuf bytes = Unpooled.wrappedBuffer(requireNonNull(lender).fetch(chunk));
      copyHere(chunk, bytes);
      return bytes;
    } catch (IOException e) {
      throw loseBorrowed(e);
    }
  }

  public int checksumOf(ByteBuf bytes, int start, int length) {
    checksum.reset();
    checksum.update(bytes.nioBuffer(start, length));
    return (int) checksum.getValue();
  }

  /** Notes for good that state is lost, since a job's code may catch what this returns. */
  public StateLostException lose(String why) {
    return lose("The state on this worker's disk is damaged: " + why, true);
  }

  private StateLostException loseBorrowed(IOException cause) {
    return lose(
        "State that this worker had yet to load is out of reach: " + cause.getMessage(), false);
  }

  private StateLostException lose(String message, boolean isOwnDisksFault) {
    StateLostException made = new StateLostException(message, isOwnDisksFault);
    loss = made;
    return made;
  }

  public void requireWhole() {
    if (loss != null) {
      throw loss;
    }
  }

  /** How often an extent has been read whole. */
  public long wholeReads() {
    return wholeReads;
  }

  public boolean isEmpty() {
    return files.isEmpty() && borrowed.isEmpty();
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
    List.copyOf(borrowed.values()).forEach(this::delete);
    room.liveBytes.addAndGet(-allLiveBytes);
    allLiveBytes = 0;
    loss = null;
  }

  /** Bytes that were appended together. */
  public final class Extent {
    private final int sizeBytes;
    private File file;
    private long position;
    private int liveBytes;
    private @Nullable T owner;

    private Extent(File file, long position, int sizeBytes) {
      this.file = file;
      this.position = position;
      this.sizeBytes = sizeBytes;
      enter(sizeBytes);
    }

    private void enter(int itsLiveBytes) {
      file.extents++;
      file.sizeBytes += sizeBytes;
      allBytes += sizeBytes;
      addLive(itsLiveBytes);
    }

    private void addLive(int bytes) {
      liveBytes += bytes;
      file.liveBytes += bytes;
      allLiveBytes += bytes;
      room.liveBytes.addAndGet(bytes);
    }

    private void moveTo(File other) {
      int itsLiveBytes = liveBytes;
      release(itsLiveBytes);
      file = other;
      position = other.sizeBytes;
      other.owned.add(this);
      enter(itsLiveBytes);
    }

    public boolean isBorrowed() {
      return file.number < 0;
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

    /** The buffer is on the heap, and needs no release. A borrowed extent is copied here. */
    public ByteBuf readAll() {
      wholeReads++;
      if (isBorrowed()) {
        int start = (int) position;
        return fetch(~file.number).slice(start, sizeBytes);
      }
      ByteBuf into = Unpooled.wrappedBuffer(new byte[sizeBytes]).clear();
      read(List.of(part(0, sizeBytes, into)));
      return into;
    }

    /** Says that some more of its bytes are dead. It is freed with the last. */
    public void release(int bytes) {
      addLive(-bytes);
      if (liveBytes == 0) {
        file.owned.remove(this);
        if (--file.extents == 0) {
          delete(file);
        }
      }
    }
  }
}
