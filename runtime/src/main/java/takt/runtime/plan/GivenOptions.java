package takt.runtime.plan;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import takt.api.Options;

/** A job's options, and which of them it has asked for. */
public final class GivenOptions implements Options {
  private final Map<String, String> given;
  private final Set<String> asked = new TreeSet<>();

  public GivenOptions(Map<String, String> given) {
    this.given = given;
  }

  @Override
  public String text(String name, String fallback) {
    asked.add(name);
    return given.getOrDefault(name, fallback);
  }

  @Override
  public int integer(String name, int fallback, int min, int max) {
    String text = text(name, Integer.toString(fallback));
    String problem =
        "Option '%s' is '%s'; give a whole number from %d to %d".formatted(name, text, min, max);
    try {
      int value = Integer.parseInt(text);
      Definition.require(value >= min && value <= max, "%s", problem);
      return value;
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }

  public void requireAllAsked() {
    for (String name : new TreeSet<>(given.keySet())) {
      Definition.require(
          asked.contains(name), "The job has no option '%s'; it has %s", name, asked);
    }
  }
}
