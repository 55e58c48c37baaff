package takt.server.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;

@Timeout(60)
class JarReaderTest {
  private final Semaphore woken = new Semaphore(0);

  private record Asked(LongPredicate answer) implements SourceReader {
    @Override
    public boolean ready(long batch) {
      return answer.test(batch);
    }

    @Override
    public Cut read(long batch, Position from, RecordSink into) {
      throw new AssertionError();
    }

    @Override
    public void reread(Position from, Position to, RecordSink into) {}
  }

  @Test
  void aReaderThatBlocksDoesNotHoldUpWhoAsks() throws IOException {
    Semaphore gate = new Semaphore(0);
    Asked slow =
        new Asked(
            batch -> {
              gate.acquireUninterruptibly();
              return true;
            });
    try (JarReader reader = new JarReader(slow, woken::release)) {
      for (long batch = 0; batch < 3; batch++) {
        assertThat(reader.ready(batch)).isFalse();
        gate.release();
        woken.acquireUninterruptibly();
        assertThat(reader.ready(batch)).isTrue();
      }
    }
  }

  @Test
  void whatAReaderThrowsComesOutOfTheRead() throws IOException {
    Asked broken =
        new Asked(
            batch -> {
              throw new IllegalStateException("no session");
            });
    try (JarReader reader = new JarReader(broken, woken::release)) {
      assertThat(reader.ready(0)).isFalse();
      woken.acquireUninterruptibly();
      assertThat(reader.ready(0)).isTrue();
      assertThatThrownBy(
              () -> reader.read(0, new Position(0, 0, 0), (offset, bytes, start, length) -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("no session");
    }
  }
}
