package takt.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

class JarConnectorTest {
  private final ClassLoader jar = new ClassLoader() {};

  @Test
  void aDryRunsSourceIsCalledWithTheJarsLoaderToo() throws IOException {
    Source source = JarConnector.around(Source.class, new Offering(), jar);

    assertThat(source.forDryRun().orElseThrow().partitions()).isOne();
  }

  /** Has a partition only for a caller with the jar's loader. */
  private final class Offering implements Source {
    @Override
    public int partitions() {
      return jar.equals(Thread.currentThread().getContextClassLoader()) ? 1 : 0;
    }

    @Override
    public Optional<Source> forDryRun() {
      return Optional.of(this);
    }

    @Override
    public boolean paced() {
      return true;
    }

    @Override
    public boolean bounded() {
      return false;
    }

    @Override
    public <T> Decoder<T> decoder(int partition, Class<T> type) {
      throw new UnsupportedOperationException();
    }

    @Override
    public SourceReader open(List<Position> from, ReaderContext context) {
      throw new UnsupportedOperationException();
    }
  }
}
