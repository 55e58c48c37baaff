package takt.runtime.scan;

import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/** What a lane knows of split keys in one batch, by key and range. */
final class Shares {
  /** One key's records in one range. */
  static final class Share {
    /** The envelope of the record that began it, up to the end of the key. */
    final long[] head;

    final int keyAt;
    final long keyHash;
    final long range;

    /** At the owner, the state before the range. Elsewhere, what is merged so far. */
    final Words state = new Words();

    /** The state after the range. A sender has no use for it. */
    final Words last = new Words();

    private @Nullable Share sameHash;

    private Share(long[] head, int keyAt, long keyHash, long range) {
      this.head = head;
      this.keyAt = keyAt;
      this.keyHash = keyHash;
      this.range = range;
    }

    /** Begins an envelope with this key and no path, and returns where it starts. */
    int appendKey(Words out, long offset) {
      int start = out.extend(Envelope.HEADER_WORDS);
      int afterPath = Envelope.HEADER_WORDS + Envelope.pathWords(head[1]);
      out.array[start] = offset;
      out.add(head, afterPath, head.length - afterPath);
      return start;
    }

    private boolean is(long itsRange, long[] words, int key, int keyEnd) {
      if (range != itsRange || head.length - keyAt != keyEnd - key) {
        return false;
      }
      long differing = 0;
      for (int i = key; i < keyEnd; i++) {
        differing |= words[i] ^ head[keyAt + i - key];
      }
      return differing == 0;
    }
  }

  /** In the order in which they were added. */
  final List<Share> all = new ArrayList<>();

  private final Edge edge;
  private final LongObjectHashMap<Share> byHash = new LongObjectHashMap<>();
  private @Nullable Share recent;

  Shares(Edge edge) {
    this.edge = edge;
  }

  /** The share that has the key of the record which starts here. */
  @Nullable Share find(long keyHash, long range, long[] words, int start) {
    int key = edge.keyAt(start, words[start + 1]);
    int keyEnd = key + edge.keyWords(words, key);
    Share share = recent;
    if (share == null || !share.is(range, words, key, keyEnd)) {
      share = byHash.get(Hashes.step(keyHash, range));
      while (share != null && !share.is(range, words, key, keyEnd)) {
        share = share.sameHash;
      }
      recent = share;
    }
    return share;
  }

  Share add(long keyHash, long range, long[] words, int start) {
    int key = edge.keyAt(start, words[start + 1]);
    long[] head = Arrays.copyOfRange(words, start, key + edge.keyWords(words, key));
    Share share = new Share(head, key - start, keyHash, range);
    share.sameHash = byHash.put(Hashes.step(keyHash, range), share);
    all.add(share);
    recent = share;
    return share;
  }

  void clear() {
    if (!all.isEmpty()) {
      all.clear();
      byHash.clear();
      recent = null;
    }
  }

  /** Completes the envelope that starts here and ends with the words, as one of a share's. */
  static void seal(Words out, int start, Share share, Edge edge, int pathWords) {
    int partition = Envelope.partition(share.head[1]);
    out.array[start + 1] = Envelope.header(partition, edge.id(), pathWords, out.size - start);
  }
}
