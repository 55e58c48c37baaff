package takt.runtime;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/** Takes the rows of a few input records out of blocks of any outputs. For one thread. */
public final class RowPicker {
  /** So many records in a row, of one partition. */
  public record Run(int partition, long offset, int records) {}

  /**
   * Blocks with some rows.
   *
   * @param weightBytes about what those take once they are unpacked. If that is over the limit that
   *     was given, the rows are left out.
   * @param hasPlaces false if some rows do not say whose they are
   */
  public record Picked(byte[] rows, long weightBytes, boolean hasPlaces) {}

  private final ByteReader in = new ByteReader("output rows");
  private final ColumnPacker packer = new ColumnPacker();
  private final Places places = new Places();
  private final List<RowColumn> columns = new ArrayList<>();

  /**
   * @param wanted sorted by partition and offset
   */
  public Picked pick(ByteBuf blocks, List<Run> wanted, long limitBytes) {
    Run[] runs = wanted.toArray(Run[]::new);
    ByteWriter out = new ByteWriter();
    long weightBytes = 0;
    for (int at = blocks.readerIndex(); at < blocks.writerIndex(); ) {
      if (blocks.getByte(at) == RowFormat.VERSION_WITHOUT_PLACES) {
        return new Picked(new byte[0], 0, false);
      }
      at = RowReader.loadBlock(blocks, at, blocks.writerIndex(), in);
      RowBlock block = RowBlock.read(in, places, packer, columns);
      List<RowBlock.Row> rows = new ArrayList<>();
      for (int row = 0; row < block.count(); row++) {
        if (has(runs, places.partition(row), places.offset(row))) {
          RowBlock.Row its = new RowBlock.Row(block, row);
          rows.add(its);
          weightBytes += its.sizeBytes();
        }
      }
      if (weightBytes > limitBytes) {
        return new Picked(new byte[0], weightBytes, true);
      }
      if (!rows.isEmpty()) {
        RowBlock.write(rows, packer, out);
      }
    }
    return new Picked(out.toArray(), weightBytes, true);
  }

  private static boolean has(Run[] runs, long partition, long offset) {
    int low = 0;
    int high = runs.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      Run run = runs[middle];
      if (partition < run.partition || (partition == run.partition && offset < run.offset)) {
        high = middle;
      } else if (partition > run.partition || offset >= run.offset + run.records) {
        low = middle + 1;
      } else {
        return true;
      }
    }
    return false;
  }
}
