package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.TrimmedWords;
import takt.runtime.codec.Words;
import takt.runtime.disk.LaneFiles;

/**
 * Reads a bundle: the entries with one {@linkplain KeyHash#tagOf tag} that went to disk together.
 *
 * <pre>
 * 4 bytes   CRC-32C of the rest, mixed with the bundle's place, so that no other passes for it
 * 4         its size, a multiple of 8
 * 4         its tag
 * entries   each the store's number plus 1, the stamp, the key and, unless cleared, the value
 * zeros     up to its size
 * </pre>
 */
final class BundleReader {
  static final int SIZE_AT = 4;
  static final int TAG_AT = 8;
  static final int HEADER_BYTES = 12;

  private final ByteReader in = new ByteReader("state on disk");
  private final Words value = new Words();

  /** With the next two, the entry that {@link #next} has turned to. */
  final Words key = new Words();

  int store;
  long stamp;

  static int sizeAt(ByteBuf bytes, int at) {
    return bytes.getIntLE(at + SIZE_AT);
  }

  static int tagAt(ByteBuf bytes, int at) {
    return bytes.getIntLE(at + TAG_AT);
  }

  /** The slot of a bundle among all the bytes of a run. */
  static long slotAt(ByteBuf bytes, int at, Run run) {
    return BundleIndex.slot(tagAt(bytes, at), run.number, at, sizeAt(bytes, at));
  }

  static int checksum(LaneFiles<Run> files, ByteBuf bytes, int at, long salt, int offset) {
    return files.checksumOf(bytes, at + SIZE_AT, sizeAt(bytes, at) - SIZE_AT)
        ^ (int) Hashes.finish(salt * BundleIndex.MAX_OFFSET + offset);
  }

  /** Checks the bundle that was read from an offset of a run. */
  static boolean isSound(LaneFiles<Run> files, ByteBuf bytes, int at, Run run, int offset) {
    int left = bytes.writerIndex() - at;
    int size = left < HEADER_BYTES ? 0 : sizeAt(bytes, at);
    return size >= HEADER_BYTES
        && size <= left
        && bytes.getIntLE(at) == checksum(files, bytes, at, run.salt, offset);
  }

  /** Stands before the first entry of a bundle that has been checked. */
  void open(ByteBuf bytes, int at) {
    in.load(bytes, at + HEADER_BYTES, sizeAt(bytes, at) - HEADER_BYTES);
  }

  boolean next() {
    store = nextStore();
    return store >= 0 && readEntry();
  }

  /** Turns to the next entry of one store. */
  boolean nextOf(KeyedStore wanted) {
    for (store = nextStore(); store >= 0 && store < wanted.number; store = nextStore()) {
      boolean isCleared = KeyedStore.isCleared(in.getUnsigned());
      TrimmedWords.skip(in);
      if (!isCleared) {
        TrimmedWords.skip(in);
      }
    }
    return store == wanted.number && readEntry();
  }

  /** Reads only the next entry's store, which is -1 at the end. */
  int nextStore() {
    return in.remaining() == 0 ? -1 : in.getCount(Integer.MAX_VALUE) - 1;
  }

  private boolean readEntry() {
    stamp = in.getUnsigned();
    TrimmedWords.read(in, key);
    if (!KeyedStore.isCleared(stamp)) {
      TrimmedWords.read(in, value);
    }
    return true;
  }

  /** Null if the entry is cleared. */
  @Nullable Words value() {
    return KeyedStore.isCleared(stamp) ? null : value;
  }
}
