package takt.engine.job;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The value that a job's parameter has from one batch on. It is part of the lineage. */
public record Parameter(String name, String json, long fromBatch) {
  /** Drops the values that were replaced by this batch or earlier. */
  public static List<Parameter> neededFrom(List<Parameter> history, long batch) {
    return history.stream()
        .filter(
            p ->
                history.stream()
                    .noneMatch(
                        later ->
                            later.name.equals(p.name)
                                && later.fromBatch > p.fromBatch
                                && later.fromBatch <= batch))
        .toList();
  }

  /** The history with this value, in place of any that an export has brought for later batches. */
  public List<Parameter> addedTo(List<Parameter> history) {
    return Stream.concat(
            history.stream().filter(p -> !p.name.equals(name) || p.fromBatch <= fromBatch),
            Stream.of(this))
        .toList();
  }

  /** The values in force at a batch, given a history that is oldest first. */
  public static Map<String, String> valuesAt(List<Parameter> history, long batch) {
    Map<String, String> values = new TreeMap<>();
    history.stream()
        .filter(p -> p.fromBatch() <= batch)
        .forEach(p -> values.put(p.name(), p.json()));
    return Collections.unmodifiableMap(values);
  }
}
