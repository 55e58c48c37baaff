package takt.connectors.files;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/** Files as partitions, of which each batch takes the same number of records. */
final class FilesSource implements Source {
  private final List<InputFile> files;
  private final int recordsPerBatch;
  private final Set<String> optionalFields;
  private final Map<String, String> identity;

  FilesSource(
      List<InputFile> files,
      int recordsPerBatch,
      Set<String> optionalFields,
      Map<String, String> identity) {
    this.identity = identity;
    this.files = files;
    this.recordsPerBatch = recordsPerBatch;
    this.optionalFields = optionalFields;
  }

  @Override
  public int partitions() {
    return files.size();
  }

  @Override
  public Map<String, String> identity() {
    return identity;
  }

  @Override
  public boolean paced() {
    return false;
  }

  @Override
  public boolean bounded() {
    return true;
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) throws IOException {
    return files.get(partition).decoder(type, optionalFields);
  }

  @Override
  public SourceReader open(List<Position> starts, ReaderContext context) {
    RecordScanner.Buffer buffer = new RecordScanner.Buffer();
    return new SourceReader() {
      @Override
      public boolean isAlwaysReady() {
        return true;
      }

      @Override
      public Cut read(long batch, Position from, RecordSink into) throws IOException {
        return files.get(from.partition()).read(from, recordsPerBatch, batch + 1, buffer, into);
      }

      @Override
      public void reread(Position from, Position to, RecordSink into) throws IOException {
        files.get(from.partition()).read(from, to.offset() - from.offset(), 0, buffer, into);
      }
    };
  }
}
