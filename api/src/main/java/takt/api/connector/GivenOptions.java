package takt.api.connector;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import takt.api.Options;

/** The options of a job or a decoder, and which of them it has asked for. */
public final class GivenOptions implements Options {
  private final Map<String, String> given;
  private final Set<String> asked = new TreeSet<>();
  private final Set<String> used = new HashSet<>();
  private final Map<String, Set<String>> defaults = new TreeMap<>();

  public GivenOptions(Map<String, String> given) {
    this.given = given;
  }

  @Override
  public String text(String name, String fallback) {
    asked.add(name);
    List<String> names =
        Stream.of(name, Logins.SECRET + name, Logins.PLAIN + name)
            .filter(given::containsKey)
            .toList();
    if (names.isEmpty()) {
      defaults.computeIfAbsent(name, unused -> new HashSet<>()).add(fallback);
      return fallback;
    }
    // Code may itself ask for both "x" and "secret.x", so the very name comes first.
    used.add(names.get(0));
    return given.getOrDefault(names.get(0), fallback);
  }

  @Override
  public int integer(String name, int fallback, int min, int max) {
    String text = text(name, Integer.toString(fallback));
    String problem =
        "Option '%s' is '%s'; give a whole number from %d to %d".formatted(name, text, min, max);
    int value;
    try {
      value = Integer.parseInt(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(problem, e);
    }
    if (value < min || value > max) {
      throw new IllegalArgumentException(problem);
    }
    return value;
  }

  /** The names that have been asked for so far, whether they were given or not. */
  public Set<String> asked() {
    return new TreeSet<>(asked);
  }

  /** For each option that was asked for and not given, the defaults that stood in. */
  public Map<String, Set<String>> defaults() {
    return new TreeMap<>(defaults);
  }

  /**
   * @param owner names who was given them, as in {@code "job"}
   */
  public void requireAllAsked(String owner) {
    for (String name : new TreeSet<>(given.keySet())) {
      if (!used.contains(name)) {
        throw new IllegalArgumentException(
            "The %s has no option '%s'; it has %s".formatted(owner, name, asked));
      }
    }
  }
}
