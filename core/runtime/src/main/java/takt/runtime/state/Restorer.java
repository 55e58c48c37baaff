package takt.runtime.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Words;

/**
 * Loads a chunk into a key group that has state on disk. It takes the entries in blocks, so that
 * those which they replace are recalled together, and no chunk brings in more than fits.
 */
final class Restorer {
  private static final int BLOCK_ENTRIES = 512;

  private record Entry(
      ChunkSegment.Visitor to, int tag, long batch, int keyWords, int valueWords) {}

  private final Residency residency;
  private final int group;
  private final List<Entry> block = new ArrayList<>();
  private final Words words = new Words();

  Restorer(Residency residency, int group) {
    this.residency = residency;
    this.group = group;
  }

  Chunks.Target inBlocks(KeyedStore store, Chunks.Target target) {
    return new Chunks.Target(
        target.keyWords(),
        target.present(),
        (batch, key, value) -> add(store, target.visitor(), batch, key, value));
  }

  private void add(
      KeyedStore store, ChunkSegment.Visitor to, long batch, Words key, @Nullable Words value) {
    int keyWords = key.size - key.at;
    int valueWords = value == null ? 0 : value.size - value.at;
    words.add(key.array, key.at, keyWords);
    if (value != null) {
      words.add(value.array, value.at, valueWords);
    }
    block.add(
        new Entry(
            to, store.keyHash.tagOf(key.array, key.at, keyWords), batch, keyWords, valueWords));
    if (block.size() == BLOCK_ENTRIES
        || (long) Long.BYTES * words.size > residency.cold.aheadBytes) {
      flush();
    }
  }

  void flush() {
    block.forEach(entry -> residency.cold.wantAhead(group, entry.tag()));
    boolean recalled = residency.cold.recallWanted();
    long fullAtWords = residency.nextLookWords();
    for (Entry entry : block) {
      Words key = next(entry.keyWords());
      entry
          .to()
          .entry(entry.batch(), key, entry.valueWords() == 0 ? null : next(entry.valueWords()));
      if (residency.takenWords() >= fullAtWords) {
        residency.makeRoom();
        fullAtWords = residency.nextLookWords();
      }
    }
    block.clear();
    words.clear();
    if (recalled) {
      residency.makeRoom();
    }
  }

  private Words next(int count) {
    return new Words(words.array, words.take(count), words.at);
  }
}
