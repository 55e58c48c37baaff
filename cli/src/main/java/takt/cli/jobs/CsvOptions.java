package takt.cli.jobs;

import java.io.OutputStream;
import picocli.CommandLine.Option;
import takt.client.CsvRows;
import takt.runtime.OutputSchema;

/** How a command prints rows. */
final class CsvOptions {
  @Option(
      names = "--blank-nulls",
      order = 6,
      description =
          "Prints a null in an output of one text column as a blank line, instead of failing.")
  boolean blankNulls;

  CsvRows rows(OutputSchema schema, OutputStream out) {
    return new CsvRows(
        schema, out, blankNulls ? CsvRows.LoneNull.BLANK_LINE : CsvRows.LoneNull.REFUSED);
  }
}
