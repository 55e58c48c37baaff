package takt.connectors;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An address of the form {@code scheme:PATH?name=value&...}. The options start at the last question
 * mark. Nothing is percent-decoded, so a path is written as it is.
 */
public record PathAddress(String target, Map<String, String> options) {
  public static final Map<String, Long> TIME_UNITS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L);
  public static final Map<String, Long> SIZE_UNITS = Map.of("k", 1L << 10, "m", 1L << 20);

  private static final Pattern AMOUNT = Pattern.compile("([1-9][0-9]{0,8})([a-z]+)");

  /** Parses an address, refusing options that are not among those known. */
  public static PathAddress parse(String address, List<String> known) {
    int colon = address.indexOf(':');
    int question = address.lastIndexOf('?');
    String path = address.substring(colon + 1, question < 0 ? address.length() : question);
    if (path.isEmpty()) {
      throw new IllegalArgumentException("the source '" + address + "' needs a path");
    }
    Map<String, String> options = new HashMap<>();
    String query = question < 0 ? "" : address.substring(question + 1);
    for (String option : query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] parts = option.split("=", 2);
      if (parts.length < 2 || !known.contains(parts[0])) {
        throw new IllegalArgumentException(
            "unknown option '%s' in the source '%s': it takes %s=..."
                .formatted(option, address, String.join("=..., ", known)));
      }
      if (options.put(parts[0], parts[1]) != null) {
        throw new IllegalArgumentException(
            "the source '" + address + "' gives " + parts[0] + " twice");
      }
    }
    return new PathAddress(path, Map.copyOf(options));
  }

  public int number(String name, int usual, int least, int most) {
    String text = options.getOrDefault(name, "" + usual);
    int number = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
    if (number < least || number > most) {
      throw wrong(name, "from " + least + " to " + most);
    }
    return number;
  }

  /** The first choice is the default. */
  public String choice(String name, String... choices) {
    String text = options.getOrDefault(name, choices[0]);
    if (!List.of(choices).contains(text)) {
      throw wrong(name, "one of " + String.join(", ", choices));
    }
    return text;
  }

  /** A number above zero with a unit, such as {@code 5m}. */
  public long amount(String name, String usual, Map<String, Long> units, String most) {
    long amount = amountOf(options.getOrDefault(name, usual), units);
    if (amount == 0 || amount > amountOf(most, units)) {
      throw wrong(
          name,
          "a whole number with one of the units %s, up to %s"
              .formatted(new TreeSet<>(units.keySet()), most));
    }
    return amount;
  }

  private static long amountOf(String text, Map<String, Long> units) {
    Matcher parts = AMOUNT.matcher(text);
    return parts.matches()
        ? Long.parseLong(parts.group(1)) * units.getOrDefault(parts.group(2), 0L)
        : 0;
  }

  private IllegalArgumentException wrong(String name, String rule) {
    return new IllegalArgumentException(
        "%s is '%s', but must be %s".formatted(name, options.get(name), rule));
  }

  public Path path() {
    return LocalPaths.of(target).toAbsolutePath();
  }
}
