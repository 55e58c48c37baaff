package takt.connectors.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceContext;
import takt.connectors.format.DecimalMarks;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Delimiters;

/** Makes sure, at submit, that the job can read something of a file. */
final class FileCheck implements RecordSink {
  /** A file that starts with so many bad records counts as having no good one. */
  private static final int MAX_RECORDS_TRIED = 100_000;

  private static final int ROWS_COMPARED = 100;

  /** The first line of a JSON array, or of an object that takes several lines. */
  private static final Pattern OPENS_DOCUMENT =
      Pattern.compile("(?s)\\s*(\\{|\\[|\\[\\s*\\{.*[^]\\s])\\s*");

  private final Decoder<?> decoder;
  private long failures;
  private @Nullable String firstFailure;
  private boolean anyGood;

  private FileCheck(Decoder<?> decoder) {
    this.decoder = decoder;
  }

  /**
   * Gives the file with the layout by which it can be read.
   *
   * @param anyDelimiter whether the header decides what separates CSV columns
   * @param unpack whether a compressed file is checked to its end
   * @param marks of the files before this one, to which its own are added
   * @throws IllegalArgumentException with the cause, if there is none
   */
  static PinnedFile check(
      Path folder,
      PinnedFile file,
      @Nullable CsvRules rules,
      boolean anyDelimiter,
      boolean unpack,
      DecimalMarks marks,
      SourceContext job)
      throws IOException {
    FileGuard guard = FileGuard.trusting(folder.resolve(file.name()), file);
    InputFile input = new InputFile(folder, file, rules, job, guard);
    if (unpack) {
      input.requireSound();
    }
    String firstLine = new String(input.firstRecord(), ISO_8859_1);
    boolean open = anyDelimiter && file.layout().isCsv();
    IllegalArgumentException refusal = null;
    for (FileLayout layout : open ? likeliestFirst(firstLine) : List.of(file.layout())) {
      InputFile candidate = new InputFile(folder, file.as(layout), rules, job, guard);
      try {
        Decoder<?> decoder = candidate.decoder(job.recordType());
        if (rules != null && layout.isCsv()) {
          InputFile byHabit = new InputFile(folder, file.as(layout), null, job, guard);
          requireOneReading(candidate, decoder, byHabit.decoder(job.recordType()), rules);
        }
        new FileCheck(decoder).tryRecords(candidate, firstLine);
        if (rules != null) {
          marks.add(candidate.decimalMarks());
        }
        if (marks.doubt() != null) {
          throw new IllegalArgumentException(
              input.path() + " or a file before it " + marks.doubt());
        }
        return file.as(layout);
      } catch (DecodeException e) {
        String cause = "has a bad header: " + e.getMessage() + ". The first line must name the";
        refusal =
            refusal != null ? refusal : refusal(input, firstLine, cause + " columns, in UTF-8");
      }
    }
    throw Objects.requireNonNull(refusal);
  }

  /** Refuses a file whose first rows would be read if they all ended with a spare delimiter. */
  private static void requireOneReading(
      InputFile input, Decoder<?> declared, Decoder<?> byHabit, CsvRules rules) throws IOException {
    int[] tried = {0};
    input.readWhile(
        () -> tried[0]++ < ROWS_COMPARED,
        (offset, bytes, start, length) -> {
          String cause = failureOf(declared, bytes, start, length);
          if (cause != null && failureOf(byHabit, bytes, start, length) == null) {
            throw new IllegalArgumentException(
                ("%s can be read in two ways: its first rows have more cells than its header, as row %d has %s."
                        + " If a value has a stray delimiter, as in 1,250, put it in quotes or take that out."
                        + " If the rows only end with empty cells, add spare_cells=%d to the address, or as many as they have")
                    .formatted(input.path(), offset + 1, cause, rules.spareCells() + 1));
          }
        });
  }

  /** Null if the text was read. The running job judges what its own code throws. */
  private static @Nullable String failureOf(
      Decoder<?> decoder, byte[] bytes, int start, int length) {
    try {
      decoder.decode(bytes, start, length);
      return null;
    } catch (DecodeException e) {
      return e.getMessage();
    } catch (IOException | RuntimeException | Error fromTheRecordsConstructor) {
      return null;
    }
  }

  private static List<FileLayout> likeliestFirst(String header) {
    return Delimiters.likeliestFirst(header).stream().map(FileLayout::separatedBy).toList();
  }

  private void tryRecords(InputFile input, String firstLine) throws IOException {
    if (!input.layout().isCsv() && OPENS_DOCUMENT.matcher(firstLine).matches()) {
      throw refusal(input, firstLine, "is one JSON document on several lines" + advice(input));
    }
    boolean more = input.readWhile(() -> !anyGood && failures < MAX_RECORDS_TRIED, this);
    if (!anyGood && failures > 0) {
      String cause =
          String.format(
              Locale.ROOT,
              "has no record that the job can read%s. The first is rejected with: %s%s",
              more ? String.format(Locale.ROOT, " among its first %,d", failures) : "",
              firstFailure,
              firstLine.stripLeading().matches("(?s)\\{.*}\\s*") ? "" : advice(input));
      throw refusal(input, firstLine, cause);
    }
  }

  private static String advice(InputFile input) {
    return input.layout().isCsv() ? "" : ". JSON must have one object a line, as jq -c writes it";
  }

  @Override
  public void accept(long offset, byte[] bytes, int start, int length) {
    String failure = failureOf(decoder, bytes, start, length);
    anyGood |= failure == null;
    failures += failure == null ? 0 : 1;
    firstFailure = firstFailure != null ? firstFailure : failure;
  }

  /** UTF-8 text has no zero bytes, and what was made of another encoding would only confuse. */
  private static IllegalArgumentException refusal(InputFile input, String firstLine, String cause) {
    String encoding =
        "is not UTF-8 text; it may be UTF-16, compressed or a workbook. Save it in the UTF-8 encoding";
    return new IllegalArgumentException(
        input.path() + " " + (firstLine.indexOf(0) >= 0 ? encoding : cause));
  }
}
