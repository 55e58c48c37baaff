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
import takt.connectors.format.DecodeException;
import takt.connectors.format.Delimiters;

/** Makes sure, at submit, that the job can read something of a file. */
final class FileCheck implements RecordSink {
  /** A file that starts with so many bad records counts as having no good one. */
  private static final int MAX_RECORDS_TRIED = 100_000;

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
   * @throws IllegalArgumentException with the cause, if there is none
   */
  static PinnedFile check(
      Path folder, PinnedFile file, boolean anyDelimiter, boolean unpack, SourceContext job)
      throws IOException {
    FileGuard guard = FileGuard.trusting(folder.resolve(file.name()), file);
    InputFile input = new InputFile(folder, file, job, guard);
    if (unpack) {
      input.requireSound();
    }
    String firstLine = new String(input.firstRecord(), ISO_8859_1);
    boolean open = anyDelimiter && file.layout().isCsv();
    IllegalArgumentException refusal = null;
    for (FileLayout layout : open ? likeliestFirst(firstLine) : List.of(file.layout())) {
      InputFile candidate = new InputFile(folder, file.as(layout), job, guard);
      try {
        new FileCheck(candidate.decoder(job.recordType())).tryRecords(candidate, firstLine);
        return file.as(layout);
      } catch (DecodeException e) {
        String cause = "has a bad header: " + e.getMessage() + ". The first line must name the";
        refusal =
            refusal != null ? refusal : refusal(input, firstLine, cause + " columns, in UTF-8");
      }
    }
    throw Objects.requireNonNull(refusal);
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
    try {
      decoder.decode(bytes, start, length);
      anyGood = true;
    } catch (DecodeException e) {
      failures++;
      firstFailure = firstFailure != null ? firstFailure : e.getMessage();
    } catch (IOException | RuntimeException | Error fromTheRecordsConstructor) {
      anyGood = true; // The text was read. The running job judges what its own code throws.
    }
  }

  /** UTF-8 text has no zero bytes, and what was made of another encoding would only confuse. */
  private static IllegalArgumentException refusal(InputFile input, String firstLine, String cause) {
    String encoding =
        "is not UTF-8 text; it may be UTF-16, compressed or a workbook. Save it in the UTF-8 encoding";
    return new IllegalArgumentException(
        input.path() + " " + (firstLine.indexOf(0) >= 0 ? encoding : cause));
  }
}
