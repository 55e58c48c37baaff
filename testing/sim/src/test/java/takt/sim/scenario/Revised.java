package takt.sim.scenario;

import java.util.Map;
import takt.api.Context;
import takt.api.Job;
import takt.api.KeyedStream;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.runtime.Programs;
import takt.simworld.Simulation;

/**
 * One revision of a job that counts each key's records, in a state whose parts come and go.
 *
 * @param most the largest value that its parameter takes; 0 if it has none
 * @param tag is in each of its rows
 */
record Revised(Kept kept, int most, int tag) {
  /** What the state "seen" holds. */
  enum Kept {
    NOTHING,
    COUNT,
    COUNT_AND_EXTRA,
    COUNT_AS_TEXT
  }

  public record Key(long value) {}

  public record Count(long n) {}

  public record Both(long n, long extra) {}

  public record Text(String n) {}

  public record Out(long n, long extra, long factor, long tag) {}

  static final int KEYS = 5;
  static final Revised FIRST = new Revised(Kept.COUNT_AND_EXTRA, 100, 0);

  /** Has a cluster compile each revision from its options, as a real one does. */
  static void loadIn(Trial trial) {
    trial
        .cluster()
        .loader()
        .wrapPrograms(
            (spec, first) ->
                Programs.compile(
                    JOB,
                    spec.code().options(),
                    spec.code().semantics(),
                    spec.code().dropCounts(),
                    spec.code().shape(),
                    Simulation::strandNanos));
  }

  static final Job JOB = (pipeline, options) -> of(options).define(pipeline);

  private static Revised of(Options options) {
    var unused = options.text("note", "");
    return new Revised(
        Kept.valueOf(options.text("kept", FIRST.kept.name())),
        options.integer("most", FIRST.most, 0, 1000),
        options.integer("tag", FIRST.tag, 0, 1000));
  }

  Map<String, String> options(String drops, String note) {
    return Map.of(
        "kept", kept.name(), "most", "" + most, "tag", "" + tag, "note", note, "takt.drop", drops);
  }

  private void define(Pipeline pipeline) {
    Parameter<Long> factor =
        most == 0 ? null : pipeline.parameter("factor", Long.class, 1L, this::check);
    KeyedStream<Long, Key> keyed =
        pipeline.source(Key.class).keyBy(key -> Math.floorMod(key.value(), (long) KEYS));
    var rows =
        switch (kept) {
          case NOTHING ->
              keyed.map(
                  StateSpec.of("other", Long.class),
                  Out.class,
                  (key, state, context) -> row(0, 0, factor, context));
          case COUNT ->
              keyed.map(
                  StateSpec.of("seen", Count.class),
                  Out.class,
                  (key, state, context) -> {
                    state.set(new Count(state.orElse(new Count(0)).n() + 1));
                    return row(state.get().n(), 0, factor, context);
                  });
          case COUNT_AND_EXTRA ->
              keyed.map(
                  StateSpec.of("seen", Both.class),
                  Out.class,
                  (key, state, context) -> {
                    Both old = state.orElse(new Both(0, 0));
                    state.set(new Both(old.n() + 1, old.extra() + 1));
                    return row(old.n() + 1, old.extra() + 1, factor, context);
                  });
          case COUNT_AS_TEXT ->
              keyed.map(
                  StateSpec.of("seen", Text.class),
                  Out.class,
                  (key, state, context) -> {
                    long n = Long.parseLong(state.orElse(new Text("0")).n()) + 1;
                    state.set(new Text("" + n));
                    return row(n, 0, factor, context);
                  });
        };
    rows.output("out");
  }

  private Out row(long n, long extra, Parameter<Long> factor, Context context) {
    return new Out(n, extra, factor == null ? 1 : context.get(factor), tag);
  }

  private void check(long value) {
    if (value > most) {
      throw new IllegalArgumentException("give at most " + most);
    }
  }
}
