package takt.tools.load;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of several that share partitions, each taking every n-th. The index counts from 0. */
record LoadPart(int index, int count) {
  static final LoadPart WHOLE = new LoadPart(0, 1);

  private static final Pattern TEXT = Pattern.compile("(\\d{1,3})/(\\d{1,3})");

  /** Users count from 1. */
  static LoadPart parse(String text) {
    Matcher numbers = TEXT.matcher(text);
    if (numbers.matches()) {
      int index = Integer.parseInt(numbers.group(1)) - 1;
      int count = Integer.parseInt(numbers.group(2));
      if (index >= 0 && index < count) {
        return new LoadPart(index, count);
      }
    }
    throw new IllegalArgumentException("--part " + text + " is not I/N with I from 1 to N");
  }

  boolean has(int partition) {
    return partition % count == index;
  }

  /** One of some pieces of this part. */
  LoadPart piece(int piece, int pieces) {
    return new LoadPart(index + piece * count, pieces * count);
  }
}
