package takt.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gradient-boosted trees, from the text that XGBoost's {@code dump_model} writes. It adds in floats
 * and in the trees' order, as XGBoost does.
 */
final class Forest {
  private static final Pattern SPLIT =
      Pattern.compile("(\\d+):\\[f(\\d+)<([^\\]]+)] yes=(\\d+),no=(\\d+),.*");
  private static final Pattern LEAF = Pattern.compile("(\\d+):leaf=([^,]+)(?:,cover=.*)?");

  /**
   * A node is four numbers: its feature or -1 for a leaf, the bits of its threshold or value, and
   * where its two children start.
   */
  private static final int NODE = 4;

  private final List<int[]> trees = new ArrayList<>();

  /** A forest without trees. */
  Forest() {}

  /**
   * Throws {@link IllegalArgumentException}, naming the line, unless the file is a dump of trees
   * over this many features.
   */
  Forest(byte[] dump, int features) {
    List<int[]> nodes = new ArrayList<>();
    int number = 0;
    String text = new String(dump, UTF_8).replaceFirst("^\uFEFF", "");
    for (String line : (Iterable<String>) text.lines().map(String::strip)::iterator) {
      number++;
      if (line.startsWith("booster[")) {
        addTree(nodes);
      } else if (!line.isEmpty()) {
        try {
          nodes.add(node(line, number, features));
        } catch (NumberFormatException e) {
          throw new IllegalArgumentException("line " + number + " has a bad number", e);
        }
      }
    }
    addTree(nodes);
    if (trees.isEmpty()) {
      throw new IllegalArgumentException("it has no trees");
    }
  }

  /** The node's id, and then the node. */
  private static int[] node(String line, int number, int features) {
    Matcher split = SPLIT.matcher(line);
    if (split.matches() && Integer.parseInt(split.group(2)) < features) {
      return new int[] {
        Integer.parseInt(split.group(1)),
        Integer.parseInt(split.group(2)),
        bits(split.group(3)),
        Integer.parseInt(split.group(4)),
        Integer.parseInt(split.group(5))
      };
    }
    Matcher leaf = LEAF.matcher(line);
    if (leaf.matches()) {
      return new int[] {Integer.parseInt(leaf.group(1)), -1, bits(leaf.group(2)), 0, 0};
    }
    throw new IllegalArgumentException(
        "line %d is no node of XGBoost's text dump, in UTF-8, with the features f0 to f%d"
            .formatted(number, features - 1));
  }

  private static int bits(String number) {
    return Float.floatToIntBits(Float.parseFloat(number));
  }

  /** A dump lists a node before its children, and pruning may leave gaps among the ids. */
  private void addTree(List<int[]> nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    Map<Integer, Integer> starts = new HashMap<>();
    int[] tree = new int[NODE * nodes.size()];
    for (int i = nodes.size() - 1; i >= 0; i--) {
      int[] node = nodes.get(i);
      tree[NODE * i] = node[1];
      tree[NODE * i + 1] = node[2];
      for (int child = 0; child < 2 && node[1] >= 0; child++) {
        Integer start = starts.get(node[3 + child]);
        if (start == null) {
          throw new IllegalArgumentException(
              "tree %d lacks its node %d".formatted(trees.size(), node[3 + child]));
        }
        tree[NODE * i + 2 + child] = start;
      }
      if (starts.put(node[0], NODE * i) != null) {
        throw new IllegalArgumentException(
            "tree %d has its node %d twice; each tree must start with a line booster[N]:"
                .formatted(trees.size(), node[0]));
      }
    }
    trees.add(tree);
    nodes.clear();
  }

  /** Each row's sum of leaves. One tree takes all rows while it is in the cache. */
  float[] margins(float[][] rows) {
    float[] sums = new float[rows.length];
    for (int[] tree : trees) {
      for (int row = 0; row < rows.length; row++) {
        float[] features = rows[row];
        int at = 0;
        while (tree[at] >= 0) {
          at = tree[at + (features[tree[at]] < Float.intBitsToFloat(tree[at + 1]) ? 2 : 3)];
        }
        sums[row] += Float.intBitsToFloat(tree[at + 1]);
      }
    }
    return sums;
  }
}
