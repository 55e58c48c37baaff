package takt.server.source;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.client.TaktClient;
import takt.connectors.format.Format;

/**
 * Some batches of a job's output as one partition of JSON objects. A position's offset counts rows,
 * and its mark is the next of those batches.
 */
record JobOutputSource(
    JobOutputProvider.Range range, SourceContext context, Supplier<TaktClient> clients)
    implements Source {
  @Override
  public int partitions() {
    return 1;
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
  public Map<String, String> identity() {
    return Map.of(
        "job's id", "" + range.jobId(),
        "output", range.output().name(),
        "range of batches", range.from() + " to " + range.to(),
        "records", "" + range.records());
  }

  @Override
  public Position start(int partition) {
    return new Position(partition, 0, range.from());
  }

  @Override
  public List<String> notices() {
    return List.of(
        "it reads the batches %d to %d of job '%s'"
            .formatted(range.from(), range.to(), range.job()));
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return Format.JSON.decoder(type, context);
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext reading) {
    return new JobOutputReader(range, clients);
  }
}
