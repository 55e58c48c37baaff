package takt.runtime.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * The records that a job iterates over. Each key group has an array for each slice, which batches
 * only append to, so undo is a truncation and a checkpoint needs no copies.
 *
 * <pre>
 * word 0   the batch that added the record (40 bits) | words in all (24)
 * word 1   offset
 * word 2   the record's number among those with the same offset (32) | partition (32)
 * then     the value
 * </pre>
 */
public final class CacheStore implements Store {
  public static final int HEADER_WORDS = 3;
  private static final int ORIGIN_WORDS = 2;

  private static final class Slice {
    final Words records = new Words();
    long newestBatch = -1;
  }

  private static final class Group {
    final Map<Integer, Slice> byNumber = new HashMap<>();
    final List<Slice> slices = new ArrayList<>();

    /** The checkpoint being restored, and the one before it, whose records are here already. */
    long restoring = -1;

    long restored = -1;
  }

  private final StoreShape shape;
  private final Type type;
  private final int slices;
  private final @Nullable Group[] groups;

  public CacheStore(StoreShape shape, Type type, int slices, int keyGroups) {
    this.shape = shape;
    this.type = type;
    this.slices = slices;
    this.groups = new Group[keyGroups];
  }

  public static int words(long firstWord) {
    return (int) firstWord & 0xFFFFFF;
  }

  private static long batchOf(long firstWord) {
    return firstWord >>> 24;
  }

  /**
   * Keeps the words of {@code value} from {@link Words#at} on.
   *
   * @param place word 2 of the layout
   */
  public void add(int group, long batch, long offset, long place, Words value) {
    Group own = group(group);
    int number = Math.floorMod(offset, slices);
    Slice slice = own.byNumber.get(number);
    if (slice == null) {
      slice = new Slice();
      own.byNumber.put(number, slice);
      own.slices.add(slice);
    }
    int words = value.size - value.at;
    slice.newestBatch = batch;
    slice.records.add(batch << 24 | (HEADER_WORDS + words));
    slice.records.add(offset);
    slice.records.add(place);
    slice.records.add(value.array, value.at, words);
  }

  /** The records that an iteration takes from a key group, if any. Do not change them. */
  public @Nullable Words records(int group, long iteration) {
    Group own = groups[group];
    Slice slice = own == null ? null : own.byNumber.get(Math.floorMod(iteration, slices));
    return slice == null ? null : slice.records;
  }

  private Group group(int group) {
    Group own = groups[group];
    if (own == null) {
      own = new Group();
      groups[group] = own;
    }
    return own;
  }

  private List<Slice> slicesOf(int group) {
    Group own = groups[group];
    return own == null ? List.of() : own.slices;
  }

  @Override
  public StoreShape shape() {
    return shape;
  }

  @Override
  public void committed(long batch) {}

  @Override
  public void undoAfter(long batch) {
    for (int group = 0; group < groups.length; group++) {
      for (Slice slice : slicesOf(group)) {
        if (slice.newestBatch > batch) {
          Words records = slice.records;
          int end = 0;
          while (end < records.size && batchOf(records.array[end]) <= batch) {
            end += words(records.array[end]);
          }
          records.size = end;
          slice.newestBatch = batch;
        }
      }
    }
  }

  @Override
  public Saver save(int group, long since, long batch, boolean tombstones) {
    return new Saver() {
      private final ChunkSegment segment = new ChunkSegment(ORIGIN_WORDS, type.words());
      private int slice;
      private int at;

      @Override
      public boolean next(ByteWriter out) {
        List<Slice> all = slicesOf(group);
        for (int steps = 0; steps < 4096 && slice < all.size() && !segment.isFull(); steps++) {
          step(all.get(slice));
        }
        if (segment.isFull() || slice >= all.size()) {
          segment.flush(new ColumnPacker(), out);
        }
        return slice < all.size();
      }

      private void step(Slice from) {
        long[] words = from.records.array;
        if (from.newestBatch <= since || at == from.records.size || batchOf(words[at]) > batch) {
          slice++;
          at = 0;
          return;
        }
        int end = at + words(words[at]);
        if (batchOf(words[at]) > since) {
          int value = at + HEADER_WORDS;
          segment.add(
              batchOf(words[at]), new Words(words, at + 1, value), new Words(words, value, end));
        }
        at = end;
      }
    };
  }

  @Override
  public void restore(int group, StoreShape stored, long batch, ByteReader chunk) {
    Group own = group(group);
    if (batch != own.restoring) {
      own.restored = own.restoring;
      own.restoring = batch;
    }
    ChunkSegment.readAll(
        chunk,
        ORIGIN_WORDS,
        stored,
        type,
        (added, origin, value) -> {
          if (value == null) {
            throw chunk.damaged("a cached record has no value");
          }
          if (added > own.restored) {
            add(group, added, origin.next(), origin.next(), value);
          }
        });
  }

  @Override
  public void drop(int group) {
    groups[group] = null;
  }

  @Override
  public long bytes(int group) {
    return slicesOf(group).stream().mapToLong(slice -> 8L * slice.records.array.length).sum();
  }
}
