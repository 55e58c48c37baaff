package takt.connectors.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.api.migrations.Rule;
import takt.connectors.PathAddress;
import takt.connectors.files.CsvRules.EmptyRows;
import takt.connectors.format.DecimalMarks;
import takt.connectors.format.DecodeException;
import takt.connectors.format.InputField;
import takt.connectors.migrations.Version1Files;

/** Serves {@code files:DIR?OPTIONS}. The list of files is fixed at submit. */
public final class FilesProvider implements SourceProvider {
  private static final List<String> OPTIONS =
      List.of(
          "records",
          "delimiter",
          "include",
          "format",
          "spare_cells",
          "rows_in_cells",
          "empty_rows");
  private static final int USUAL_RECORDS_PER_BATCH = 10_000;
  private static final int MAX_RECORDS_PER_BATCH = 10_000_000;

  /** Unpacking is slow. Damage in a later compressed file fails the job before its first row. */
  private static final long MAX_UNPACKED_BYTES = 32 << 20;

  @Override
  public String scheme() {
    return "files";
  }

  @Override
  public String pin(String address, SourceContext context) throws IOException {
    PathAddress parsed = PathAddress.parse(address, OPTIONS);
    Map<String, String> options = parsed.options();
    int records = records(options.getOrDefault("records", "" + USUAL_RECORDS_PER_BATCH));
    char delimiter = delimiter(options.getOrDefault("delimiter", ","));
    boolean anyDelimiter = !options.containsKey("delimiter");
    FileLayout unnamed = format(options.get("format"));
    CsvRules rules = rules(options, context);
    Path path = parsed.path();
    if (!Files.exists(path)) {
      throw new IllegalArgumentException("there is no folder at " + path);
    }
    boolean single = !Files.isDirectory(path);
    Path folder = single ? Objects.requireNonNull(path.getParent()) : path;
    List<String> names =
        single
            ? List.of(String.valueOf(path.getFileName()))
            : Listing.of(folder, options.get("include"), unnamed != null);
    List<PinnedFile> files = new ArrayList<>();
    long packedBytes = 0;
    DecimalMarks marks = new DecimalMarks();
    for (String name : names) {
      FileLayout usual = FileLayout.usualFor(name);
      FileLayout layout = usual != null ? usual : unnamed;
      if (layout == null) {
        throw Listing.unreadable(folder, name);
      }
      if (layout.isCsv() && !anyDelimiter) {
        layout = FileLayout.separatedBy(delimiter);
      }
      PinnedFile file = asItIsNow(folder, name, layout);
      packedBytes += FileLayout.isGzip(name) ? file.sizeBytes() : 0;
      try {
        files.add(
            FileCheck.check(
                folder,
                file,
                rules,
                anyDelimiter,
                packedBytes <= MAX_UNPACKED_BYTES,
                marks,
                context));
      } catch (InputLostException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }
    return new FilesPin(folder.toString(), records, delimiter, files, rules).write();
  }

  @Override
  public Source open(String pinned, SourceContext context) throws IOException {
    FilesPin pin = FilesPin.read(pinned);
    Path folder = Path.of(pin.folder());
    List<InputFile> files =
        pin.files().stream()
            .map(file -> new InputFile(folder, file, pin.rules(), context))
            .toList();
    if (Version1Files.is(pinned) && Rule.HEADERS_ARE_CHECKED.holdsIn(context.semantics())) {
      requireHeaders(files, context);
    }
    return new FilesSource(files, pin.records(), pin.identity());
  }

  /**
   * For files that a job reads beside a log. Refuses an address that leaves open whether they come
   * before the log's records or among them. Blocks.
   */
  public static void requireStatedPace(String address, String pinned) throws IOException {
    if (PathAddress.parse(address, OPTIONS).options().containsKey("records")) {
      return;
    }
    FilesPin pin = FilesPin.read(pinned);
    for (PinnedFile file : pin.files()) {
      Path path = Path.of(pin.folder()).resolve(file.name());
      if (hasMoreLines(path, USUAL_RECORDS_PER_BATCH + (file.layout().isCsv() ? 1 : 0))) {
        throw new IllegalArgumentException(
            ("%s has more than the %d records that a batch takes by default, so the records of the job's other sources would overtake it."
                    + " Add records=%d to the address to read the files in the first batch, or a smaller number to read them beside the others")
                .formatted(path, USUAL_RECORDS_PER_BATCH, MAX_RECORDS_PER_BATCH));
      }
    }
  }

  private static boolean hasMoreLines(Path file, int limit) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = FileLayout.isGzip(file.toString()) ? new GZIPInputStream(raw) : raw) {
      byte[] chunk = new byte[1 << 16];
      int lines = 0;
      boolean inLine = false;
      for (int size = in.read(chunk); size >= 0 && lines <= limit; size = in.read(chunk)) {
        for (int i = 0; i < size; i++) {
          boolean isBreak = chunk[i] == '\n' || chunk[i] == '\r';
          lines += !isBreak && !inLine ? 1 : 0;
          inLine = !isBreak;
        }
      }
      return lines > limit;
    }
  }

  /** These headers were checked at submit by older rules, which let some ambiguous ones pass. */
  private static void requireHeaders(List<InputFile> files, SourceContext context)
      throws IOException {
    for (InputFile file : files) {
      try {
        file.decoder(context.recordType());
      } catch (DecodeException e) {
        throw new IllegalArgumentException(file.path() + " has a bad header: " + e.getMessage(), e);
      } catch (InputLostException reportedOnceItIsNeeded) {
        // A finished job's files may be gone.
      }
    }
  }

  private static PinnedFile asItIsNow(Path folder, String name, FileLayout layout)
      throws IOException {
    Path file = folder.resolve(name);
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new IllegalArgumentException(
          file
              + " is not a file that the cluster can read"
              + (name.contains("\uFFFD") ? "; give it a name in UTF-8" : ""));
    }
    BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
    long checksum = PinnedFile.checksumOf(file);
    return new PinnedFile(name, now.size(), now.lastModifiedTime().toMillis(), checksum, layout);
  }

  private static @Nullable FileLayout format(@Nullable String text) {
    if (text == null) {
      return null;
    }
    return switch (text) {
      case "csv" -> FileLayout.COMMAS;
      case "json" -> FileLayout.JSON_LINES;
      default ->
          throw new IllegalArgumentException("format is '" + text + "', but must be csv or json");
    };
  }

  /** Null while some node may be of a release that cannot read them. */
  private static @Nullable CsvRules rules(Map<String, String> options, SourceContext job) {
    String spare = options.getOrDefault("spare_cells", "0");
    String rows = options.getOrDefault("rows_in_cells", "false");
    if (!spare.matches("[0-9]{1,3}")) {
      throw new IllegalArgumentException(
          "spare_cells is '" + spare + "', but must be from 0 to 999");
    }
    if (!rows.matches("true|false")) {
      throw new IllegalArgumentException(
          "rows_in_cells is '" + rows + "', but must be true or false");
    }
    EmptyRows emptyRows = emptyRows(options.get("empty_rows"), job);
    return Rule.CSV_RULES_ARE_PINNED.holdsIn(job.semantics())
        ? new CsvRules(Integer.parseInt(spare), Boolean.parseBoolean(rows), emptyRows)
        : null;
  }

  private static EmptyRows emptyRows(@Nullable String text, SourceContext job) {
    if (text == null) {
      boolean areNoRecords =
          InputField.ofTextFormats(job).stream().anyMatch(InputField::needsValue);
      return areNoRecords ? EmptyRows.SKIP : EmptyRows.REFUSE;
    }
    return switch (text) {
      case "skip" -> EmptyRows.SKIP;
      case "read" -> EmptyRows.READ;
      default ->
          throw new IllegalArgumentException(
              "empty_rows is '" + text + "', but must be read or skip");
    };
  }

  private static int records(String text) {
    int records = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (records < 1 || records > MAX_RECORDS_PER_BATCH) {
      throw new IllegalArgumentException(
          "records is '" + text + "', but must be from 1 to " + MAX_RECORDS_PER_BATCH);
    }
    return records;
  }

  private static char delimiter(String text) {
    return switch (text) {
      case ",", ";", "|" -> text.charAt(0);
      case "tab" -> '\t';
      default ->
          throw new IllegalArgumentException(
              "delimiter is '" + text + "', but must be one of , ; | tab");
    };
  }
}
