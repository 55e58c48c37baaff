package takt.connectors.files;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;

/**
 * Reads files batch by batch. A plain file is open only during a call. A compressed one stays open
 * until its end, since opening it means unpacking all that was read before.
 */
final class FilesReader implements SourceReader {
  private final List<InputFile> files;
  private final int recordsPerBatch;
  private final RecordScanner.Buffer buffer = RecordScanner.Buffer.shared();

  /** By partition. Holds no scanner that is in use, so any thread may close them. */
  private final Map<Integer, RecordScanner> keptOpen = new ConcurrentHashMap<>();

  private volatile boolean closed;

  FilesReader(List<InputFile> files, int recordsPerBatch) {
    this.files = files;
    this.recordsPerBatch = recordsPerBatch;
  }

  @Override
  public boolean isAlwaysReady() {
    return true;
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    return cut(from, recordsPerBatch, batch + 1, into);
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    cut(from, to.offset() - from.offset(), 0, into);
  }

  /** Hands over up to {@code count} records. The cut says whether more follow. */
  private Cut cut(Position from, long count, long nextBatch, RecordSink into) throws IOException {
    InputFile file = files.get(from.partition());
    Map<String, Object> stamp = file.requireSound();
    RecordScanner scanner = scannerAt(file, from);
    boolean keep = false;
    try {
      long offset = from.offset();
      while (offset - from.offset() < count && scanner.hasNext()) {
        scanner.next(offset++, into);
      }
      boolean more = scanner.hasNext();
      file.requireStill(stamp);
      keep = more && file.isCompressed();
      Position end = new Position(from.partition(), offset, scanner.position());
      return new Cut(end, more ? nextBatch : Cut.ENDED, 0);
    } finally {
      if (keep) {
        keptOpen.put(from.partition(), scanner);
      } else {
        scanner.close();
      }
      if (closed) {
        close();
      }
    }
  }

  private RecordScanner scannerAt(InputFile file, Position from) throws IOException {
    RecordScanner kept = keptOpen.remove(from.partition());
    if (kept != null && kept.position() == from.mark()) {
      return kept;
    }
    if (kept != null) {
      kept.close();
    }
    return file.records(from.mark(), file.isCompressed() ? RecordScanner.Buffer.small() : buffer);
  }

  @Override
  public void close() throws IOException {
    closed = true;
    for (int partition : List.copyOf(keptOpen.keySet())) {
      RecordScanner kept = keptOpen.remove(partition);
      if (kept != null) {
        kept.close();
      }
    }
  }
}
