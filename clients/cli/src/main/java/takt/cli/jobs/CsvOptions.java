package takt.cli.jobs;

import java.io.OutputStream;
import picocli.CommandLine.Option;
import takt.client.CsvRows;
import takt.runtime.OutputSchema;

/** How a command prints rows. */
final class CsvOptions {
  // Gains CSV of an output that would otherwise stop at such a null; there is no figure. Off
  // because
  // most readers skip a blank line, and so lose the row. Turn it on for one that does not. See
  // journal/bugs/N129-null-in-one-column.md.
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
