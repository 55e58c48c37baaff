package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.Headers;
import takt.api.Job;
import takt.api.MessageKey;
import takt.api.StateSpec;
import takt.api.connector.Decoder;
import takt.api.connector.Metadata;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

class ErrorsTest {
  private static final List<String> MODEL_CALLS = new ArrayList<>();

  @Test
  void aResourceIsOpenedOnceForAllLanesAndAFailureToOpenItRejectsNothing() {
    record Model() implements AutoCloseable {
      static Model load(String path) {
        MODEL_CALLS.add("open");
        if (MODEL_CALLS.size() == 1) {
          throw new IllegalStateException(path + " is damaged");
        }
        return new Model();
      }

      @Override
      public void close() {
        MODEL_CALLS.add("close");
      }
    }
    Job job =
        (pipeline, options) -> {
          String path = options.text("model", "/models/current");
          Supplier<Model> model = pipeline.resource("model", () -> Model.load(path));
          pipeline
              .source(Lines.Line.class)
              .keyBy(String.class, Lines.Line::text)
              .map(
                  StateSpec.of("s", Long.class),
                  Boolean.class,
                  (line, state, context) -> model.get() != null)
              .output("out");
        };
    assertThatThrownBy(() -> new Lines.Run(job, 1).batch("a"))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContaining("'model'");

    Lines.Run run = new Lines.Run(job, 4);
    assertThat(run.batch("a", "b", "c", "d", "e").rejects()).isZero();
    run.program.closeResources();
    assertThat(MODEL_CALLS).containsExactly("open", "open", "close");
  }

  @Test
  void theSumOfErrorsDoesNotDependOnTheirOrder() {
    List<Errors> parts =
        new ArrayList<>(
            LongStream.range(0, 100).mapToObj(i -> Errors.ofOne(i % 50, "no. " + i)).toList());
    parts.add(Errors.ofWork(7, List.of(new Errors.Tally(2, 5, 1))));
    parts.add(Errors.ofWork(0, List.of(new Errors.Tally(1, 3, 0), new Errors.Tally(2, 1, 1))));
    Errors inOrder = parts.stream().reduce(Errors.NONE, Errors::plus);
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(parts, new Random(seed));
      Errors left = parts.subList(0, 5 * seed).stream().reduce(Errors.NONE, Errors::plus);
      Errors right =
          parts.subList(5 * seed, parts.size()).stream().reduce(Errors.NONE, Errors::plus);

      assertThat(left.plus(right)).usingRecursiveComparison().isEqualTo(inOrder);
    }
  }

  @Test
  void oneRecordCountsOnceHoweverOftenItFannedOut() {
    Errors errors =
        Collections.nCopies(5000, Errors.ofOne(1, "")).stream().reduce(Errors.NONE, Errors::plus);

    assertThat(ErrorBudget.isExceeded(ErrorBudget.debtAfter(0, 1, errors))).isFalse();
  }

  @Test
  void brokenCodeIsFoundAtOneRecordABatchAndRarePoisonNever() {
    long debt = 0;
    for (int batch = 0; batch < 100_000; batch++) {
      debt =
          ErrorBudget.debtAfter(debt, 1, batch % 100 == 0 ? Errors.ofOne(batch, "") : Errors.NONE);
      assertThat(ErrorBudget.isExceeded(debt)).isFalse();
    }
    int rejected = 0;
    for (; !ErrorBudget.isExceeded(debt); rejected++) {
      debt = ErrorBudget.debtAfter(debt, 1, Errors.ofOne(rejected, ""));
    }
    assertThat(rejected).isEqualTo(11);
  }

  @Test
  void aTombstoneIsARejectThoughTheDecoderTakesZeroBytes() throws IOException {
    Source lenient =
        new Source() {
          @Override
          public int partitions() {
            return 1;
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
            return (bytes, start, length) -> type.cast(new Lines.Line(""));
          }

          @Override
          public SourceReader open(List<Position> from, ReaderContext context) {
            throw new UnsupportedOperationException("The test hands over its records itself");
          }
        };
    Program program = Programs.compile(Lines.job(lines -> lines), Map.of());
    var tombstone = new Metadata(MessageKey.of(7), Headers.NONE, 0, true);
    try (LocalRun local = new LocalRun(program, lenient, 100, 16, 1)) {
      assertThat(
              local
                  .run((p, into) -> into.accept(0, Metadata.NONE, new byte[0], 0, 0), false)
                  .rejects())
          .isZero();
      assertThat(
              local.run((p, into) -> into.accept(1, tombstone, new byte[0], 0, 0), false).rejects())
          .as("the rejects of a tombstone")
          .isOne();
    }
  }
}
