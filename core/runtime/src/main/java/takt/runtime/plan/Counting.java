package takt.runtime.plan;

import static takt.runtime.plan.Definition.require;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.runtime.Counts;
import takt.runtime.exec.Tape;

/**
 * The counters in a job's definition. All are declared, labels too, so that no input can raise
 * their number.
 */
final class Counting {
  /** Each takes up to 10 bytes of every manifest. */
  private static final int MAX_COUNTERS = 256;

  private static final int MAX_LABEL_CHARACTERS = 64;
  private static final String OTHER = "other";

  private final Map<Integer, String> byId = new LinkedHashMap<>();

  /** In the order of their definition. */
  List<String> names() {
    return List.copyOf(byId.values());
  }

  StreamUse add(String name) {
    Definition.requireName("counter", name);
    declare(name);
    return lane -> {
      Tape tape = lane.tape(lane.counters::addAll);
      int place = lane.counters.placeOf(name);
      return record -> tape.append().add(place);
    };
  }

  StreamUse add(String name, List<String> labels, Function<Object, @Nullable String> labelOf) {
    Definition.requireName("counter", name);
    for (String label : labels) {
      require(
          !label.isEmpty()
              && label.length() <= MAX_LABEL_CHARACTERS
              && label.chars().noneMatch(Character::isISOControl),
          "The label '%.80s' of the counter '%s' must have 1 to %d characters, and no control character",
          label,
          name,
          MAX_LABEL_CHARACTERS);
      declare(name + "." + label);
    }
    declare(name + "." + OTHER);
    return lane -> {
      Tape tape = lane.tape(lane.counters::addAll);
      Map<@Nullable String, Integer> places = new HashMap<>();
      labels.forEach(label -> places.put(label, lane.counters.placeOf(name + "." + label)));
      Integer other = lane.counters.placeOf(name + "." + OTHER);
      return record -> {
        int place = places.getOrDefault(labelOf.apply(record), other);
        tape.append().add(place);
      };
    };
  }

  private void declare(String counter) {
    String known = byId.putIfAbsent(Counts.idOf(counter), counter);
    require(
        known == null || known.equals(counter),
        "The counters '%s' and '%s' have the same hash; rename one",
        String.valueOf(known),
        counter);
    require(
        byId.size() <= MAX_COUNTERS,
        "A job may have %d counters, with one for each label, and '%s' is one more; use fewer labels, or aggregate into an output",
        MAX_COUNTERS,
        counter);
  }
}
