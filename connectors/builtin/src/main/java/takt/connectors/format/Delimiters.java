package takt.connectors.format;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** What may separate the columns of CSV with a header. */
public final class Delimiters {
  private Delimiters() {}

  /** All of them, in the order in which to try whether the header names the job's fields. */
  public static List<Character> likeliestFirst(String header) {
    return Stream.of(',', ';', '\t', '|')
        .sorted(Comparator.comparingLong(each -> -header.chars().filter(c -> c == each).count()))
        .toList();
  }
}
