package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import takt.runtime.RowBlock.Row;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/**
 * Puts some outputs' rows of one batch in the order of their {@link Places}. What does not fit its
 * memory it shelves in sorted runs, and merges those. For one thread and one batch.
 */
public final class RowSorter {
  /** Takes blocks of rows. */
  public interface Taker {
    void take(byte[] rows) throws IOException;
  }

  /** Keeps bytes outside the memory. */
  public interface Shelf {
    Shelved put(byte[] bytes) throws IOException;
  }

  public interface Shelved {
    byte[] read() throws IOException;
  }

  /** A merge holds one block of each run, so blocks take at most this part of the memory. */
  private static final int BLOCKS_IN_MEMORY = 256;

  private static final Comparator<Row> ORDER = RowSorter::compare;

  private final Set<String> outputs;
  private final long memoryBytes;
  private final Shelf shelf;
  private final Taker taker;
  private final List<Row> held = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private long heldBytes;

  public RowSorter(Set<String> outputs, long memoryBytes, Shelf shelf, Taker taker) {
    this.outputs = outputs;
    this.memoryBytes = memoryBytes;
    this.shelf = shelf;
    this.taker = taker;
  }

  /** Rows from before semantics V4 have no places, and are passed on as they come. */
  public void add(byte[] rows) throws IOException {
    if (rows.length > 0 && rows[0] == RowFormat.VERSION_WITHOUT_PLACES) {
      taker.take(rows);
      return;
    }
    for (RowBlock block : RowBlock.all(rows)) {
      if (outputs.contains(new String(block.output(), UTF_8))) {
        for (int index = 0; index < block.count(); index++) {
          Row row = new Row(block, index);
          held.add(row);
          heldBytes += row.sizeBytes();
        }
      }
      if (heldBytes > memoryBytes) {
        shelveHeld();
      }
    }
  }

  /** Passes on all that was added. */
  public void finish() throws IOException {
    if (runs.isEmpty()) {
      packHeld(taker);
      return;
    }
    shelveHeld();
    PriorityQueue<Run> heads = new PriorityQueue<>(Comparator.comparing(run -> run.row, ORDER));
    for (Run run : runs) {
      if (run.advance()) {
        heads.add(run);
      }
    }
    Packing packing = new Packing(taker);
    for (Run lowest = heads.poll(); lowest != null; lowest = heads.poll()) {
      packing.add(lowest.row);
      if (lowest.advance()) {
        heads.add(lowest);
      }
    }
    packing.flush();
  }

  private void shelveHeld() throws IOException {
    Run run = new Run();
    packHeld(block -> run.blocks.add(shelf.put(block)));
    runs.add(run);
  }

  private void packHeld(Taker to) throws IOException {
    held.sort(ORDER);
    Packing packing = new Packing(to);
    for (Row row : held) {
      packing.add(row);
    }
    packing.flush();
    held.clear();
    heldBytes = 0;
  }

  private static int compare(Row one, Row other) {
    int order = Arrays.compare(one.block().output(), other.block().output());
    Places places = one.block().requirePlaces();
    return order != 0
        ? order
        : places.compare(one.index(), other.block().requirePlaces(), other.index());
  }

  /** Makes blocks of rows, in the order in which they come. */
  private final class Packing {
    private final Taker to;
    private final List<Row> rows = new ArrayList<>();
    private final ColumnPacker packer = new ColumnPacker();
    private final ByteWriter out = new ByteWriter();
    private long sizeBytes;

    Packing(Taker to) {
      this.to = to;
    }

    void add(Row row) throws IOException {
      if (!rows.isEmpty() && !rows.get(0).block().isLike(row.block())) {
        flush();
      }
      rows.add(row);
      sizeBytes += row.sizeBytes();
      if (rows.size() == RowFormat.MAX_ROWS || sizeBytes > memoryBytes / BLOCKS_IN_MEMORY) {
        flush();
      }
    }

    void flush() throws IOException {
      if (!rows.isEmpty()) {
        RowBlock.write(rows, packer, out);
        to.take(out.toArray());
        out.clear();
        rows.clear();
        sizeBytes = 0;
      }
    }
  }

  /** Sorted rows on the shelf. */
  private static final class Run {
    final Deque<Shelved> blocks = new ArrayDeque<>();

    /** Before the first {@link #advance}, that of an empty block. */
    Row row = new Row(new RowBlock(new byte[0], 0, null, List.of()), 0);

    /** False after the last row. */
    boolean advance() throws IOException {
      if (row.index() + 1 < row.block().count()) {
        row = new Row(row.block(), row.index() + 1);
      } else if (blocks.isEmpty()) {
        return false;
      } else {
        row = new Row(RowBlock.all(blocks.remove().read()).iterator().next(), 0);
      }
      return true;
    }
  }
}
