package takt.runtime;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import takt.runtime.state.DropCounts;

/**
 * What an upgrade may remove, as the user has named it: {@code STATE}, {@code STATE.FIELD}, {@code
 * OUTPUT}, {@code PARAMETER}, a {@link Skip.Joined}, or {@code *} for all. Without that, a renamed
 * field would lose its values in silence.
 *
 * @param earlier what upgrades have removed so far
 */
public record Drops(Set<String> names, DropCounts earlier) {
  /**
   * The option that lists them, with commas between. It is Takt's own, and no job need ask for it.
   */
  public static final String OPTION = "takt.drop";

  /**
   * Among them, it lets new code follow code whose input's fields cannot be learned. {@code *} does
   * not stand for it.
   */
  public static final String LAYOUT = "takt.layout";

  /** Among them, it lets the sums of former counters go that find no room. */
  public static final String COUNTERS = "takt.counters";

  /** Among them, it lets each option that the new code is not given take its default. */
  public static final String OPTIONS = "takt.options";

  public static final Drops ALL = parse("*", DropCounts.NONE);

  public static Drops parse(String list, DropCounts earlier) {
    return new Drops(
        Arrays.stream(list.split(",")).map(String::strip).collect(Collectors.toSet()), earlier);
  }

  public static boolean waivesLayout(Map<String, String> options) {
    return parse(options.getOrDefault(OPTION, ""), DropCounts.NONE).names.contains(LAYOUT);
  }

  public boolean has(String name) {
    return names.contains("*") || names.contains(name);
  }
}
