package takt.engine.recompute;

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
import takt.engine.meta.Scope;
import takt.engine.reread.Rereads;

/** Reads some of a source's partitions again, from one recorded cut to the next. */
final class RecomputeInput implements Closeable {
  private final int[] partitions;
  private final ReaderContext context;
  private final Map<Integer, Position> positions = new HashMap<>();
  private final Scope scope;
  private final Rereads rereads;
  private Map<Integer, Position> marked = Map.of();
  private @Nullable Source source;
  private @Nullable SourceReader reader;

  /**
   * @param from a partition that is not listed stands at its start
   */
  RecomputeInput(int[] partitions, List<Position> from, ReaderContext context, Scope scope) {
    this.scope = scope;
    rereads = new Rereads(scope, this::renew);
    this.partitions = partitions;
    this.context = context;
    from.forEach(cut -> positions.put(cut.partition(), cut));
  }

  /** Goes on with the source of one revision of the job's code. */
  void open(Source source) throws IOException {
    close();
    this.source = source;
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
      Position from = requireNonNull(positions.get(to.partition()));
      RecordSink sink = sinks.apply(to.partition());
      if (to.offset() > from.offset()) {
        rereads.read(requireNonNull(reader), from, to, sink);
      }
      positions.put(to.partition(), to);
    }
  }

  /** Notes where the partitions stand, for {@link #rewind}. */
  void mark() {
    marked = Map.copyOf(positions);
  }

  void rewind() {
    positions.putAll(marked);
  }

  private SourceReader renew(Rereads.Timeout timeout) throws IOException {
    if (scope.millis() > timeout.patientUntilMs()) {
      throw timeout.cause();
    }
    open(requireNonNull(source));
    return requireNonNull(reader);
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
