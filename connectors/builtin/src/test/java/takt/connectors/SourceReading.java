package takt.connectors;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.api.connector.SourceReader;

/** Drives a source as a worker would. */
public final class SourceReading {
  public static final ReaderContext READER = new ReaderContext(0, () -> 0, () -> {});

  /** Gives the sink for a batch. */
  public interface Sinks {
    RecordSink of(long batch);
  }

  private SourceReading() {}

  public static SourceContext context(Class<?> type, long intervalMs) {
    return new SourceContext("test", 1, intervalMs, type, Set.of("label"));
  }

  public static Source open(String address, SourceContext context) throws IOException {
    SourceProvider provider = Providers.source(address);
    return provider.open(provider.pin(address, context), context);
  }

  /** Reads a partition to its end, skipping the batches that its cuts allow. */
  public static List<Cut> readAll(Source source, int partition, Sinks sinks) throws IOException {
    List<Cut> cuts = new ArrayList<>();
    Position from = source.start(partition);
    try (SourceReader reader = source.open(List.of(from), READER)) {
      for (long batch = 0; batch != Cut.ENDED; ) {
        Cut cut = reader.read(batch, from, sinks.of(batch));
        cuts.add(cut);
        from = cut.end();
        batch = cut.nextBatch();
      }
    }
    return cuts;
  }
}
