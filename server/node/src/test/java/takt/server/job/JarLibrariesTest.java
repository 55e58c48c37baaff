package takt.server.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.Semantics;

/** What a jar's libraries expect of a class loader: their manifest, and their native code. */
class JarLibrariesTest {
  private static final String LIBRARY = Library.class.getName();
  private static final String LIBRARY_PATH = LIBRARY.replace('.', '/');
  private static final String LOADED_ONCE = "Takt-Load-Once: " + LIBRARY_PATH + " natives/\n";

  @TempDir Path dir;

  /** Goes into the jars. */
  public static class Library implements Consumer<String> {
    @Override
    public void accept(String file) {
      System.load(file);
      Runtime.getRuntime().load(file);
    }
  }

  /** Likewise. */
  public static class Rules {}

  @Test
  void aPackageHasItsJarsVersionExceptWhereItsBatchesRanWithout() throws Exception {
    byte[] jar = jarOf("Implementation-Version: 4.2.0\nSealed: true\n", "");
    try (JarClassLoader now = open(jar, Semantics.LATEST);
        JarClassLoader before = open(jar, Semantics.V5)) {
      assertThat(now.loadClass(LIBRARY).getPackage().getImplementationVersion()).isEqualTo("4.2.0");
      assertThat(before.loadClass(LIBRARY).getPackage().getImplementationVersion()).isNull();
    }
  }

  @Test
  void severalLoadingsCanHaveOneNativeLibraryAtOnce() throws Exception {
    Path file = aNativeLibrary();
    try (JarClassLoader first = open(jarOf("", ""), Semantics.LATEST);
        JarClassLoader second = open(jarOf("", ""), Semantics.LATEST)) {
      load(first, file);
      load(second, file);

      assertThat(mappedCopiesOf(file)).isEqualTo(2);
    }
    assertThat(dir.resolve("scratch")).isEmptyDirectory();
  }

  @Test
  void aMissingLibraryFailsAsInAnyJvm() throws Exception {
    try (JarClassLoader classes = open(jarOf("", ""), Semantics.LATEST)) {
      assertThatThrownBy(() -> load(classes, dir.resolve("none.so")))
          .isInstanceOf(UnsatisfiedLinkError.class)
          .hasMessageContaining("none.so");
    }
  }

  @Test
  void aPartThatTheManifestNamesIsLoadedOnceForAllJarsThatHaveIt() throws Exception {
    Path file = aNativeLibrary();
    Class<?> library;
    Class<?> rules;
    try (JarClassLoader first = open(jarOf(LOADED_ONCE, "1.0"), Semantics.LATEST)) {
      load(first, file);
      library = first.loadClass(LIBRARY);
      rules = first.loadClass(Rules.class.getName());
    }
    try (JarClassLoader next = open(jarOf(LOADED_ONCE + "Built: 2\n", "1.0"), Semantics.LATEST);
        JarClassLoader other = open(jarOf(LOADED_ONCE, "1.1"), Semantics.LATEST)) {
      load(next, file);

      assertThat(mappedCopiesOf(file)).isOne();
      assertThat(next.loadClass(LIBRARY)).isSameAs(library);
      assertThat(library.getResourceAsStream("/natives/version")).hasContent("1.0");
      assertThat(next.loadClass(Rules.class.getName())).isNotSameAs(rules);
      assertThat(other.loadClass(LIBRARY)).isNotSameAs(library);
    }
  }

  @Test
  void aPartThatTheJarLacksIsRefused() {
    assertThatThrownBy(() -> open(jarOf("Takt-Load-Once: ai.onnxruntime\n", ""), Semantics.LATEST))
        .hasMessageContainingAll("ai.onnxruntime", "give paths");
    assertThat(dir.resolve("scratch")).isEmptyDirectory();
  }

  /** A library of the JDK's that does nothing as it loads, under a name of this test's own. */
  private Path aNativeLibrary() throws IOException {
    Path original = Path.of(System.getProperty("java.home"), "lib", "libprefs.so");
    return Files.copy(original, dir.resolve("lib" + dir.getFileName() + ".so"));
  }

  private static long mappedCopiesOf(Path library) throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/maps"))) {
      return lines
          .filter(line -> line.contains(library.getFileName().toString()))
          .map(line -> line.substring(line.indexOf('/')))
          .distinct()
          .count();
    }
  }

  @SuppressWarnings("unchecked")
  private static void load(JarClassLoader classes, Path file) throws ReflectiveOperationException {
    ((Consumer<String>) classes.loadClass(LIBRARY).getConstructor().newInstance())
        .accept(file.toString());
  }

  private JarClassLoader open(byte[] jar, Semantics semantics) throws IOException {
    return JarClassLoader.open("job.jar", jar, semantics, dir.resolve("scratch"));
  }

  private static byte[] jarOf(String attributes, String version) throws IOException {
    var bytes = new ByteArrayOutputStream();
    byte[] manifest = ("Manifest-Version: 1.0\n" + attributes).getBytes(UTF_8);
    try (var jar = new JarOutputStream(bytes, new Manifest(new ByteArrayInputStream(manifest)))) {
      for (Class<?> type : new Class<?>[] {Library.class, Rules.class}) {
        String path = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(path));
        try (var in = requireNonNull(type.getResourceAsStream("/" + path))) {
          in.transferTo(jar);
        }
      }
      jar.putNextEntry(new JarEntry("natives/version"));
      jar.write(version.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
