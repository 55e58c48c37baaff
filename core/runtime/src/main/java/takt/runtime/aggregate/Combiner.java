package takt.runtime.aggregate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BinaryOperator;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Addition;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * Merges the parts that have the same key and <em>pane</em>, a period of time that no window's
 * border cuts. The work digest covers the parts that come in, since those that go out may depend on
 * the placement. A {@link takt.runtime.exec.Template}.
 */
public final class Combiner implements PartMerger {
  /** It sends what it holds on reaching either bound. */
  private static final int MAX_PARTS = 1 << 15;

  private static final int MAX_WORDS_TAKEN = 1 << 19;
  private static final int FIRST_CAPACITY = 64;

  private final Stage stage;
  private final Aggregation aggregation;
  private final Edge edge;
  private final Codec codec;
  private final BinaryOperator<Object> merge;
  private final boolean isSum;
  private final long paneMs;
  private final boolean byPartition;
  private final boolean inRuns;
  private final boolean digests;

  /** Each part's words up to its value. */
  private final Words heads = new Words();

  private final Words out = new Words();

  /** A part's number plus one, by linear probing. */
  private int[] index = new int[4 * FIRST_CAPACITY];

  private long[] hashes = new long[FIRST_CAPACITY];
  private int[] timesAt = new int[FIRST_CAPACITY];
  private Object[] values = new Object[FIRST_CAPACITY];

  /** The parts that have left the index, since their keys went on to another pane. */
  private final BitSet ended = new BitSet();

  private int count;
  private int wordsTaken;
  private int partition;
  private long paneStartMs;

  /**
   * @param byPartition whether to keep partitions apart, which must then come one after another
   * @param inRuns whether a key's part ends with its first record of another pane, so that the
   *     order of the parts is that of the records
   * @param digests false if even the parts that come in depend on timing
   */
  Combiner(
      Stage stage,
      Aggregation aggregation,
      long paneMs,
      boolean byPartition,
      boolean inRuns,
      boolean digests) {
    this.stage = stage;
    this.aggregation = aggregation;
    this.edge = aggregation.edge();
    this.codec = aggregation.codec();
    this.merge = aggregation.merge();
    this.isSum = Addition.isSum(merge);
    this.paneMs = paneMs;
    this.byPartition = byPartition;
    this.inRuns = inRuns;
    this.digests = digests;
  }

  @Override
  public void accept(Words parts) {
    long[] words = parts.array;
    long digest = 0;
    try {
      for (int at = 0; at < parts.size; at += Envelope.words(words[at + 1])) {
        int from = Envelope.partition(words[at + 1]);
        if ((byPartition && from != partition)
            || count == MAX_PARTS
            || wordsTaken > MAX_WORDS_TAKEN) {
          flush();
          partition = from;
        }
        digest += add(words, at);
      }
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
    stage.addWork(digests ? digest : 0);
  }

  private long add(long[] words, int start) {
    long header = words[start + 1];
    int end = start + Envelope.words(header);
    int key = edge.keyAt(start, header);
    int times = key + edge.keyWords(words, key);
    int valueAt = times + Aggregation.TIME_WORDS;
    long timeMs = words[times];
    if (!isInPane(timeMs)) {
      paneStartMs = timeMs - Math.floorMod(timeMs, paneMs);
    }
    long hash = Hashes.of(Hashes.step(inRuns ? 0 : paneStartMs, 1), words, key, times - key);
    Object value = codec.read(new Words(words, valueAt, end));
    int slot = find(hash, words, key, times);
    int part = index[slot] - 1;
    if (inRuns && part >= 0 && !isInPane(heads.array[timesAt[part]])) {
      ended.set(part);
      part = -1;
    }
    if (isSum && part >= 0 && Addition.wraps((Long) values[part], (Long) value) != 0) {
      // Only the key's owner can tell whether the whole sum is too large.
      flush();
      slot = find(hash, words, key, times);
      part = -1;
    }
    if (part < 0) {
      insert(slot, hash, words, start, valueAt, value);
    } else {
      values[part] = UserCode.result(merge.apply(values[part], value));
      int own = timesAt[part];
      heads.array[own] = Math.min(heads.array[own], timeMs);
      heads.array[own + 1] = Math.max(heads.array[own + 1], timeMs);
    }
    wordsTaken += part < 0 || codec.type.words() == Type.VARIABLE ? end - start : 0;
    return Hashes.of(hash + words[start], words, times + 1, end - times - 1);
  }

  /**
   * The slot of this key's part, in runs its last and otherwise the pane's, or the free one where
   * it would go.
   */
  private int find(long hash, long[] words, int key, int keyEnd) {
    int mask = index.length - 1;
    int slot = (int) hash & mask;
    while (index[slot] != 0
        && !(hashes[index[slot] - 1] == hash && matches(index[slot] - 1, words, key, keyEnd))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean matches(int part, long[] words, int key, int keyEnd) {
    long[] own = heads.array;
    int start = part == 0 ? 0 : timesAt[part - 1] + Aggregation.TIME_WORDS;
    int at = edge.keyAt(start, own[start + 1]);
    boolean same = timesAt[part] - at == keyEnd - key && (inRuns || isInPane(own[timesAt[part]]));
    for (int i = key; same && i < keyEnd; i++) {
      same = own[at++] == words[i];
    }
    return same;
  }

  private boolean isInPane(long timeMs) {
    return timeMs >= paneStartMs && timeMs - paneStartMs < paneMs;
  }

  private void insert(int slot, long hash, long[] words, int start, int valueAt, Object value) {
    heads.add(words, start, valueAt - start);
    hashes[count] = hash;
    timesAt[count] = heads.size - Aggregation.TIME_WORDS;
    values[count] = value;
    index[slot] = ++count;
    if (count == values.length) {
      grow();
    }
  }

  private void grow() {
    hashes = Arrays.copyOf(hashes, 2 * count);
    timesAt = Arrays.copyOf(timesAt, 2 * count);
    values = Arrays.copyOf(values, 2 * count);
    index = new int[2 * index.length];
    for (int part = ended.nextClearBit(0); part < count; part = ended.nextClearBit(part + 1)) {
      index[slotHolding(hashes[part], 0)] = part + 1;
    }
  }

  private int slotHolding(long hash, int content) {
    int slot = (int) hash & (index.length - 1);
    while (index[slot] != content) {
      slot = (slot + 1) & (index.length - 1);
    }
    return slot;
  }

  @Override
  public void flush() {
    try {
      for (int part = 0, at = 0; part < count; part++) {
        int start = out.size;
        int headEnd = timesAt[part] + Aggregation.TIME_WORDS;
        out.add(heads.array, at, headEnd - at);
        codec.write(values[part], out);
        Words.checkSize(out.size - start);
        out.array[start + 1] += (long) out.size - start - Envelope.words(out.array[start + 1]);
        at = headEnd;
      }
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
    if (count > 0) {
      stage.sendUndigested(edge.stage(), out);
    }
    clear();
  }

  @Override
  public void clear() {
    for (int part = ended.nextClearBit(0); part < count; part = ended.nextClearBit(part + 1)) {
      index[slotHolding(hashes[part], part + 1)] = 0;
    }
    ended.clear();
    Arrays.fill(values, 0, count, null);
    heads.clear();
    out.clear();
    count = 0;
    wordsTaken = 0;
  }
}
