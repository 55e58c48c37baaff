package takt.server.job;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import takt.api.connector.Position;
import takt.connectors.Pins;
import takt.engine.job.Endpoint;
import takt.runtime.input.CombinedSource;

/**
 * Where a job stands in its inputs, in terms that can be compared with another job's.
 *
 * @param offsets by a name for the input that holds no secret, and then by partition
 */
record InputPlace(Map<String, Map<Integer, Long>> offsets) {
  /** The parts of an identity that say what is read, where the others say how. */
  private static final List<String> NAMES_OF_CONTENT = List.of("topic id", "content");

  static InputPlace of(Endpoint source, Map<String, String> identity, List<Position> cuts) {
    Map<String, Map<Integer, Long>> all = new TreeMap<>();
    Map<Integer, List<Position>> bySource = CombinedSource.byMember(cuts);
    for (int index = 0; index < source.parts().size(); index++) {
      Map<Integer, Long> its = new TreeMap<>();
      bySource.getOrDefault(index, List.of()).forEach(at -> its.put(at.partition(), at.offset()));
      all.put(nameOf(source.parts().get(index), index, identity), its);
    }
    return new InputPlace(all);
  }

  /** A source without an identity is known by its address. */
  private static String nameOf(Endpoint.Member source, int index, Map<String, String> identity) {
    String prefix = CombinedSource.nameInIdentity(index, "");
    Map<String, String> its = new TreeMap<>();
    identity.forEach(
        (name, value) -> {
          if (index == 0 ? !name.matches("source \\d+('s .*)?") : name.startsWith(prefix)) {
            its.put(name.substring(prefix.length()), value);
          }
        });
    return source.scheme()
        + ":"
        + NAMES_OF_CONTENT.stream()
            .filter(its::containsKey)
            .map(its::get)
            .findFirst()
            .orElse(Pins.fingerprint(its.isEmpty() ? source.label() : its.toString()));
  }

  Set<String> inputs() {
    return offsets.keySet();
  }

  /** The same place under further names, as in a mirror and its original. */
  InputPlace and(InputPlace other) {
    Map<String, Map<Integer, Long>> all = new TreeMap<>(other.offsets);
    all.putAll(offsets);
    return new InputPlace(all);
  }

  /** Empty if an export that begins here follows that end, in all inputs that both have. */
  String differenceFrom(InputPlace end) {
    Set<String> common = new TreeSet<>(inputs());
    common.retainAll(end.inputs());
    for (String input : common) {
      Map<Integer, Long> begins = offsets.getOrDefault(input, Map.of());
      Map<Integer, Long> ended = end.offsets.getOrDefault(input, Map.of());
      Set<Integer> partitions = new TreeSet<>(begins.keySet());
      partitions.addAll(ended.keySet());
      for (int partition : partitions) {
        long first = begins.getOrDefault(partition, 0L);
        long last = ended.getOrDefault(partition, 0L);
        if (first != last) {
          return "It ended at offset %d of partition %d, and the export begins at %d"
              .formatted(last, partition, first);
        }
      }
    }
    return common.isEmpty() ? "It read another copy of that, whose offsets may differ" : "";
  }
}
