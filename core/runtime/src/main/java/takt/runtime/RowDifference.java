package takt.runtime;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;

/** Takes some rows away from others, whatever their outputs, their order and their blocks. */
public final class RowDifference {
  private final ColumnPacker packer = new ColumnPacker();
  private final ByteWriter keys = new ByteWriter();
  private final ByteWriter rest = new ByteWriter();

  /** How many times each row is yet to be taken away. */
  private final Map<ByteBuffer, Integer> owed = new HashMap<>();

  private RowDifference() {}

  /** The rows that are left, or empty if the parts have a row more often than the whole. */
  public static Optional<byte[]> of(byte[] whole, List<byte[]> parts) {
    RowDifference difference = new RowDifference();
    parts.forEach(part -> RowBlock.all(part).forEach(difference::owe));
    RowBlock.all(whole).forEach(difference::keepRest);
    return difference.owed.isEmpty() ? Optional.of(difference.rest.toArray()) : Optional.empty();
  }

  private void owe(RowBlock block) {
    for (int row = 0; row < block.count(); row++) {
      owed.merge(key(block, row), 1, Integer::sum);
    }
  }

  private void keepRest(RowBlock block) {
    List<RowBlock.Row> rows =
        IntStream.range(0, block.count())
            .filter(row -> !take(key(block, row)))
            .mapToObj(row -> new RowBlock.Row(block, row))
            .toList();
    if (!rows.isEmpty()) {
      RowBlock.write(rows, packer, rest);
    }
  }

  private boolean take(ByteBuffer row) {
    Integer times = owed.remove(row);
    if (times != null && times > 1) {
      owed.put(row, times - 1);
    }
    return times != null;
  }

  /** Equal for equal rows of one output in the same place, and for no others. */
  private ByteBuffer key(RowBlock block, int row) {
    keys.clear();
    keys.putBytes(block.output());
    Places places = block.places();
    keys.putSigned(places == null ? -1 : places.pathWords(row));
    if (places != null) {
      keys.putSigned(places.partition(row));
      keys.putSigned(places.offset(row));
      for (int i = 0; i < places.pathWords(row); i++) {
        keys.putSigned(places.pathWord(row, i));
      }
    }
    for (RowColumn column : block.columns()) {
      if (column.isNull(row)) {
        keys.putByte(0);
      } else if (column.isText) {
        keys.putByte(1);
        keys.putBytes(column.dictionary[(int) column.values[row]]);
      } else {
        keys.putByte(2);
        keys.putSigned(column.values[row]);
      }
    }
    return ByteBuffer.wrap(keys.toArray());
  }
}
