package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.SameContent.Verdict;

class SameContentTest {
  /** Too little for all keys at once. */
  private static final int MAP_BYTES = 4 * 24;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void copiesAreTheSameExactlyIfEachKeyEndsTheSame(@TempDir Path root) throws IOException {
    int same = 0;
    for (int round = 0; round < 300; round++) {
      String[] log =
          IntStream.range(0, 20)
              .mapToObj(at -> random.nextInt(6) + "=" + (random.nextInt(4) == 0 ? "" : "v" + at))
              .toArray(String[]::new);
      String[] one = thin(log);
      String[] other = thin(log);
      boolean holds =
          SameContent.of(
                  Histories.write(root.resolve("one"), String.join(" ", one)),
                  0,
                  Histories.write(root.resolve("other"), String.join(" ", other)),
                  MAP_BYTES)
              == Verdict.SAME;
      assertThat(holds).as("round %d", round).isEqualTo(table(one).equals(table(other)));
      same += holds ? 1 : 0;
    }
    assertThat(same).isBetween(50, 250);
  }

  @Test
  void whatOneCopyHasTrimmedDoesNotCount(@TempDir Path root) throws IOException {
    LogRange whole = Histories.write(root.resolve("whole"), "a=1 b=1 c=1");
    LogRange thinned = Histories.write(root.resolve("thinned"), "- b=1 c=1");
    assertThat(SameContent.of(whole, 0, thinned)).isEqualTo(Verdict.DIFFERENT);
    assertThat(SameContent.of(whole, 0, thinned.startingAt(1))).isEqualTo(Verdict.SAME);
    assertThat(SameContent.of(thinned.startingAt(1), 0, whole)).isEqualTo(Verdict.SAME);
  }

  private String[] thin(String[] log) {
    return Stream.of(log).map(word -> random.nextInt(10) == 0 ? "-" : word).toArray(String[]::new);
  }

  private static Map<Character, String> table(String[] log) {
    Map<Character, String> table = new HashMap<>();
    Stream.of(log).forEach(word -> table.put(word.charAt(0), word));
    table.values().removeIf(word -> !word.contains("v"));
    return table;
  }
}
