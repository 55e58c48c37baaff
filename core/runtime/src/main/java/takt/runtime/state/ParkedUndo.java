package takt.runtime.state;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.TrimmedWords;
import takt.runtime.codec.Words;

/**
 * The oldest pages of a store's {@link UndoLog}, on disk. They name entries by key and not by
 * address, so those can go to disk too. Only batches that write more than fits in memory have any.
 */
final class ParkedUndo {
  private record Page(long batch, Parked copies, BitSet droppedGroups) {}

  private record Copy(int group, boolean isPatch, long stamp, Words key, Words value) {}

  private final KeyedStore store;
  private final ArrayDeque<Page> pages = new ArrayDeque<>(0);

  ParkedUndo(KeyedStore store) {
    this.store = store;
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** Takes as many pages as the disk does. Returns whether that was any. */
  boolean takeFrom(UndoLog log) {
    int before = pages.size();
    ByteWriter out = new ByteWriter();
    for (long batch = log.firstBatch(); batch != Long.MAX_VALUE; batch = log.firstBatch()) {
      out.clear();
      log.showFirstPage(writing(false, out), writing(true, out));
      if (out.size() > 0) {
        Parked copies = Parked.in(store.cold().files, out.toArray());
        if (copies == null) {
          break;
        }
        pages.add(new Page(batch, copies, new BitSet(0)));
      }
      log.dropFirstPage();
    }
    return pages.size() > before;
  }

  private UndoLog.Visitor writing(boolean isPatch, ByteWriter out) {
    return (group, address, stamp, value) -> {
      out.putUnsigned(group);
      out.putByte(isPatch ? 1 : 0);
      out.putUnsigned(stamp);
      TrimmedWords.write(store.key(address), out);
      TrimmedWords.write(stamp == Table.FREE ? new Words() : value, out);
    };
  }

  void forgetUpTo(long last) {
    while (!pages.isEmpty() && pages.getFirst().batch() <= last) {
      pages.removeFirst().copies().free();
    }
  }

  void forgetGroup(int group) {
    pages.forEach(page -> page.droppedGroups().set(group));
  }

  /**
   * Goes on where {@link UndoLog#unwindTo} ends.
   *
   * @param makeRoom is run after each page
   */
  void unwindTo(long kept, UndoLog.Visitor ofCopies, UndoLog.Visitor ofPatches, Runnable makeRoom) {
    while (!pages.isEmpty() && pages.getLast().batch() > kept) {
      List<Copy> copies = read(pages.getLast());
      pages.removeLast().copies().free();
      for (Copy copy : copies) {
        store.cold().want(copy.group(), store.keyHash.tagOf(copy.key().array, 0, copy.key().size));
      }
      store.cold().recallWanted();
      for (Copy copy : copies) {
        Words key = copy.key();
        int address =
            store.locate(store.keyHash.of(key.array, 0, key.size), key.array, 0, key.size);
        (copy.isPatch() ? ofPatches : ofCopies)
            .entry(copy.group(), address, copy.stamp(), copy.value());
      }
      makeRoom.run();
    }
  }

  private static List<Copy> read(Page page) {
    ByteBuf bytes = page.copies().read();
    ByteReader in = new ByteReader("undo on disk").load(bytes, 0, bytes.writerIndex());
    List<Copy> copies = new ArrayList<>();
    while (in.remaining() > 0) {
      Copy copy =
          new Copy(
              (int) in.getUnsigned(),
              in.getByte() == 1,
              in.getUnsigned(),
              new Words(),
              new Words());
      TrimmedWords.read(in, copy.key());
      TrimmedWords.read(in, copy.value());
      if (!page.droppedGroups().get(copy.group())) {
        copies.add(copy);
      }
    }
    return copies;
  }
}
