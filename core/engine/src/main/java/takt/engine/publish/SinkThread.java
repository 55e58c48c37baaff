package takt.engine.publish;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import takt.api.connector.Logs.Spread;
import takt.base.Strand;
import takt.engine.meta.Scope;
import takt.runtime.rows.Places;

/** A thread that splits, encodes or sends for a sink, with its own rows. */
final class SinkThread {
  final Strand strand;

  /** Only for the sink thread, and for one task at a time. */
  final LogRows rows;

  private final OpenLogs openLogs;
  private final boolean[] showsOrigin;

  SinkThread(Strand strand, OpenLogs openLogs, PublisherContext context) {
    this.strand = strand;
    this.openLogs = openLogs;
    rows = new LogRows(context.route().outputs(), context.cursors(), openLogs.logs);
    showsOrigin = new boolean[rows.outputs()];
    for (int output = 0; output < showsOrigin.length; output++) {
      showsOrigin[output] = rows.shape(output).hasOrigin();
    }
  }

  /** Runs a task here. What a sink's code throws must not stop the worker. */
  <T> void run(Scope scope, Callable<T> task, Consumer<T> done, Consumer<Throwable> failed) {
    OpenLogs.run(strand, scope, task, done, failed);
  }

  /** This and the next two are only for the sink thread. */
  SectionDealer.Split split(long batch, Spread spread, List<byte[]> blocks, long from) {
    return dealer(batch, spread).split(blocks, from);
  }

  SectionDealer dealer(long batch, Spread spread) {
    return new SectionDealer(this, batch, spread, openLogs.logCount, openLogs.mostSplitBytes());
  }

  /** The log of a row of an output's table. */
  int logOf(long batch, int output, int index, Spread spread) {
    rows.table(output).show(index);
    RowCursor row = rows.cursor(output);
    Places places = row.row.places();
    long hash =
        places != null
            ? RowOrder.hash(showsOrigin[output], places, row.row)
            : RowOrder.byContent(0, rows.shape(output), row).hash();
    return openLogs.logs.logOf(batch, output, row, spread, hash);
  }
}
