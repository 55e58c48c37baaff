package takt.engine.coordinator.admission;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import takt.api.migrations.Rule;
import takt.engine.job.Endpoint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.runtime.OutputSchema;

/**
 * A job's outputs and sinks after an upgrade. An outside sink keeps its outputs and their order for
 * life. A new output goes to the sink without a name, unless the upgrade gives it to the store. It
 * must do so if that sink cannot take it.
 */
record UpgradedOutputs(List<OutputSchema> outputs, Endpoint sink) {
  /**
   * Blocks, and prepares the sinks.
   *
   * @param stored the outputs that the upgrade gives to the store
   */
  static UpgradedOutputs of(
      JobRecord old,
      List<OutputSchema> now,
      Set<String> stored,
      JobLoader loader,
      JobSpec next,
      byte[] jar)
      throws IOException {
    List<OutputSchema> all =
        new ArrayList<>(OutputSchema.afterUpgrade(old.traits().outputs(), now));
    List<String> known = old.traits().outputs().stream().map(OutputSchema::name).toList();
    List<String> added =
        all.stream().map(OutputSchema::name).filter(name -> !known.contains(name)).toList();
    stored.forEach(name -> requireStorable(name, old, known, added));
    Endpoint sink = old.spec().sink();
    if (!sink.isOutside()) {
      return new UpgradedOutputs(List.copyOf(all), sink);
    }
    // The rejects stay last.
    all.subList(0, all.size() - 1)
        .sort(Comparator.comparingInt(o -> Math.floorMod(known.indexOf(o.name()), known.size())));
    List<Endpoint.Member> parts = new ArrayList<>(sink.parts());
    Endpoint store = Endpoint.STORE;
    List<String> published = added.stream().filter(name -> !stored.contains(name)).toList();
    for (SinkRoute route : SinkRoute.of(old)) {
      // Under earlier semantics the publishers do not extend a sink.
      boolean takesMore =
          Rule.SINKS_ARE_TENDED.holdsIn(next.code().semantics()) && loader.isTended(route);
      if (route.sink().name().isEmpty() && !takesMore && !published.isEmpty()) {
        throw refusal(route, published);
      }
    }
    added.forEach(
        name -> {
          if (stored.contains(name) || !hasSinkForOthers(old)) {
            parts.add(new Endpoint.Member(name, store.scheme(), store.label(), ""));
          }
        });
    for (SinkRoute after : SinkRoute.of(Endpoint.of(parts), all)) {
      SinkRoute before = SinkRoute.of(old).get(after.index());
      if (!after.equals(before)) {
        Endpoint.Member part = before.sink();
        String pinned = loader.widen(next, jar, before, after);
        parts.set(
            parts.indexOf(part),
            new Endpoint.Member(part.name(), part.scheme(), part.label(), pinned));
      }
    }
    return new UpgradedOutputs(List.copyOf(all), Endpoint.of(parts));
  }

  private static boolean hasSinkForOthers(JobRecord job) {
    return SinkRoute.of(job).stream().anyMatch(route -> route.sink().name().isEmpty());
  }

  /** One that stays in the store anyway may be named again. */
  private static void requireStorable(
      String name, JobRecord old, List<String> known, List<String> added) {
    if (!known.contains(name) && !added.contains(name)) {
      throw new IllegalArgumentException(
          "the job has no output '%s' to give to the store; its new ones are %s"
              .formatted(name, added));
    }
    for (SinkRoute route : SinkRoute.of(old)) {
      if (route.outputs().stream().anyMatch(output -> output.name().equals(name))) {
        throw new IllegalArgumentException(
            "the output '%s' goes to %s for life; only a new one can be given to the store"
                .formatted(name, route.sink().label()));
      }
    }
  }

  private static IllegalArgumentException refusal(SinkRoute route, List<String> outputs) {
    return new IllegalArgumentException(
        ("the sink %s cannot take the new outputs %s, whose rows would reach no sink. To keep them in the store, add %s."
                + " To publish them, stop and export the job, and submit the new code with --from")
            .formatted(
                route.sink().label(),
                outputs,
                outputs.stream().map(name -> "--sink " + name + "=store").collect(joining(" "))));
  }
}
