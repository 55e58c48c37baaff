package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import takt.api.Iteration;
import takt.api.Job;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.runtime.Lines.Line;

/** Trying a record again repeats nothing that its first try did, in decoders and iterations. */
class RetriesTest {
  private record Decoded(Decoder<Line> lines) implements Source {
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
      return (bytes, start, length) -> type.cast(lines.decode(bytes, start, length));
    }

    @Override
    public SourceReader open(List<Position> from, ReaderContext context) {
      throw new UnsupportedOperationException();
    }
  }

  private int calls;

  /** Throws on two calls in a row of every five. */
  private long flaky(long value) {
    if (++calls % 5 < 2) {
      throw new IllegalStateException("busy");
    }
    return value;
  }

  /** Takes one off each byte, where it lies. */
  private static Line unmask(byte[] bytes, int start, int length) {
    for (int i = start; i < start + length; i++) {
      bytes[i]--;
    }
    return plain(bytes, start, length);
  }

  private static Line plain(byte[] bytes, int start, int length) {
    return new Line(new String(bytes, start, length, UTF_8));
  }

  private static Job numbers(LongUnaryOperator step) {
    return Lines.job(
        lines -> lines.map(Long.class, line -> step.applyAsLong(Long.parseLong(line.text()))));
  }

  /** The last column of all rows, with the rejects' after the others. */
  private static List<String> run(Job job, Decoder<Line> decoder, String... lines)
      throws IOException {
    return run(
        job,
        decoder,
        (partition, into) -> {
          for (int i = 0; i < lines.length; i++) {
            into.accept(i, lines[i].getBytes(UTF_8), 0, lines[i].length());
          }
        });
  }

  private static List<String> run(Job job, Decoder<Line> decoder, LocalRun.Input input)
      throws IOException {
    Program program = Programs.compile(job, Map.of());
    List<String> rows = new ArrayList<>();
    try (LocalRun run = new LocalRun(program, new Decoded(decoder), 100, 16, 2)) {
      for (boolean last = false; !last; ) {
        LocalRun.Batch batch = run.run(input, true);
        for (OutputSchema output : program.outputs()) {
          batch.read(output).forEach(row -> rows.add(output.name() + row.get(row.size() - 1)));
        }
        last = batch.last();
      }
    }
    return rows;
  }

  @Test
  void aDecodersPassingFaultRejectsNothing() throws IOException {
    Decoder<Line> decoder = (bytes, start, length) -> plain(bytes, start, (int) flaky(length));

    assertThat(run(numbers(number -> number), decoder, "1", "2", "3", "4"))
        .containsExactly("out1", "out2", "out3", "out4");
  }

  @Test
  void recordsThatWereDecodedAheadAreTriedAgainAndRejectedAsOthersAre() throws IOException {
    LocalRun.Input ahead =
        (partition, into) -> {
          byte[] all = "12x45".getBytes(UTF_8);
          for (int i = 0; i < all.length; i++) {
            long digest = requireNonNull(into.intake()).digest(i, all, i, 1);
            into.acceptDecoded(i, plain(all, i, 1), digest, all, i, 1);
          }
        };

    assertThat(run(numbers(this::flaky), RetriesTest::plain, ahead))
        .containsExactly("out1", "out2", "out4", "out5", "rejectsx");
  }

  @Test
  void aRetryDoesNotSeeBytesThatADecoderHasChanged() throws IOException {
    assertThat(run(numbers(this::flaky), RetriesTest::unmask, "5", "6", "7", "8"))
        .containsExactly("out4", "out5", "out6", "out7");
    assertThat(run(numbers(number -> 12 / (number - 4)), RetriesTest::unmask, "5", "6"))
        .containsExactly("out12", "rejects5");
  }

  @Test
  void norThoseThatItChangedBeforeItThrew() throws IOException {
    Decoder<Line> picky =
        (bytes, start, length) -> {
          Line line = unmask(bytes, start, length);
          if (line.text().equals("4")) {
            throw new IllegalArgumentException("no such code");
          }
          return line;
        };

    assertThat(run(numbers(number -> number), picky, "5", "6")).containsExactly("out5", "rejects5");
  }

  @Test
  void norThoseOfADecoderThatChangesOnlyAFew() throws IOException {
    Decoder<Line> mixed =
        (bytes, start, length) ->
            length > 1 ? unmask(bytes, start, length) : plain(bytes, start, length);

    assertThat(run(numbers(number -> 12 / (number - 44)), mixed, "8", "55"))
        .containsExactly("out0", "rejects55");
  }

  @Test
  void aPassingFaultRejectsNothingThoughItStrikesTheFirstRecordThatIsChanged() throws IOException {
    Decoder<Line> mixed =
        (bytes, start, length) ->
            length > 1 ? unmask(bytes, start, length) : plain(bytes, start, length);
    assertThat(run(numbers(number -> number > 9 ? flaky(number) : number), mixed, "8", "55"))
        .containsExactly("out8", "out44");
  }

  @Test
  void aBatchThatIsRunAgainFindsItsBytesAsTheyCame() throws IOException {
    LongUnaryOperator awayOnce =
        number -> {
          if (++calls == 2) {
            throw new UncheckedIOException(new ConnectException("refused"));
          }
          return number;
        };
    Program program = Programs.compile(numbers(awayOnce), Map.of());
    byte[] kept = "57".getBytes(UTF_8);
    LocalRun.Input input = (partition, into) -> into.acceptAll(0, kept, 0, 1, 2);
    try (LocalRun run = new LocalRun(program, new Decoded(RetriesTest::unmask), 100, 16, 1)) {
      assertThatThrownBy(() -> run.run(input, true)).isInstanceOf(BatchHeldException.class);

      assertThat(run.run(input, true).read(program.outputs().get(0)))
          .extracting(row -> row.get(row.size() - 1))
          .containsExactly(4L, 6L);
    }
  }

  @Test
  void aRejectInTheMiddleOfABlockShowsItsOwnBytes() throws IOException {
    Program program = Programs.compile(numbers(number -> 1 / (number - 4)), Map.of());
    String sent = "7".repeat(5_000) + "58";
    byte[] kept = ("-" + sent).getBytes(UTF_8);
    try (LocalRun run = new LocalRun(program, new Decoded(RetriesTest::unmask), 100, 16, 1)) {
      var batch = run.run((partition, into) -> into.acceptAll(0, kept, 1, 1, sent.length()), true);

      assertThat(program.outputs().stream().flatMap(output -> batch.read(output).stream()))
          .extracting(row -> row.get(row.size() - 1))
          .hasSize(sent.length())
          .containsOnlyOnce("5");
      assertThat(new String(kept, UTF_8)).isEqualTo("-" + sent);
    }
  }

  @Test
  void theLastReleasesRejectShowsWhatItsDecoderLeft() throws IOException {
    Program program =
        Programs.compile(numbers(number -> 1 / (number - 4)), Map.of(), Semantics.V2, () -> 0);
    try (LocalRun run = new LocalRun(program, new Decoded(RetriesTest::unmask), 100, 16, 1)) {
      var batch = run.run((partition, into) -> into.accept(0, new byte[] {'5'}, 0, 1), true);

      assertThat(program.outputs().stream().flatMap(output -> batch.read(output).stream()))
          .extracting(row -> row.get(row.size() - 1))
          .containsExactly("4");
    }
  }

  private static Job summing(LongUnaryOperator risk) {
    return (pipeline, options) -> {
      Iteration<Long, Long> loop =
          pipeline
              .source(Line.class)
              .map(Long.class, line -> risk.applyAsLong(Long.parseLong(line.text())))
              .iterate("numbers", 1, Long.class, 0L);
      var totals =
          loop.records()
              .sum(
                  1,
                  (number, sums) -> {
                    sums.add(0, number);
                    sums.add(0, risk.applyAsLong(100));
                  });
      loop.repeat(3, totals, (model, sums, context) -> model + sums[0])
          .output("out", Long.class, m -> m);
    };
  }

  @Test
  void anIterationAddsARecordOnce() throws IOException {
    assertThat(run(summing(this::flaky), RetriesTest::plain, "1", "2", "3", "4"))
        .containsExactly("out410", "out820", "out1230");
  }
}
