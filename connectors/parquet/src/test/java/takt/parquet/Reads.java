package takt.parquet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.connectors.format.DecodeException;
import takt.parquet.read.ParquetSourceProvider;

/** Reads a source as a job would. A reject is given as its reason. */
final class Reads {
  static final ParquetSourceProvider PROVIDER = new ParquetSourceProvider();

  private Reads() {}

  static SourceContext jobOf(Class<?> type) {
    return new SourceContext("job", 1, 100, type, Set.of());
  }

  static Source open(String target, Class<?> type) throws IOException {
    return PROVIDER.open(PROVIDER.pin("parquet:" + target, jobOf(type)), jobOf(type));
  }

  static SourceReader readerOf(Source source) throws IOException {
    return source.open(List.of(), new ReaderContext(0, () -> 0, () -> {}));
  }

  static List<Object> all(String target, Class<?> type) throws IOException {
    return all(open(target, type), type);
  }

  static List<Object> all(Source source, Class<?> type) throws IOException {
    List<Object> found = new ArrayList<>();
    SourceReader reader = readerOf(source);
    for (int partition = 0; partition < source.partitions(); partition++) {
      RecordSink into = into(found, source.decoder(partition, type));
      Position at = source.start(partition);
      for (long batch = 0; batch != Cut.ENDED; ) {
        Cut cut = reader.read(batch, at, into);
        at = cut.end();
        batch = cut.nextBatch();
      }
    }
    return found;
  }

  static RecordSink into(List<Object> found, Decoder<?> decoder) {
    return (offset, bytes, start, length) -> {
      try {
        found.add(decoder.decode(bytes, start, length));
      } catch (DecodeException e) {
        found.add(e.getMessage());
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    };
  }
}
