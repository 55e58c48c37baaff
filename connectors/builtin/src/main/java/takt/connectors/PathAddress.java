package takt.connectors;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An address of the form {@code scheme:PATH?name=value&...}. The options start at the last question
 * mark. Nothing is percent-decoded, so a path is written as it is.
 */
public record PathAddress(String target, Map<String, String> options) {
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

  public Path path() {
    return LocalPaths.of(target).toAbsolutePath();
  }
}
