package takt.server.job;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/** A source from a job's jar, whose readers are kept off the worker's event loop. */
record JarSource(Source own) implements Source {
  @Override
  public SourceReader open(List<Position> from, ReaderContext context) throws IOException {
    return new JarReader(own, from, context);
  }

  @Override
  public int partitions() throws IOException {
    return own.partitions();
  }

  @Override
  public OptionalLong origin(long nowMs) throws IOException {
    return own.origin(nowMs);
  }

  @Override
  public boolean paced() {
    return own.paced();
  }

  @Override
  public boolean bounded() {
    return own.bounded();
  }

  @Override
  public Map<String, String> identity() {
    return own.identity();
  }

  @Override
  public Position start(int partition) {
    return own.start(partition);
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) throws IOException {
    return own.decoder(partition, type);
  }

  @Override
  public void committed(List<Position> positions) throws IOException {
    own.committed(positions);
  }

  @Override
  public void released(List<Position> positions) throws IOException {
    own.released(positions);
  }

  @Override
  public void close() throws IOException {
    own.close();
  }
}
