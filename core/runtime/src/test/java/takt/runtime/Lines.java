package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.api.Job;
import takt.api.RejectedException;
import takt.api.Stream;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/** A source of lines of text, and the shortest way to run a job on some. */
record Lines(@Override int partitions) implements Source {
  record Line(String text) {}

  /** Runs a job on one partition, with batches of 100 ms. */
  static final class Run {
    final Program program;
    final LocalRun local;
    private long offset;

    Run(Job job, int lanes) {
      this(job, lanes, Semantics.LATEST);
    }

    Run(Job job, int lanes, Semantics semantics) {
      program = Programs.compile(job, Map.of(), semantics, System::nanoTime);
      local = new LocalRun(program, new Lines(1), 100, 16, lanes);
    }

    LocalRun.Batch batch(String... lines) {
      try {
        return local.run(
            (partition, into) -> {
              for (String line : lines) {
                byte[] bytes = line.getBytes(UTF_8);
                into.accept(offset++, bytes, 0, bytes.length);
              }
            },
            true);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    List<List<@Nullable Object>> read(LocalRun.Batch batch, String output) {
      return batch.read(
          program.outputs().stream().filter(o -> o.name().equals(output)).findAny().orElseThrow());
    }
  }

  /** Runs a batch of a job with two stages, and returns the second one's work digest. */
  static long runOn(Lane lane, Step step, List<String> lines) throws IOException {
    StageResult first =
        lane.runFirst(
            step,
            sinks -> {
              RecordSink into = sinks.apply(0);
              for (int i = 0; i < lines.size(); i++) {
                into.accept(
                    1000 * step.batch() + i,
                    lines.get(i).getBytes(UTF_8),
                    0,
                    lines.get(i).length());
              }
            });
    StageResult second = lane.run(step, 1, first.shuffleBuffers());
    second.rows().release();
    first.rows().release();
    first.shuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
    return second.workDigest();
  }

  /** A job that writes what a function makes of the lines to the output {@code out}. */
  static Job job(Function<Stream<Line>, Stream<?>> steps) {
    return (pipeline, options) -> steps.apply(pipeline.source(Line.class)).output("out");
  }

  @Override
  public boolean paced() {
    return false;
  }

  @Override
  public boolean bounded() {
    return true;
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return (bytes, start, length) -> {
      if (length == 0) {
        throw new RejectedException("the line is empty");
      }
      return type.cast(new Line(new String(bytes, start, length, UTF_8)));
    };
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) {
    throw new UnsupportedOperationException("Tests hand over their lines themselves");
  }
}
