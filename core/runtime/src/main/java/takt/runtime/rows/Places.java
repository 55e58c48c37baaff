package takt.runtime.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Envelope;

/**
 * Where each row of one block stands among the rows of its batch: its origin, as an {@link
 * Envelope} would have it. These are the block's hidden columns, which docs/formats/rows.md
 * defines. It is reused for the next block.
 */
public final class Places {
  /** Flags of a block. Each announces a section. */
  static final int PARTITIONS = 1;

  static final int OFFSETS = 2;
  static final int PATHS = 4;

  private final Words paths = new Words();
  private long[] partitions = {};
  private long[] offsets = {};

  /** Where each row's path starts, and then where the last one ends. */
  private int[] starts = {0};

  private long[] column = {};
  private long part;
  private int count;
  private int flags;

  /** The most words that a path has. */
  private int longest;

  /** Starts on a block without rows. */
  public void clear(long nextPart) {
    part = nextPart;
    flags = 0;
    count = 0;
    longest = 0;
    paths.clearAndTrim();
  }

  /**
   * Takes the places of a block of records that are laid out for a {@link RowEncoder}.
   *
   * @param heads where each record goes on after its header
   */
  void tightGather(long[] words, int[] heads, int rows) {
    reserve(rows);
    int size = 0;
    int most = 0;
    for (int row = 0; row < rows; row++) {
      int start = heads[row] - RowEncoder.HEADER_WORDS;
      long header = words[start + 1];
      int length = RowEncoder.pathWords(header);
      partitions[row] = RowEncoder.partition(header);
      offsets[row] = words[start];
      column[row] = (long) start + (int) header - length;
      size += length;
      starts[row + 1] = size;
      most = Math.max(most, length);
    }
    count = rows;
    longest = most;
    paths.extend(size);
    long[] into = paths.array;
    // Paths are short, so a loop over one would cost more to set out on than to run.
    for (int index = 0; index < most; index++) {
      for (int row = 0; row < rows; row++) {
        if (index < pathWords(row)) {
          into[starts[row] + index] = words[(int) column[row] + index];
        }
      }
    }
  }

  /** Sums the digests of the rows that have a path, each with its place folded in. */
  long tightDigest(long[] ofRows) {
    long[] digests = column;
    long[] words = paths.array;
    for (int row = 0; row < count; row++) {
      digests[row] = RowFormat.fold(RowFormat.fold(ofRows[row], partitions[row]), offsets[row]);
    }
    long sum = 0;
    for (int index = 0; index < longest; index++) {
      for (int row = 0; row < count; row++) {
        if (index < pathWords(row)) {
          digests[row] = RowFormat.fold(digests[row], words[starts[row] + index]);
          sum += index + 1 == pathWords(row) ? digests[row] : 0;
        }
      }
    }
    return sum;
  }

  public void add(Places from, int row) {
    reserve(count + 1);
    partitions[count] = from.partitions[row];
    offsets[count] = from.offsets[row];
    for (int at = from.starts[row]; at < from.starts[row + 1]; at++) {
      paths.add(from.paths.array[at]);
    }
    longest = Math.max(longest, from.pathWords(row));
    starts[++count] = paths.size;
  }

  /**
   * Adds all rows of a block that was read, and returns the words of their paths.
   *
   * @param from null if the block has no places; its rows then get empty paths
   */
  public int addAll(@Nullable Places from, int rows) {
    reserve(count + rows);
    int before = paths.size;
    if (from == null) {
      Arrays.fill(starts, count + 1, count + rows + 1, before);
    } else {
      flags |= from.flags;
      System.arraycopy(from.partitions, 0, partitions, count, rows);
      System.arraycopy(from.offsets, 0, offsets, count, rows);
      for (int row = 1; row <= rows; row++) {
        starts[count + row] = before + from.starts[row];
      }
      paths.extend(from.paths.size);
      System.arraycopy(from.paths.array, 0, paths.array, before, from.paths.size);
    }
    count += rows;
    return paths.size - before;
  }

  public void setPart(long part) {
    this.part = part;
  }

  /**
   * Rises with the batches that readers see as one: an iterative job's load, and its iteration 0.
   */
  public long part() {
    return part;
  }

  public long partition(int row) {
    return partitions[row];
  }

  public long offset(int row) {
    return offsets[row];
  }

  /** Whether the row comes from a timer, a window or an aggregate. */
  public boolean isOfFiring(int row) {
    return partitions[row] > Envelope.MAX_PARTITION;
  }

  public int pathWords(int row) {
    return starts[row + 1] - starts[row];
  }

  public long pathWord(int row, int index) {
    return paths.array[starts[row] + index];
  }

  /** Orders two rows of one batch as a keyed step would see them. */
  public int compare(int row, Places other, int its) {
    int order = Long.compare(part, other.part);
    order = order != 0 ? order : Long.compare(partitions[row], other.partitions[its]);
    order = order != 0 ? order : Long.compare(offsets[row], other.offsets[its]);
    return order != 0
        ? order
        : Arrays.compare(
            paths.array,
            starts[row],
            starts[row + 1],
            other.paths.array,
            other.starts[its],
            other.starts[its + 1]);
  }

  /** Writes all of the places, for a caller that does not know what the block's columns say. */
  public void write(ColumnPacker packer, ByteWriter out) {
    write(PARTITIONS | OFFSETS, packer, out);
  }

  /** Writes the places of rows whose columns say as much as in the blocks that they came from. */
  public void writeLike(Places read, ColumnPacker packer, ByteWriter out) {
    write(read.flags & (PARTITIONS | OFFSETS), packer, out);
  }

  /**
   * @param hidden which of the partitions and offsets the block's own columns do not give
   */
  void write(int hidden, ColumnPacker packer, ByteWriter out) {
    int written = hidden | (paths.size > 0 ? PATHS : 0);
    out.putUnsigned(part);
    out.putByte(written);
    for (int left = written; left != 0; left &= left - 1) {
      out.putLow(0, Integer.BYTES);
      int start = out.size();
      switch (Integer.lowestOneBit(left)) {
        case PARTITIONS -> packer.pack(partitions, 0, 1, count, out);
        case OFFSETS -> packer.pack(offsets, 0, 1, count, out);
        default -> writePaths(packer, out);
      }
      out.setInt(start - Integer.BYTES, out.size() - start);
    }
  }

  /** Passes over the hidden columns, also over those that this release does not know. */
  public static void skip(ByteReader block) {
    long unused = block.getUnsigned();
    for (int left = block.getByte(); left != 0; left &= left - 1) {
      block.skip(sectionBytes(block));
    }
  }

  /** Reads the hidden columns. If it then {@link #lacksOrigins}, they are among the others. */
  public void read(ByteReader block, ColumnPacker packer, int rows) {
    clear(block.getUnsigned());
    flags = block.getByte();
    if ((flags & ~(PARTITIONS | OFFSETS | PATHS)) != 0) {
      throw block.damaged("a block has hidden columns that are unknown to this release");
    }
    reserve(rows);
    count = rows;
    Arrays.fill(starts, 0, rows + 1, 0);
    for (int left = flags; left != 0; left &= left - 1) {
      int length = sectionBytes(block);
      int after = block.remaining() - length;
      switch (Integer.lowestOneBit(left)) {
        case PARTITIONS -> packer.unpack(block, partitions, 0, 1, rows);
        case OFFSETS -> packer.unpack(block, offsets, 0, 1, rows);
        default -> readPaths(block, packer);
      }
      if (block.remaining() != after) {
        throw block.damaged("a hidden column does not have its length");
      }
    }
  }

  /** Whether the blocks that were added had no hidden column, so that none is written either. */
  public boolean areAllShown() {
    return flags == 0;
  }

  public boolean lacksOrigins() {
    return (~flags & (PARTITIONS | OFFSETS)) != 0;
  }

  /** Takes what was not hidden from the block's columns of these names. */
  public void takeOrigins(long[] partition, long[] offset) {
    if ((flags & PARTITIONS) == 0) {
      System.arraycopy(partition, 0, partitions, 0, count);
    }
    if ((flags & OFFSETS) == 0) {
      System.arraycopy(offset, 0, offsets, 0, count);
    }
  }

  /** The paths' first words make one column, their second words the next, and so on. */
  private void writePaths(ColumnPacker packer, ByteWriter out) {
    if (paths.size == longest * count) {
      ColumnPacker.packCopies(longest, count, out);
      for (int index = 0; index < longest; index++) {
        packer.pack(paths.array, index, longest, count, out);
      }
      return;
    }
    for (int row = 0; row < count; row++) {
      column[row] = pathWords(row);
    }
    packer.pack(column, 0, 1, count, out);
    for (int index = 0; index < longest; index++) {
      int size = 0;
      for (int row = 0; row < count; row++) {
        if (index < pathWords(row)) {
          column[size++] = pathWord(row, index);
        }
      }
      packer.pack(column, 0, 1, size, out);
    }
  }

  private void readPaths(ByteReader block, ColumnPacker packer) {
    packer.unpack(block, column, 0, 1, count);
    for (int row = 0; row < count; row++) {
      if (column[row] < 0 || column[row] > Envelope.MAX_PATH_WORDS) {
        throw block.damaged("a path has " + column[row] + " words");
      }
      starts[row + 1] = starts[row] + (int) column[row];
      longest = Math.max(longest, (int) column[row]);
    }
    paths.extend(starts[count]);
    for (int index = 0; index < longest; index++) {
      int size = 0;
      for (int row = 0; row < count; row++) {
        size += index < pathWords(row) ? 1 : 0;
      }
      packer.unpack(block, column, 0, 1, size);
      for (int row = 0, next = 0; row < count; row++) {
        if (index < pathWords(row)) {
          paths.array[starts[row] + index] = column[next++];
        }
      }
    }
  }

  private static int sectionBytes(ByteReader block) {
    long length = block.getLow(Integer.BYTES);
    if (length > block.remaining()) {
      throw block.damaged("a hidden column is longer than its block");
    }
    return (int) length;
  }

  private void reserve(int rows) {
    if (partitions.length < rows) {
      int capacity = Math.max(rows, 2 * partitions.length);
      partitions = Arrays.copyOf(partitions, capacity);
      offsets = Arrays.copyOf(offsets, capacity);
      starts = Arrays.copyOf(starts, capacity + 1);
      column = new long[capacity];
    }
  }
}
