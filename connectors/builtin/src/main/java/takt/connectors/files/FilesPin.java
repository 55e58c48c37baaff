package takt.connectors.files;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import takt.connectors.Pins;
import takt.connectors.migrations.Version1Files;

/**
 * All that is fixed about a folder at submit, and its stored form.
 *
 * @param delimiter the address's option, or a comma
 * @param rules null before version 3
 */
public record FilesPin(
    String folder, int records, char delimiter, List<PinnedFile> files, @Nullable CsvRules rules) {
  private static final int VERSION = 3;
  private static final int WITHOUT_RULES = 2;

  /** Earlier releases checksummed only so much, and their exports name the content by that. */
  private static final long FORMERLY_CHECKSUMMED_BYTES = 1L << 30;

  /** The list must fit in the job's record, so it is deflated. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Stored(
      String folder,
      int records,
      char delimiter,
      byte[] listing,
      @JsonInclude(NON_NULL) @Nullable CsvRules csv) {}

  /** Like values side by side deflate best. */
  private record Columns(
      List<String> names,
      List<Long> sizesBytes,
      List<Long> modifiedMs,
      List<Long> checksums,
      List<FileLayout> layouts) {
    PinnedFile file(int i) {
      return new PinnedFile(
          names.get(i), sizesBytes.get(i), modifiedMs.get(i), checksums.get(i), layouts.get(i));
    }
  }

  String write() throws IOException {
    Columns columns =
        new Columns(
            files.stream().map(PinnedFile::name).toList(),
            files.stream().map(PinnedFile::sizeBytes).toList(),
            files.stream().map(PinnedFile::modifiedMs).toList(),
            files.stream().map(PinnedFile::checksum).toList(),
            files.stream().map(PinnedFile::layout).toList());
    int version = rules == null ? WITHOUT_RULES : VERSION;
    ByteArrayOutputStream listing = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(listing)) {
      out.write(Pins.write(version, columns).getBytes(UTF_8));
    }
    return Pins.write(
        version, new Stored(folder, records, delimiter, listing.toByteArray(), rules));
  }

  static FilesPin read(String pinned) throws IOException {
    if (Version1Files.is(pinned)) {
      return Version1Files.convert(pinned);
    }
    Stored stored = Pins.read(pinned, VERSION, Stored.class);
    if (stored.listing == null) {
      throw new IOException("the job's stored source lacks its list of files");
    }
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(stored.listing))) {
      Columns columns = Pins.read(new String(in.readAllBytes(), UTF_8), VERSION, Columns.class);
      List<PinnedFile> files =
          IntStream.range(0, columns.names.size()).mapToObj(columns::file).toList();
      return new FilesPin(stored.folder, stored.records, stored.delimiter, files, stored.csv);
    }
  }

  /** Leaves out the folder and the files' times, so that a copy elsewhere is the same input. */
  Map<String, String> identity() {
    StringJoiner content = new StringJoiner("/");
    StringJoiner beyond = new StringJoiner("/");
    long leftBytes = FORMERLY_CHECKSUMMED_BYTES;
    for (PinnedFile file : files) {
      boolean within = file.sizeBytes() <= leftBytes;
      long checksum = within ? file.checksum() : PinnedFile.NO_CHECKSUM;
      content.add(file.name() + "/" + file.sizeBytes() + "/" + checksum);
      leftBytes -= within ? file.sizeBytes() : 0;
      if (checksum != file.checksum()) {
        beyond.add(Long.toString(file.checksum()));
      }
    }
    Map<String, String> identity = new TreeMap<>();
    identity.put("option 'records'", Integer.toString(records));
    identity.put("delimiter", "'" + delimiter + "'");
    identity.put("content", files.size() + " files with " + Pins.fingerprint(content.toString()));
    if (beyond.length() > 0) {
      identity.put("content beyond 1 GiB", Pins.fingerprint(beyond.toString()));
    }
    return identity;
  }
}
