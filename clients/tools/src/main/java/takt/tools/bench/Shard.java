package takt.tools.bench;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The part of each batch's rows that one of several readers takes. */
public record Shard(int index, int count) {
  public static final Shard ALL = new Shard(0, 1);

  private static final Pattern TEXT = Pattern.compile("([0-9]{1,4})/([0-9]{1,4})");

  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "there is no shard %d of %d; they count from 0".formatted(index, count));
    }
  }

  static Shard parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "--shard is '" + text + "'; give this reader's index and their number, such as 0/4");
    }
    return new Shard(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
