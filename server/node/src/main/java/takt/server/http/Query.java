package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request's query parameters. Bad input throws {@link HttpError}. */
public final class Query {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

  private final Map<String, String> values = new TreeMap<>();

  Query(@Nullable String raw, Collection<String> known) {
    for (String pair : raw == null || raw.isEmpty() ? new String[0] : raw.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = decode(parts[0]);
      if (!known.contains(name)) {
        throw new HttpError(
            400, "unknown query parameter '" + name + "'; this path takes " + known);
      }
      if (values.put(name, parts.length < 2 ? "" : decode(parts[1])) != null) {
        throw new HttpError(400, "the query gives '" + name + "' twice");
      }
    }
  }

  public Optional<String> text(String name) {
    return Optional.ofNullable(values.get(name));
  }

  /** A parameter that is a whole number from 0 to {@code max}. */
  public long number(String name, long fallback, long max) {
    String text = values.get(name);
    if (text == null) {
      return fallback;
    }
    if (!NUMBER.matcher(text).matches() || Long.parseLong(text) > max) {
      String range = max == Long.MAX_VALUE ? "0 or more" : "from 0 to " + max;
      throw new HttpError(400, name + " is '" + text + "'; give a whole number, " + range);
    }
    return Long.parseLong(text);
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw new HttpError(400, "the query has a % without two hex digits; write one as %25");
    }
  }
}
