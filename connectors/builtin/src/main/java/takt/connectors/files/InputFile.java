package takt.connectors.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceContext;
import takt.api.migrations.Rule;
import takt.connectors.format.CsvDecoder;
import takt.connectors.format.DecimalMarks;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Format;

/**
 * One partition of the file source. A position's mark is a byte position in the file's text, after
 * unpacking, and 0 lies before the header. Thread-safe.
 */
final class InputFile {
  private static final int SHORT_RECORD_BYTES = 32;
  private static final int SHORT_COMPRESSED_RECORD_BYTES = 4;
  private static final int ROWS_FOR_MARKS = 100_000;

  private final Path path;
  private final PinnedFile pinned;
  private final @Nullable CsvRules rules;
  private final SourceContext job;
  private final FileGuard guard;

  InputFile(Path folder, PinnedFile pinned, @Nullable CsvRules rules, SourceContext job) {
    this(folder, pinned, rules, job, new FileGuard(folder.resolve(pinned.name()), pinned));
  }

  InputFile(
      Path folder,
      PinnedFile pinned,
      @Nullable CsvRules rules,
      SourceContext job,
      FileGuard guard) {
    this.rules = rules;
    this.path = folder.resolve(pinned.name());
    this.pinned = pinned;
    this.job = job;
    this.guard = guard;
  }

  Path path() {
    return path;
  }

  FileLayout layout() {
    return pinned.layout();
  }

  boolean isCompressed() {
    return FileLayout.isGzip(pinned.name()) && pinned.sizeBytes() > 0;
  }

  /** Throws {@link DecodeException} if the file's header cannot serve the type. */
  <T> Decoder<T> decoder(Class<T> type) throws IOException {
    byte[] header = layout().isCsv() ? firstRecord() : new byte[0];
    Decoder<T> decoder =
        header.length == 0
            ? (layout().isCsv() ? Format.CSV : Format.JSON).decoder(type, job)
            : csvDecoder(type, header);
    // In a file of one column, a value may well be the same word as the header.
    boolean refusesHeader =
        Rule.REPEATED_HEADER_IS_REJECTED.holdsIn(job.semantics())
            && new String(header, ISO_8859_1).indexOf(layout().delimiter()) >= 0;
    int headerLength = refusesHeader ? header.length : -1;
    boolean refusesMarkedHeader =
        Rule.MARKED_HEADER_IS_REJECTED.holdsIn(job.semantics()) && header.length > 0;
    return (bytes, start, length) -> {
      if (length > RecordScanner.MAX_RECORD_BYTES) {
        throw new DecodeException("longer than 1 MiB; only its start is shown");
      }
      if ((length == headerLength && Arrays.equals(bytes, start, start + length, header, 0, length))
          || (refusesMarkedHeader && RecordScanner.isMarkedHeader(bytes, start, length, header))) {
        throw new DecodeException("the header is repeated");
      }
      return decoder.decode(bytes, start, length);
    };
  }

  private <T> CsvDecoder<T> csvDecoder(Class<T> type, byte[] header) throws IOException {
    if (rules != null) {
      return CsvDecoder.withHeader(type, job, header, layout().delimiter(), rules.spareCells());
    }
    Map<String, Object> stamp = guard.requireUnchanged();
    try (RecordScanner rows = records(0, RecordScanner.Buffer.small())) {
      var decoder = CsvDecoder.withHeader(type, job, header, layout().delimiter(), rows::nextCopy);
      requireStill(stamp);
      return decoder;
    }
  }

  /** How its first rows write decimals; all its rows, if those have decimal commas. */
  DecimalMarks decimalMarks() throws IOException {
    DecimalMarks marks = new DecimalMarks();
    byte[] header =
        layout().isCsv() && CsvDecoder.readsFractions(job) ? firstRecord() : new byte[0];
    if (header.length > 0) {
      CsvDecoder<?> decoder = csvDecoder(job.recordType(), header);
      try (RecordScanner rows = records(0, RecordScanner.Buffer.small())) {
        for (long seen = 0;
            (seen < ROWS_FOR_MARKS || marks.hasCommas()) && !marks.hasPoints() && rows.hasNext();
            seen++) {
          decoder.showNumbers(rows.nextCopy(), marks);
        }
      }
    }
    return marks;
  }

  /** The header or the first line of JSON, or no bytes if the file is blank. */
  byte[] firstRecord() throws IOException {
    Map<String, Object> stamp = guard.requireUnchanged();
    try (RecordScanner scanner = scanner(0, RecordScanner.Buffer.small())) {
      scanner.skipByteOrderMark();
      byte[] first = scanner.nextHeader();
      requireStill(stamp);
      return first;
    }
  }

  long estimatedRecords() {
    return pinned.sizeBytes()
        / (isCompressed() ? SHORT_COMPRESSED_RECORD_BYTES : SHORT_RECORD_BYTES);
  }

  /** Hands over the first records for as long as they are wanted, and says whether more follow. */
  boolean readWhile(BooleanSupplier wanted, RecordSink into) throws IOException {
    try (RecordScanner scanner = records(0, RecordScanner.Buffer.small())) {
      for (long offset = 0; wanted.getAsBoolean() && scanner.hasNext(); offset++) {
        scanner.next(offset, into);
      }
      return scanner.hasNext();
    }
  }

  /** Opens the file before the first record that follows a mark. */
  RecordScanner records(long mark, RecordScanner.Buffer buffer) throws IOException {
    RecordScanner scanner = scanner(mark, buffer);
    try {
      if (mark == 0) {
        scanner.skipByteOrderMark();
        if (layout().isCsv()) {
          scanner.nextHeader();
        }
      }
      return scanner;
    } catch (IOException e) {
      scanner.close();
      throw e;
    }
  }

  private RecordScanner scanner(long mark, RecordScanner.Buffer buffer) throws IOException {
    return new RecordScanner(
        path.toString(), this::textFrom, mark, layout(), job.semantics(), rules, buffer);
  }

  private InputStream textFrom(long mark) throws IOException {
    FileChannel channel = guard.open();
    return isCompressed()
        ? new GzipText(channel, mark, path)
        : Channels.newInputStream(channel.position(mark));
  }

  void requireStill(Map<String, Object> stamp) throws IOException {
    guard.requireStill(stamp);
  }

  /**
   * To be called before a record is handed to a job. The first call reads the whole file.
   *
   * @return what {@link #requireStill} takes after the read
   */
  Map<String, Object> requireSound() throws IOException {
    Map<String, Object> stamp = guard.requireUnchanged();
    if (isCompressed()) {
      guard.requireUnpacks();
    }
    return stamp;
  }
}
