package takt.engine.coordinator.admission;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import takt.engine.job.Endpoint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.runtime.OutputSchema;

/**
 * A job's outputs and sinks after an upgrade. An outside sink keeps its outputs and their order for
 * life. A new output goes to the sink without a name if that is tended, and otherwise to the store.
 */
record UpgradedOutputs(List<OutputSchema> outputs, Endpoint sink) {
  /** Blocks, and prepares the sinks. */
  static UpgradedOutputs of(
      JobRecord old, List<OutputSchema> now, JobLoader loader, JobSpec next, byte[] jar)
      throws IOException {
    List<OutputSchema> all =
        new ArrayList<>(OutputSchema.afterUpgrade(old.traits().outputs(), now));
    Endpoint sink = old.spec().sink();
    if (!sink.isOutside()) {
      return new UpgradedOutputs(List.copyOf(all), sink);
    }
    List<String> known = old.traits().outputs().stream().map(OutputSchema::name).toList();
    // The rejects stay last.
    all.subList(0, all.size() - 1)
        .sort(Comparator.comparingInt(o -> Math.floorMod(known.indexOf(o.name()), known.size())));
    List<Endpoint.Member> parts = new ArrayList<>(sink.parts());
    Endpoint store = Endpoint.STORE;
    // Publishers of c9991584 cannot extend a sink.
    boolean takesMore =
        next.code().semantics().atLeastV5()
            && SinkRoute.of(old).stream()
                .anyMatch(route -> route.sink().name().isEmpty() && loader.isTended(route));
    all.stream()
        .filter(output -> !takesMore && !known.contains(output.name()))
        .forEach(o -> parts.add(new Endpoint.Member(o.name(), store.scheme(), store.label(), "")));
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
}
