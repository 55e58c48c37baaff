package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.connector.Semantics;
import takt.runtime.state.DropCounts;

/** A release that kept no counts has dropped something, and no checkpoint has come since. */
class UnknownDropsTest {
  record Inner(long kept, long extra) {}

  record Wide(List<Inner> all, long extra) {}

  record Kept(long kept) {}

  record Narrow(List<Kept> all) {}

  private static final Job WIDE =
      Lines.job(
          lines ->
              lines
                  .keyBy(Long.class, line -> 0L)
                  .map(
                      StateSpec.of("seen", Wide.class),
                      String.class,
                      (line, state, context) -> {
                        Wide was = state.orElse(new Wide(List.of(new Inner(0, 0)), 0));
                        Inner inner = was.all().get(0);
                        state.set(
                            new Wide(
                                List.of(new Inner(inner.kept() + 1, inner.extra() + 1)),
                                was.extra() + 1));
                        return inner.kept() + " " + inner.extra() + " " + was.extra();
                      }));
  private static final Job NARROW =
      Lines.job(
          lines ->
              lines
                  .keyBy(Long.class, line -> 0L)
                  .map(
                      StateSpec.of("seen", Narrow.class),
                      String.class,
                      (line, state, context) -> ""));

  private DropCounts drops = DropCounts.NONE;
  private LocalRun.Checkpoint checkpoint;

  @Test
  void aStateStartsEmpty() throws IOException {
    assertThat(rowsAcross(Lines.job(lines -> lines))).containsExactly("0 0 0", "0 0 0", "1 1 1");
  }

  @Test
  void fieldsStartEmptyAtAnyDepth() throws IOException {
    assertThat(rowsAcross(NARROW)).containsExactly("0 0 0", "1 0 0", "2 1 1");
  }

  /** One row before the drop, one after the upgrade back, and one after a later checkpoint. */
  private List<Object> rowsAcross(Job between) throws IOException {
    Object before = nextRow();
    drops = Programs.dropsAfter(drops, compile(between).shape(), compile(WIDE).shape());
    return List.of(before, nextRow(), nextRow());
  }

  private Object nextRow() throws IOException {
    Program program = compile(WIDE);
    try (LocalRun run = new LocalRun(program, new Lines(1), 100, 16, 1)) {
      if (checkpoint != null) {
        run.restore(checkpoint);
      }
      LocalRun.Batch batch =
          run.run((partition, into) -> into.accept(0, "x".getBytes(UTF_8), 0, 1), false);
      checkpoint = run.fullCheckpoint();
      return batch.read(program.outputs().get(0)).get(0).get(0);
    }
  }

  private Program compile(Job job) {
    return Programs.compile(job, Map.of(), Semantics.LATEST, drops, "", System::nanoTime);
  }
}
