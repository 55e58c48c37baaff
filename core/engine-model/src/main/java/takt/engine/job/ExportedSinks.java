package takt.engine.job;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import takt.engine.job.Export.ConnectorNote;
import takt.runtime.OutputSchema;
import takt.runtime.Programs;

/**
 * Which outputs went to which of an exported job's sinks. A sink is known by its {@link
 * Endpoint.Member#name}.
 */
public record ExportedSinks(Export from) {
  /** None in version 1. */
  public List<ConnectorNote> notes() {
    return from.connectors() == null ? List.of() : from.connectors().sinks();
  }

  /** In the order by which that sink numbered them. */
  public List<OutputSchema> outputsOf(String sink) {
    return SinkRoute.outputsOf(sink, notes().stream().map(ConnectorNote::name).toList(), outputs());
  }

  private List<OutputSchema> outputs() {
    if (from.growth() != null) {
      return from.growth().outputs();
    }
    List<OutputSchema> noted = from.code().outputs();
    return noted.isEmpty() ? Programs.outputs(from.code().shape()) : noted;
  }

  /** Whether sinks of only these names would leave rows to the store that went outside. */
  public boolean needSinkWithoutName(Set<String> given) {
    if (given.contains("") || !outside().contains("")) {
      return false;
    }
    List<String> had = namesOf(outputsOf(""));
    List<String> main = withoutRejects(had);
    return !given.containsAll(main.isEmpty() ? had : main);
  }

  /**
   * Refuses addresses that lack one of the outside sinks, unless one address replaces them all.
   *
   * @param outputs the new job's
   */
  public void requireEach(Map<String, String> addresses, List<OutputSchema> outputs) {
    boolean replacesAll =
        addresses.size() == 1
            && (!outside().contains("")
                || addresses.values().stream().noneMatch(ExportedSinks::isOutside));
    List<String> missing =
        outside().stream()
            .filter(name -> !addresses.containsKey(name) && namesOf(outputs).contains(name))
            .map(name -> "--sink " + name + "=ADDRESS")
            .toList();
    if (!replacesAll && !missing.isEmpty()) {
      throw new IllegalArgumentException(
          "the exported job's sinks were %s, and one that is left out would get no more rows; add %s, where ADDRESS may be store"
              .formatted(from.sink(), String.join(" ", missing)));
    }
  }

  /**
   * A job's outputs in the order that leaves each at its index in the sink without a name.
   *
   * @param withDropped whether to keep those that the code no longer defines, as an upgrade does
   */
  public List<OutputSchema> inTheirOrder(List<OutputSchema> defined, boolean withDropped) {
    List<OutputSchema> had = outputsOf("");
    List<String> order = namesOf(had);
    List<OutputSchema> all = new ArrayList<>(defined);
    if (withDropped) {
      all.addAll(0, had.stream().filter(one -> !namesOf(defined).contains(one.name())).toList());
    }
    // The rejects stay last, and new outputs come before them.
    all.subList(0, all.size() - 1)
        .sort(
            Comparator.comparingInt(
                one -> Math.floorMod(order.indexOf(one.name()), order.size() + 1)));
    return List.copyOf(all);
  }

  /**
   * Refuses to go on in a sink that numbers its outputs, if the export may hide that an upgrade has
   * reordered or dropped some. A sink with a name has only one.
   */
  public void requireKnownOrder(Endpoint.Member sink) {
    // A job with a strict jar was exported by a release that notes any other order than the code's.
    boolean isKnown =
        from.growth() != null || !from.code().outputs().isEmpty() || from.code().hasStrictJar();
    if (sink.name().isEmpty() && !isKnown) {
      throw new IllegalArgumentException(
          ("the export is of an earlier release, and does not say in which order %s has its outputs, so one could get another's rows."
                  + " Export the job again with this release, or give their order at its first submit, with any that an upgrade has dropped. If none has changed it, that is --output-order %s")
              .formatted(sink.label(), String.join(",", withoutRejects(namesOf(outputsOf(""))))));
    }
  }

  /**
   * The export, with the order of outputs that an operator states for the sink without a name. One
   * that the code no longer defines only holds its index, and has no columns.
   */
  public Export inOrder(List<String> stated) {
    List<OutputSchema> all = outputs();
    List<String> had = withoutRejects(namesOf(outputsOf("")));
    boolean isNoted = from.growth() != null || !from.code().outputs().isEmpty();
    boolean fits =
        isNoted
            ? stated.equals(had)
            : stated.containsAll(had)
                && Set.copyOf(stated).size() == stated.size()
                && stated.stream()
                    .allMatch(name -> had.contains(name) || !namesOf(all).contains(name));
    if (!fits) {
      throw new IllegalArgumentException(
          "--output-order does not fit the export, whose sink without a name has the outputs "
              + had);
    }
    List<OutputSchema> ordered = new ArrayList<>();
    for (String name : stated) {
      int index = namesOf(all).indexOf(name);
      ordered.add(index < 0 ? new OutputSchema(name, List.of()) : all.get(index));
    }
    all.stream().filter(output -> !stated.contains(output.name())).forEach(ordered::add);
    return isNoted ? from : from.withOutputs(ordered);
  }

  /** Refuses outputs for a sink that has rows, if one of its indexes would mean another output. */
  public void requireSameIndexes(Endpoint.Member sink, List<OutputSchema> taken) {
    List<String> had = withoutRejects(namesOf(outputsOf(sink.name())));
    List<String> gets = withoutRejects(namesOf(taken));
    if (!notes().isEmpty() && !had.equals(gets.stream().limit(had.size()).toList())) {
      throw new IllegalArgumentException(
          "%s has the outputs %s, and would now get %s; give each --sink as it was: %s"
              .formatted(sink.label(), had, gets, from.sink()));
    }
  }

  /** Whether an address, or its scheme, is of a sink that publishers fill. */
  public static boolean isOutside(String address) {
    return !address.equals(Endpoint.STORE.label()) && !address.equals(Endpoint.DISCARD.label());
  }

  private List<String> outside() {
    return notes().stream()
        .filter(note -> isOutside(note.scheme()))
        .map(ConnectorNote::name)
        .toList();
  }

  private List<String> withoutRejects(List<String> names) {
    List<OutputSchema> all = outputs();
    return names.stream().filter(name -> !name.equals(all.get(all.size() - 1).name())).toList();
  }

  private static List<String> namesOf(List<OutputSchema> outputs) {
    return outputs.stream().map(OutputSchema::name).toList();
  }
}
