package takt.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

class LayersTest {
  /** A line of jdeps. A nested class counts as its outer one. */
  private static final Pattern USE =
      Pattern.compile("coordinator\\.([\\w.]+)\\S*\\s+-> takt\\.engine\\.coordinator\\.([\\w.]+)");

  @Test
  void theCoordinatorsFilesFormNoCircle() {
    Map<String, Set<String>> uses = uses();
    assertThat(uses.get("LeadingCoordinator")).contains("LeaderTerm");
    assertThat(uses.keySet().stream().filter(file -> reachedFrom(file, uses).contains(file)))
        .as("files that depend on themselves through others")
        .isEmpty();
  }

  private static Map<String, Set<String>> uses() {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    ToolProvider.findFirst("jdeps")
        .orElseThrow()
        .run(out, out, "-v", "-filter:none", "target/classes");
    Map<String, Set<String>> uses = new TreeMap<>();
    USE.matcher(text.toString())
        .results()
        .filter(use -> !use.group(1).equals(use.group(2)))
        .forEach(
            use -> uses.computeIfAbsent(use.group(1), file -> new TreeSet<>()).add(use.group(2)));
    return uses;
  }

  private static Set<String> reachedFrom(String file, Map<String, Set<String>> uses) {
    Set<String> reached = new TreeSet<>();
    Deque<String> open = new ArrayDeque<>(List.of(file));
    while (!open.isEmpty()) {
      uses.getOrDefault(open.remove(), Set.of()).stream().filter(reached::add).forEach(open::add);
    }
    return reached;
  }
}
