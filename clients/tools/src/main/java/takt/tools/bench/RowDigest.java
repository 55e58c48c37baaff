package takt.tools.bench;

import java.util.List;
import java.util.function.Function;
import takt.client.EarlyWork;
import takt.client.JobReader;
import takt.reference.Digest;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.server.rehearsal.RowUse;

/** Works out a batch's digest from the rows that a reader gets, with none of the engine's code. */
final class RowDigest implements RowUse {
  private static final int REJECT_COLUMNS = 3;

  private record Output(OutputSchema schema, RowReader cursor, long nameHash, int columns) {
    Output(OutputSchema schema) {
      this(
          schema,
          new RowReader(schema),
          Digest.ofText(schema.name()),
          schema.name().equals("rejects") ? REJECT_COLUMNS : schema.columns().size());
    }
  }

  private final JobReader reader;
  private final Function<byte[], Long> inTurn;
  private final EarlyWork<Long> early;

  RowDigest(JobReader reader) {
    this.reader = reader;
    List<OutputSchema> schemas = reader.job().traits().outputs();
    inTurn = digester(schemas);
    early = new EarlyWork<>(reader, () -> digester(schemas), sum -> Long.BYTES);
  }

  /** Reads all rows of the reader's current batch. */
  long ofCurrentBatch() {
    long sum = 0;
    for (byte[] piece = reader.nextRows(); piece != null; piece = reader.nextRows()) {
      Long made = early.take();
      sum += made != null ? made : inTurn.apply(piece);
    }
    return sum;
  }

  @Override
  public void takeBatch() {
    var unused = ofCurrentBatch();
  }

  @Override
  public void close() {
    early.close();
  }

  /** For one thread. */
  private static Function<byte[], Long> digester(List<OutputSchema> schemas) {
    List<Output> outputs = schemas.stream().map(Output::new).toList();
    return piece -> of(piece, outputs);
  }

  private static long of(byte[] piece, List<Output> outputs) {
    long sum = 0;
    for (Output output : outputs) {
      for (RowReader row = output.cursor().open(piece); row.next(); ) {
        long hash = output.nameHash();
        for (int column = 0; column < output.columns(); column++) {
          hash = Digest.withColumn(hash, value(output.schema(), row, column));
        }
        sum += hash;
      }
    }
    return sum;
  }

  private static long value(OutputSchema schema, RowReader row, int column) {
    if (row.isNull(column)) {
      return Long.MIN_VALUE;
    }
    return switch (schema.columns().get(column).type()) {
      case INTEGER -> row.getLong(column);
      case DOUBLE -> Double.doubleToLongBits(row.getDouble(column));
      case BOOLEAN -> row.getBoolean(column) ? 1 : 0;
      case TEXT, JSON -> Digest.ofText(row.getText(column));
    };
  }
}
