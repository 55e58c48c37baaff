package takt.server.source;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/**
 * A source whose partitions each have one cut, with all records. The source behind it is opened
 * only to read that cut.
 */
final class SeedSource implements Source {
  /** The mark of a partition's end. Its start has 0. */
  private static final long READ = 1;

  interface Opener {
    Source open() throws IOException;
  }

  private final SeedProvider.Seed seed;
  private final Opener opener;
  private @Nullable Source opened;

  /** Why a decoder last could not be made. To the job that would only be a bad record. */
  private volatile @Nullable Exception lastFailure;

  SeedSource(SeedProvider.Seed seed, Opener opener) {
    this.seed = seed;
    this.opener = opener;
  }

  @Override
  public int partitions() {
    return seed.partitions();
  }

  @Override
  public Map<String, String> identity() {
    return seed.identity();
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
  public void checkStart(List<Position> resumed) {
    if (seed.scheme().isEmpty()
        && resumed.stream().filter(at -> at.mark() == READ).count() < partitions()) {
      throw new IllegalArgumentException(
          "the exported job's state does not have its seed yet; give it again with --seed");
    }
  }

  /** A lane asks for each partition's decoder, also long after its end. */
  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return new Decoder<>() {
      private @Nullable Decoder<T> own;

      @Override
      public T decode(byte[] bytes, int start, int length) throws IOException {
        if (own == null) {
          try {
            own = behind().decoder(partition, type);
          } catch (IOException | RuntimeException e) {
            lastFailure = e;
            throw e;
          }
        }
        return own.decode(bytes, start, length);
      }
    };
  }

  @Override
  public SourceReader open(List<Position> starts, ReaderContext context) {
    return new SourceReader() {
      @Override
      public boolean isAlwaysReady() {
        return true;
      }

      @Override
      public Cut read(long batch, Position from, RecordSink into) throws IOException {
        return new Cut(readAll(from, context, into), Cut.ENDED, 0);
      }

      @Override
      public void reread(Position from, Position to, RecordSink into) throws IOException {
        var unused = readAll(from, context, into);
      }
    };
  }

  @SuppressWarnings("ReferenceEquality") // Each failure is a new object.
  private Position readAll(Position from, ReaderContext context, RecordSink into)
      throws IOException {
    if (from.mark() == READ) {
      return from;
    }
    Exception before = lastFailure;
    Source source = behind();
    Position at = source.start(from.partition());
    try (SourceReader reader = source.open(List.of(at), context)) {
      for (long batch = 0; batch != Cut.ENDED; ) {
        Cut cut = reader.read(batch, at, into);
        Exception failure = lastFailure;
        if (failure != null && failure != before) {
          throw failure instanceof IOException own ? own : new IOException(failure);
        }
        cut.confirmed().join();
        at = cut.end();
        batch = cut.nextBatch();
      }
    }
    return new Position(from.partition(), at.offset(), READ);
  }

  private synchronized Source behind() throws IOException {
    if (seed.scheme().isEmpty()) {
      throw new InputLostException("the job was started from an export without its seed");
    }
    opened = opened != null ? opened : opener.open();
    return opened;
  }

  @Override
  public synchronized void close() throws IOException {
    if (opened != null) {
      opened.close();
    }
  }
}
