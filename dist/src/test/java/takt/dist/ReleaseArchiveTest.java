package takt.dist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks at the archive as a user does who has unpacked it, and has no checkout. */
class ReleaseArchiveTest {
  private static final String VERSION = System.getProperty("takt.version");
  private static final Pattern LINK = Pattern.compile("(?m)(?:]\\(|^\\[[^]]*]: )([^)\\s]+)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  @TempDir static Path folder;
  private static Path home;

  @BeforeAll
  static void unpack() throws Exception {
    String archive = "target/takt-" + VERSION + ".tar.gz";
    Process tar =
        new ProcessBuilder("tar", "xzf", archive, "-C", folder.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(tar.getInputStream().readAllBytes(), UTF_8);
    assertThat(tar.waitFor()).as(said).isZero();
    home = folder.resolve("takt-" + VERSION);
  }

  @Test
  void everyLinkLeadsToAFileAndAHeadingInTheArchive() throws IOException {
    List<Path> pages;
    try (Stream<Path> files = Files.walk(home)) {
      pages = files.filter(file -> file.toString().endsWith(".md")).toList();
    }
    assertThat(localLinks(home.resolve("README.md"))).isNotEmpty();
    List<String> dead = new ArrayList<>();
    for (Path page : pages) {
      for (String link : localLinks(page)) {
        if (!leadsSomewhere(page, link)) {
          dead.add(home.relativize(page) + ": " + link);
        }
      }
    }
    assertThat(dead).isEmpty();
  }

  @Test
  void theApiHasItsJavadocAndSources() throws IOException {
    assertThat(entries("javadoc"))
        .contains("index.html", "takt/api/Pipeline.html", "takt/api/connector/Source.html");
    assertThat(entries("sources")).contains("takt/api/Pipeline.java");
  }

  private static List<String> entries(String kind) throws IOException {
    try (var jar =
        new ZipFile(home.resolve("api/takt-api-%s-%s.jar".formatted(VERSION, kind)).toFile())) {
      return jar.stream().map(ZipEntry::getName).toList();
    }
  }

  private static List<String> localLinks(Path page) throws IOException {
    return LINK.matcher(prose(page).replaceAll("`[^`\n]*`", ""))
        .results()
        .map(found -> found.group(1))
        .filter(link -> !link.matches("[a-z]+:.*"))
        .toList();
  }

  private static boolean leadsSomewhere(Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]).normalize();
    return target.startsWith(home)
        && Files.exists(target)
        && (parts.length == 1
            || !target.toString().endsWith(".md")
            || anchors(target).contains(parts[1]));
  }

  /** Named as on GitHub, which numbers a heading that comes again. */
  private static Set<String> anchors(Path page) throws IOException {
    Set<String> anchors = new HashSet<>();
    for (Matcher heading = HEADING.matcher(prose(page)); heading.find(); ) {
      String name =
          heading
              .group(1)
              .toLowerCase(Locale.ROOT)
              .replaceAll("(?U)]\\(.*?\\)|[^\\w -]", "")
              .replace(' ', '-');
      String anchor = name;
      for (int repeat = 1; !anchors.add(anchor); repeat++) {
        anchor = name + "-" + repeat;
      }
    }
    return anchors;
  }

  private static String prose(Path page) throws IOException {
    return Files.readString(page).replaceAll("(?s)```.*?```", "");
  }
}
