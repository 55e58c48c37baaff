package takt.connectors.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.connectors.PathAddress;
import takt.connectors.Pins;
import takt.connectors.format.DecodeException;

/** Serves {@code files:DIR?records=N&delimiter=C}. The list of files is fixed at submit. */
public final class FilesProvider implements SourceProvider {
  private static final int VERSION = 1;

  /** The list is stored with the job, in one metastore entry. */
  private static final int MAX_FILES = 4096;

  private static final int MAX_RECORDS_PER_BATCH = 10_000_000;

  /** Bounds how long a submit takes. Files beyond it are known by size and time alone. */
  private static final long MAX_CHECKSUMMED_BYTES = 1L << 30;

  record Pin(String folder, int records, char delimiter, List<PinnedFile> files) {}

  @Override
  public String scheme() {
    return "files";
  }

  @Override
  public String pin(String address, SourceContext context) throws IOException {
    PathAddress parsed = PathAddress.parse(address, List.of("records", "delimiter"));
    int records = records(parsed.options().getOrDefault("records", "10000"));
    char delimiter = delimiter(parsed.options().getOrDefault("delimiter", ","));
    Path path = parsed.path();
    Path folder = Files.isRegularFile(path) ? Objects.requireNonNull(path.getParent()) : path;
    List<PinnedFile> files = new ArrayList<>();
    long budgetBytes = MAX_CHECKSUMMED_BYTES;
    for (String name : names(path)) {
      Path file = folder.resolve(name);
      if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
        throw new IllegalArgumentException(file + " is not a file that the cluster can read");
      }
      BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
      long checksum = PinnedFile.NO_CHECKSUM;
      if (now.size() <= budgetBytes) {
        budgetBytes -= now.size();
        checksum = PinnedFile.checksumOf(file);
      }
      PinnedFile pinned =
          new PinnedFile(name, now.size(), now.lastModifiedTime().toMillis(), checksum);
      checkHeader(new InputFile(folder, pinned, delimiter), file, context);
      files.add(pinned);
    }
    return Pins.write(VERSION, new Pin(folder.toString(), records, delimiter, files));
  }

  @Override
  public Source open(String pinned, SourceContext context) throws IOException {
    Pin pin = Pins.read(pinned, VERSION, Pin.class);
    Path folder = Path.of(pin.folder());
    List<InputFile> files =
        pin.files().stream().map(file -> new InputFile(folder, file, pin.delimiter())).toList();
    return new FilesSource(files, pin.records(), context.optionalFields(), identity(pin));
  }

  /** Leaves out the folder and the files' times, so that a copy elsewhere is the same input. */
  private static Map<String, String> identity(Pin pin) {
    String listing =
        pin.files().stream()
            .map(file -> file.name() + "/" + file.sizeBytes() + "/" + file.checksum())
            .collect(Collectors.joining("/"));
    return Map.of(
        "option 'records'", Integer.toString(pin.records()),
        "delimiter", "'" + pin.delimiter() + "'",
        "content", pin.files().size() + " files with " + Pins.fingerprint(listing));
  }

  private static List<String> names(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new IllegalArgumentException("there is no folder at " + path);
    }
    List<String> names;
    try (Stream<Path> entries = Files.isDirectory(path) ? Files.list(path) : Stream.of(path)) {
      names =
          entries
              .filter(entry -> !Files.isDirectory(entry))
              .map(entry -> String.valueOf(entry.getFileName()))
              .filter(
                  n -> PinnedFile.hasExtension(n, ".csv") || PinnedFile.hasExtension(n, ".jsonl"))
              .limit(MAX_FILES + 1)
              .sorted()
              .toList();
    }
    if (names.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no .csv or .jsonl file at "
              + path
              + "; JSON must have one object a line, in a file whose name ends in .jsonl");
    }
    if (names.size() > MAX_FILES) {
      throw new IllegalArgumentException(
          path + " has more than " + MAX_FILES + " input files: join them into fewer");
    }
    return names;
  }

  private static void checkHeader(InputFile input, Path file, SourceContext context)
      throws IOException {
    try {
      input.decoder(context.recordType(), context.optionalFields());
    } catch (DecodeException e) {
      throw new IllegalArgumentException(
          file
              + " has a bad header: "
              + e.getMessage()
              + ". The first line must name the columns, in UTF-8. If commas do not separate"
              + " them, add the option ?delimiter=; or ?delimiter=tab",
          e);
    }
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
