package takt.client;

import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import takt.client.LeaderLink.Outcome;

/**
 * The query parameters that waive a check which 0.5.0 does not make. Clients are upgraded first,
 * and a leader of that release refuses these as unknown. Without one, it does what was asked.
 */
final class Waivers {
  private static final List<String> NAMES = List.of("try", "drop_unpublished");

  private Waivers() {}

  /** Asks one leader for the path, and again without a waiver that it does not know. */
  static Outcome send(String path, Function<String, Outcome> leader) {
    Outcome outcome = leader.apply(path);
    return NAMES.stream()
        .filter(name -> outcome.status() == 400 && path.contains(name + "="))
        .filter(name -> outcome.text().contains("unknown query parameter '" + name + "'"))
        .findAny()
        .map(name -> leader.apply(without(name, path)))
        .orElse(outcome);
  }

  private static String without(String name, String path) {
    int mark = path.indexOf('?');
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    Arrays.stream(path.substring(mark + 1).split("&", -1))
        .filter(pair -> !pair.startsWith(name + "="))
        .forEach(query::add);
    return path.substring(0, mark) + query;
  }
}
