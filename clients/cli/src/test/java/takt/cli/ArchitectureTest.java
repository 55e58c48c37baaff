package takt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;

class ArchitectureTest {
  private static final Path ROOT = Path.of("../..");

  private static final String DEPENDENCIES =
      "/project/dependencies/dependency[groupId='dev.takt' and not(scope='test')]/artifactId";

  /** A row of the table: the module, what it is, and what it depends on. */
  private static final Pattern ROW = Pattern.compile("\\| `([a-z0-9/-]+)` \\|.*\\|([^|]*)\\|");

  @Test
  void modulesDependOnExactlyWhatTheArchitectureSays() throws Exception {
    Map<String, String> folders = new TreeMap<>();
    for (String module : select(ROOT, "/project/modules/module")) {
      select(ROOT.resolve(module), "/project/artifactId").forEach(id -> folders.put(id, module));
    }
    Map<String, Set<String>> built = new TreeMap<>();
    for (String module : folders.values()) {
      built.put(
          module,
          select(ROOT.resolve(module), DEPENDENCIES).stream()
              .map(folders::get)
              .collect(Collectors.toCollection(TreeSet::new)));
    }
    String page = Files.readString(ROOT.resolve("docs/architecture.md"));
    String section = page.substring(page.indexOf("## Modules")).split("\n## ", 2)[0];
    Map<String, Set<String>> drawn = new TreeMap<>();
    for (Matcher row : section.lines().map(ROW::matcher).filter(Matcher::matches).toList()) {
      drawn.put(
          row.group(1),
          Pattern.compile("[a-z0-9/-]+")
              .matcher(row.group(2))
              .results()
              .map(MatchResult::group)
              .collect(Collectors.toCollection(TreeSet::new)));
    }
    assertThat(built).isEqualTo(drawn);
  }

  private static Set<String> select(Path module, String path) throws Exception {
    var pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(module.resolve("pom.xml").toFile());
    NodeList found =
        (NodeList)
            XPathFactory.newInstance().newXPath().evaluate(path, pom, XPathConstants.NODESET);
    return IntStream.range(0, found.getLength())
        .mapToObj(i -> found.item(i).getTextContent())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
