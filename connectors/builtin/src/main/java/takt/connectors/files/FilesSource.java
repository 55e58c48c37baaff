package takt.connectors.files;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/** Files as partitions, of which each batch takes the same number of records. */
final class FilesSource implements Source {
  private final List<InputFile> files;
  private final int recordsPerBatch;
  private final Map<String, String> identity;

  FilesSource(List<InputFile> files, int recordsPerBatch, Map<String, String> identity) {
    this.identity = identity;
    this.files = files;
    this.recordsPerBatch = recordsPerBatch;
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
  public boolean cutsRepeatably() {
    return true;
  }

  @Override
  public boolean bounded() {
    return true;
  }

  @Override
  public OptionalLong estimatedRecords() {
    return OptionalLong.of(files.stream().mapToLong(InputFile::estimatedRecords).sum());
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) throws IOException {
    return files.get(partition).decoder(type);
  }

  @Override
  public SourceReader open(List<Position> starts, ReaderContext context) {
    return new FilesReader(files, recordsPerBatch);
  }
}
