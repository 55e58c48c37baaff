package takt.runtime;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What an upgrade may remove, as the user has named it: {@code STATE}, {@code STATE.FIELD}, {@code
 * OUTPUT}, or {@code *} for all. Without that, a renamed field would lose its values in silence.
 */
public record Drops(Set<String> names) {
  /**
   * The option that lists them, with commas between. It is Takt's own, and no job need ask for it.
   */
  public static final String OPTION = "takt.drop";

  public static final Drops ALL = parse("*");

  public static Drops parse(String list) {
    return new Drops(Arrays.stream(list.split(",")).map(String::strip).collect(Collectors.toSet()));
  }

  public boolean has(String name) {
    return names.contains("*") || names.contains(name);
  }
}
