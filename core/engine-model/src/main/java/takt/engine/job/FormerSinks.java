package takt.engine.job;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import takt.engine.job.Export.ConnectorNote;
import takt.runtime.OutputSchema;

/**
 * The sinks of a job whose restored job has other ones. The archive keeps them until that restored
 * job is proved right, so that the next can still take them over.
 *
 * @param label see {@link Export#sink}
 * @param progress see {@link Growth#sinks}
 * @param outputs see {@link Growth#outputs}
 */
public record FormerSinks(
    String label,
    List<ConnectorNote> notes,
    List<Growth.Progress> progress,
    List<OutputSchema> outputs) {

  /** All that a description has, other than those with this label. Latest first. */
  public static List<FormerSinks> besides(String label, Export described) {
    Growth growth = requireNonNull(described.growth());
    var own =
        new FormerSinks(
            described.sink(),
            new ExportedSinks(described).notes(),
            growth.sinks(),
            growth.outputs());
    return Stream.concat(Stream.of(own), growth.formerSinks().stream())
        .filter(those -> !those.progress.isEmpty() && !those.label.equals(label))
        .toList();
  }
}
