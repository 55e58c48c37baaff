package takt.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import takt.api.connector.Rows;
import takt.api.connector.Semantics;
import takt.api.connector.SinkContext;
import takt.runtime.RowReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Words;
import takt.runtime.rows.Output;
import takt.runtime.rows.RowEncoder;

/** Records that have gone through the engine's stored form of rows, as a sink gets them. */
final class Stored implements Rows {
  private final RowReader row;

  Stored(List<?> records) {
    Output output = outputsOf(records.get(0).getClass()).get(0);
    RowEncoder encoder = new RowEncoder(output, Semantics.LATEST);
    Words words = new Words();
    records.forEach(record -> encoder.add(0, 0, new Words(), record, words));
    ByteWriter bytes = new ByteWriter();
    encoder.write(0, 0, words, bytes);
    row = RowReader.withPlaces(output.schema());
    row.open(bytes.toArray());
  }

  static List<Output> outputsOf(Class<?> type) {
    return List.of(
        new Output("out", new Codecs().of(type), false),
        new Output(Output.REJECTS, new Codecs().of(Output.Reject.class), true));
  }

  static SinkContext contextOf(Class<?> type, long job, long writer) {
    return new SinkContext(
        "job", job, outputsOf(type).stream().map(one -> one.schema().forSink()).toList(), writer);
  }

  @Override
  public boolean next() {
    return row.next();
  }

  @Override
  public int columns() {
    return row.writtenColumns();
  }

  @Override
  public boolean isNull(int column) {
    return row.isNull(column);
  }

  @Override
  public long getLong(int column) {
    return row.getLong(column);
  }

  @Override
  public double getDouble(int column) {
    return row.getDouble(column);
  }

  @Override
  public boolean getBoolean(int column) {
    return row.getBoolean(column);
  }

  @Override
  public String getText(int column) {
    return row.getText(column);
  }

  @Override
  public byte[] json() {
    return "the row".getBytes(UTF_8);
  }

  @Override
  public byte[] csv() {
    throw new UnsupportedOperationException();
  }
}
