package takt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.NodeList;
import takt.api.migrations.Rule;

class ArchitectureTest {
  private static final Path ROOT = Path.of("../..");

  private static final String DEPENDENCIES =
      "/project/dependencies/dependency[groupId='dev.takt' and not(scope='test')]/artifactId";

  /** A row of the table: the module, what it is, and what it depends on. */
  private static final Pattern ROW = Pattern.compile("\\| `([a-z0-9/-]+)` \\|.*\\|([^|]*)\\|");

  /** Names one release's semantics, compares two, or chooses between them. */
  private static final Pattern CHECK_OF_A_RELEASE =
      Pattern.compile(
          "atLeastV\\d|Semantics\\.(V\\d|\\*)|isVersion\\d"
              + "|(?i:semantics)(\\(\\))?\\s*\\.(compareTo|ordinal)\\(|case V\\d");

  @Test
  void onlyMigrationsCheckForReleases() throws Exception {
    List<Path> live = liveSources();
    assertThat(live).hasSizeGreaterThan(1000);
    List<String> checks = new ArrayList<>();
    for (Path file : live) {
      CHECK_OF_A_RELEASE
          .matcher(Files.readString(file))
          .results()
          .forEach(check -> checks.add(ROOT.relativize(file) + ": " + check.group()));
    }
    assertThat(checks).as("ask for a takt.api.migrations.Rule instead").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job.semantics.atLeastV4()",
        "filter(Semantics::atLeastV6)",
        "semantics != Semantics.V1",
        "import static takt.api.connector.Semantics.V5;",
        "code.semantics().compareTo(oldest) >= 0",
        "semantics.ordinal() > 4",
        "case V2_SIGNED_ZERO -> true;",
        "pinned.isVersion1()"
      })
  void aCheckForAReleaseIsFound(String code) {
    assertThat(code).containsPattern(CHECK_OF_A_RELEASE);
  }

  @Test
  void everyRuleIsAskedFor() throws Exception {
    Set<String> asked = new TreeSet<>();
    Pattern use = Pattern.compile("Rule\\.([A-Z_]+)");
    for (Path file : mainSources()) {
      use.matcher(Files.readString(file)).results().forEach(rule -> asked.add(rule.group(1)));
    }
    assertThat(asked).containsAll(Stream.of(Rule.values()).map(Rule::name).toList());
  }

  private static List<Path> liveSources() throws Exception {
    return mainSources().stream()
        .filter(file -> !file.getParent().endsWith("migrations"))
        .filter(file -> !file.endsWith("takt/api/connector/Semantics.java"))
        .toList();
  }

  private static List<Path> mainSources() throws Exception {
    List<Path> sources = new ArrayList<>();
    for (String module : select(ROOT, "/project/modules/module")) {
      Path folder = ROOT.resolve(module).resolve("src/main/java");
      if (Files.isDirectory(folder)) {
        try (Stream<Path> files = Files.walk(folder)) {
          files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }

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
