package takt.commands.cluster;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.platform.SetupException;

/** Spells out ranges in host names: {@code node[08-10]} is node08, node09 and node10. */
public final class HostPatterns {
  private static final Pattern RANGE = Pattern.compile("(.*?)\\[([0-9]{1,6})-([0-9]{1,6})](.*)");
  private static final int MAX_NAMES = 2_000;

  private HostPatterns() {}

  public static List<String> expand(List<String> patterns) {
    List<String> names =
        patterns.stream().flatMap(HostPatterns::expand).limit(MAX_NAMES + 1).toList();
    if (names.size() > MAX_NAMES) {
      throw new SetupException(
          patterns + " names more than " + MAX_NAMES + " hosts; write *.domain instead");
    }
    return names;
  }

  private static Stream<String> expand(String pattern) {
    Matcher range = RANGE.matcher(pattern);
    if (!range.matches()) {
      return Stream.of(pattern);
    }
    int first = Integer.parseInt(range.group(2));
    int last = Integer.parseInt(range.group(3));
    if (first > last) {
      throw new SetupException("the range in " + pattern + " runs backward; swap its ends");
    }
    String digits = "%0" + range.group(2).length() + "d";
    List<String> rests = expand(List.of(range.group(4)));
    return IntStream.rangeClosed(first, last)
        .limit(MAX_NAMES / rests.size() + 1)
        .mapToObj(number -> range.group(1) + String.format(Locale.ROOT, digits, number))
        .flatMap(start -> rests.stream().map(rest -> start + rest));
  }
}
