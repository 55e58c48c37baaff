package takt.parquet.read;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.connectors.format.AvroRecords;
import takt.parquet.place.Place;

/** A position's offset counts the rows of all of its partition's files. */
record ParquetSource(SourcePin pin, Place place, AvroRecords job) implements Source {
  @Override
  public int partitions() {
    return pin.partitions();
  }

  @Override
  public Map<String, String> identity() {
    return pin.identity();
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
    return OptionalLong.of(pin.files().stream().mapToLong(SourcePin.PinnedFile::rows).sum());
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) throws IOException {
    return job.decoder(type, pin.layouts().stream().map(SourcePin.Layout::avro).toList());
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) {
    return new ParquetReader(pin, place);
  }
}
