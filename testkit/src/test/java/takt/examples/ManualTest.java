package takt.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern EXAMPLE = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

  /** White space may differ, and a line {@code // ...} stands for code that is left out. */
  @Test
  void everyJavaExampleIsAnExcerptOfAFileThatTheBuildCompiles() throws IOException {
    List<String> sources = new ArrayList<>();
    for (Path module : find(ROOT, 2, "")) {
      for (Path file : find(module.resolve("src"), Integer.MAX_VALUE, ".java")) {
        sources.add(squeeze(Files.readString(file)));
      }
    }
    List<Path> pages = new ArrayList<>(find(ROOT, 1, ".md"));
    pages.addAll(find(ROOT.resolve("docs"), Integer.MAX_VALUE, ".md"));
    List<String> examples = new ArrayList<>();
    List<String> strays = new ArrayList<>();
    for (Path page : pages) {
      for (Matcher found = EXAMPLE.matcher(Files.readString(page)); found.find(); ) {
        String example = found.group(1);
        examples.add(example);
        List<String> parts = Arrays.asList(squeeze(example).split("//\\.\\.\\.", -1));
        if (sources.stream().noneMatch(source -> hasInOrder(source, parts))) {
          strays.add(page + ":\n" + example);
        }
      }
    }
    assertThat(examples).isNotEmpty();
    assertThat(strays).isEmpty();
  }

  private static List<Path> find(Path folder, int depth, String ending) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(folder, depth)) {
      return files.filter(file -> file.toString().endsWith(ending)).toList();
    }
  }

  private static String squeeze(String code) {
    return code.replaceAll("\\s+", "");
  }

  private static boolean hasInOrder(String source, List<String> parts) {
    int at = 0;
    for (String part : parts) {
      at = source.indexOf(part, at);
      if (at < 0) {
        return false;
      }
      at += part.length();
    }
    return true;
  }
}
