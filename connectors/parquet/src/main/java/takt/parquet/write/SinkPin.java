package takt.parquet.write;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import takt.connectors.Pins;

/**
 * A sink as it was at submit, or at the last upgrade that added columns.
 *
 * @param job the id that the sink had then
 * @param tables a record for each output, under its name
 */
record SinkPin(
    String place,
    long job,
    long rollMs,
    long rollBytes,
    String compression,
    Precision precision,
    List<ColumnType> tables) {
  private static final int VERSION = 1;

  /**
   * Java's decimals and times have no fixed precision, and Parquet's have.
   *
   * @param decimalScale how many of a decimal's 38 digits follow the point
   * @param timeUnit {@code millis}, {@code micros} or {@code nanos}
   */
  record Precision(int decimalScale, String timeUnit) {}

  static SinkPin read(String pinned) throws IOException {
    return Pins.read(pinned, VERSION, SinkPin.class);
  }

  String write() throws IOException {
    return Pins.write(VERSION, this);
  }

  Optional<ColumnType> tableOf(String output) {
    return tables.stream().filter(table -> table.name().equals(output)).findAny();
  }

  SinkPin with(List<ColumnType> next) {
    return new SinkPin(place, job, rollMs, rollBytes, compression, precision, next);
  }
}
