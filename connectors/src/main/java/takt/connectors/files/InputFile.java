package takt.connectors.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.connectors.format.CsvDecoder;
import takt.connectors.format.DecodeException;
import takt.connectors.format.Format;

/**
 * One partition of the file source. A position's mark is a byte position, and 0 lies before the
 * header. The file is open only during a call, so a folder may have any number. Thread-safe.
 */
final class InputFile {
  private final Path path;
  private final PinnedFile pinned;
  private final boolean csv;
  private final char delimiter;

  /** The last modification time at which the content was known to be the pinned one. */
  private volatile long trustedModifiedMs;

  InputFile(Path folder, PinnedFile pinned, char delimiter) {
    this.path = folder.resolve(pinned.name());
    this.pinned = pinned;
    this.csv = PinnedFile.hasExtension(pinned.name(), ".csv");
    this.delimiter = delimiter;
    this.trustedModifiedMs = pinned.modifiedMs();
  }

  /** Throws {@link DecodeException} if the file's header cannot serve the type. */
  <T> Decoder<T> decoder(Class<T> type, Set<String> optionalFields) throws IOException {
    byte[] header = csv ? scan(0, new RecordScanner.Buffer(), RecordScanner::nextCopy) : null;
    Decoder<T> decoder =
        header == null || header.length == 0
            ? (csv ? Format.CSV : Format.JSON).decoder(type, optionalFields)
            : CsvDecoder.withHeader(type, optionalFields, header, delimiter);
    return (bytes, start, length) -> {
      if (length > RecordScanner.MAX_RECORD_BYTES) {
        throw new DecodeException("longer than 1 MiB; only its start is shown");
      }
      return decoder.decode(bytes, start, length);
    };
  }

  /** Hands over up to {@code count} records. The cut says whether more follow. */
  Cut read(Position from, long count, long nextBatch, RecordScanner.Buffer buffer, RecordSink into)
      throws IOException {
    return scan(
        from.mark(),
        buffer,
        scanner -> {
          if (csv && from.mark() == 0) {
            scanner.nextCopy();
          }
          long offset = from.offset();
          while (offset - from.offset() < count && scanner.hasNext()) {
            scanner.next(offset++, into);
          }
          boolean more = scanner.hasNext();
          Position end = new Position(from.partition(), offset, scanner.position());
          return new Cut(end, more ? nextBatch : Cut.ENDED, 0);
        });
  }

  private interface Scan<R> {
    R run(RecordScanner scanner) throws IOException;
  }

  private <R> R scan(long position, RecordScanner.Buffer buffer, Scan<R> scan) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      R result = scan.run(new RecordScanner(channel, position, csv, delimiter, buffer));
      requireUnchanged(); // Afterwards, so that a change during the read is seen too.
      return result;
    } catch (NoSuchFileException e) {
      throw lost("is missing on a worker; every worker needs it at that path");
    }
  }

  private void requireUnchanged() throws IOException {
    BasicFileAttributes now = Files.readAttributes(path, BasicFileAttributes.class);
    if (now.size() != pinned.sizeBytes()) {
      throw lost("has " + now.size() + " bytes, and had " + pinned.sizeBytes() + " at submit");
    }
    long modifiedMs = now.lastModifiedTime().toMillis();
    if (modifiedMs == trustedModifiedMs) {
      return;
    }
    if (pinned.checksum() == PinnedFile.NO_CHECKSUM) {
      throw lost("has another modification time than at submit");
    }
    if (PinnedFile.checksumOf(path) != pinned.checksum()) {
      throw lost("has other content than at submit");
    }
    trustedModifiedMs = modifiedMs;
  }

  private InputLostException lost(String what) {
    return new InputLostException(
        "the input file " + path + " " + what + ". Input must not change while its job runs");
  }
}
