package takt.runtime.broadcast;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.BroadcastTable;
import takt.runtime.DamagedDataException;
import takt.runtime.codec.Skipper;
import takt.runtime.codec.Words;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * A lane's copy of a table, for one stage. Each stage has its own, since a lane's stages may stand
 * at different batches. It runs before the operators that read it.
 */
public final class TableCopy implements Operator.Task, BroadcastTable.Rows<Object, Object> {
  private static final TableChange[] CHANGES = TableChange.values();

  /** After a recovery the rows are in memory as they are sent, as they arrive, and in the copy. */
  private static final int TIMES_HELD = 3;

  private final Stage stage;
  private final TableShape table;
  private final Edge edge;

  private EncodedRows rows;
  private final Words sought = new Words();
  private @Nullable List<Object> sorted;
  private @Nullable LaneAddresses served;
  private long wholeGroups;

  public TableCopy(Stage stage, TableShape table, Edge edge) {
    this.stage = stage;
    this.table = table;
    this.edge = edge;
    rows = new EncodedRows(table.row());
  }

  @Override
  public void run(Arrivals arrivals) {
    long beforeBytes = tableBytes();
    if (!stage.addresses().equals(served)) {
      beginAnew();
    }
    while (arrivals.next()) {
      sorted = null;
      for (int i = 0; i < arrivals.count(); i++) {
        take(arrivals.words(), arrivals.start(i));
      }
    }
    stage.state().reserve(TIMES_HELD * (tableBytes() - beforeBytes));
  }

  private void beginAnew() {
    served = stage.addresses();
    rows = new EncodedRows(table.row());
    sorted = null;
    wholeGroups = 0;
  }

  @Override
  public void copyTable(Words into) {
    into.add(wholeGroups);
    rows.writeTo(into);
  }

  @Override
  public void resumeTable(Words from) {
    long beforeBytes = tableBytes();
    beginAnew();
    wholeGroups = from.next();
    rows.addAll(from, new Skipper(table.key().type));
    stage.state().reserve(TIMES_HELD * (tableBytes() - beforeBytes));
  }

  @Override
  public long tableBytes() {
    return rows.sizeBytes();
  }

  private void take(long[] words, int start) {
    long header = words[start + 1];
    int changeAt = edge.keyAt(start, header) + 1;
    int keyAt = changeAt + 2;
    int end = start + Envelope.words(header);
    if (keyAt > end
        || Long.compareUnsigned(words[changeAt], CHANGES.length) >= 0
        || Long.compareUnsigned(words[changeAt + 1], end - keyAt) > 0) {
      throw new DamagedDataException("Damaged change of table '" + table.store().name() + "'");
    }
    int rowAt = keyAt + (int) words[changeAt + 1];
    TableChange change = CHANGES[(int) words[changeAt]];
    if (change == TableChange.WHOLE_GROUPS) {
      wholeGroups += words[keyAt];
      return;
    }
    Words key = new Words(words, keyAt, rowAt);
    rows.remove(key);
    if (change == TableChange.ROW) {
      rows.add(key, end);
    }
  }

  /** Throws unless every key group has sent its rows. Batches without records need none. */
  void requireWhole() {
    if (wholeGroups != stage.state().keyGroups()) {
      throw new DamagedDataException(
          "A copy of table '%s' has the rows of %d key groups, not %d"
              .formatted(table.store().name(), wholeGroups, stage.state().keyGroups()));
    }
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    if (key == null) {
      return null;
    }
    sought.clear();
    table.key().write(key, sought);
    return rows.get(sought);
  }

  @Override
  public List<Object> all() {
    if (sorted == null) {
      sorted = rows.sorted(new Skipper(table.key().type)).toList();
    }
    return sorted;
  }
}
