package takt.engine.job;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The value that a job's parameter has from one batch on. It is part of the lineage.
 *
 * @param json empty if an upgrade has dropped the value, so that later code starts from its default
 */
public record Parameter(String name, String json, long fromBatch) {
  /** The batch of a drop until the job is fenced, and the new code's first batch is known. */
  private static final long UNDATED = Long.MAX_VALUE;

  /** Ends a value with the upgrade that is stored with it; see {@link #dated}. */
  public static Parameter drop(String name) {
    return new Parameter(name, "", UNDATED);
  }

  public boolean drops() {
    return json.isEmpty();
  }

  /** The history in which the latest upgrade's drops apply from its first batch. */
  public static List<Parameter> dated(List<Parameter> history, long firstBatch) {
    List<Parameter> dated = history;
    for (Parameter each : history) {
      if (each.fromBatch == UNDATED) {
        dated = new Parameter(each.name, each.json, firstBatch).addedTo(dated);
      }
    }
    return dated;
  }

  /** Drops the values that were replaced by this batch or earlier, or before any batch had them. */
  public static List<Parameter> neededFrom(List<Parameter> history, long batch) {
    Map<String, Parameter> last = new LinkedHashMap<>();
    history.forEach(p -> last.put(Math.max(batch, p.fromBatch) + " " + p.name, p));
    return last.values().stream().filter(p -> p.fromBatch > batch || !p.drops()).toList();
  }

  /** The values that no later entry has dropped. */
  public static List<Parameter> notDropped(List<Parameter> history) {
    Set<String> dropped = new HashSet<>();
    Deque<Parameter> kept = new ArrayDeque<>();
    for (int i = history.size() - 1; i >= 0; i--) {
      Parameter each = history.get(i);
      if (each.drops()) {
        dropped.add(each.name);
      } else if (!dropped.contains(each.name)) {
        kept.addFirst(each);
      }
    }
    return List.copyOf(kept);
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
    values.values().removeIf(String::isEmpty);
    return Collections.unmodifiableMap(values);
  }
}
