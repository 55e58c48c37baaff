package takt.engine.remake;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/** Reads some of a source's partitions again, from one recorded cut to the next. */
final class RemakeInput implements Closeable {
  private final int[] partitions;
  private final ReaderContext context;
  private final Map<Integer, Position> positions = new HashMap<>();
  private @Nullable SourceReader reader;

  /**
   * @param from a partition that is not listed stands at its start
   */
  RemakeInput(int[] partitions, List<Position> from, ReaderContext context) {
    this.partitions = partitions;
    this.context = context;
    from.forEach(cut -> positions.put(cut.partition(), cut));
  }

  /** Goes on with the source of one revision of the job's code. */
  void open(Source source) throws IOException {
    close();
    List<Position> from =
        IntStream.of(partitions)
            .mapToObj(p -> positions.computeIfAbsent(p, source::start))
            .toList();
    reader = from.isEmpty() ? null : source.open(from, context);
  }

  /** Reads a batch in those of the partitions that pass a test. */
  void read(List<Position> cuts, IntPredicate which, IntFunction<RecordSink> sinks)
      throws IOException {
    for (Position to :
        cuts.stream()
            .filter(cut -> which.test(cut.partition()))
            .sorted(Comparator.comparingInt(Position::partition))
            .toList()) {
      Position from = requireNonNull(positions.put(to.partition(), to));
      RecordSink sink = sinks.apply(to.partition());
      if (to.offset() > from.offset()) {
        requireNonNull(reader).reread(from, to, sink);
      }
    }
  }

  @Override
  public void close() throws IOException {
    SourceReader open = reader;
    reader = null;
    if (open != null) {
      open.close();
    }
  }
}
