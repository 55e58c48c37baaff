package takt.cli.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders of nodes that are not running, or are frozen. */
public final class Folders {
  private Folders() {}

  /** The folder and all in it, in the order of their paths. Links are not followed. */
  public static List<Path> contents(Path folder) {
    try (Stream<Path> all = Files.exists(folder) ? Files.walk(folder) : Stream.of()) {
      return all.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void delete(Path folder) throws IOException {
    List<Path> all = contents(folder);
    for (int i = all.size() - 1; i >= 0; i--) {
      Files.deleteIfExists(all.get(i));
    }
  }

  /** Makes one folder a copy of another. */
  public static void replace(Path target, Path source) throws IOException {
    delete(target);
    Files.createDirectories(target.resolveSibling(""));
    for (Path path : contents(source)) {
      Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }
}
