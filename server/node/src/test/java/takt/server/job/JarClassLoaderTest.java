package takt.server.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import takt.api.connector.Semantics;

class JarClassLoaderTest {
  @Test
  void aFolderThatTakesNoJarIsNamedAsTheCause(@TempDir Path dir) throws IOException {
    Path scratch = Files.createFile(dir.resolve("scratch"));
    assertThatIOException()
        .isThrownBy(() -> JarClassLoader.open("job.jar", new byte[1], Semantics.LATEST, scratch))
        .withMessageContainingAll("cannot write 'job.jar'", scratch.toString(), "disk is full");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.xsd", "my rules/größe 100%#1.xsd"})
  void aResourceOpensByItsUrlInEveryWayAndLeavesNothing(String name, @TempDir Path dir)
      throws Exception {
    URL url;
    try (JarClassLoader classes =
        JarClassLoader.open("job.jar", jarOf(name, new byte[] {'a'}), Semantics.LATEST, dir)) {
      url = requireNonNull(classes.getResource(name));
      assertThat(read(url)).containsExactly('a');
      assertThat(read(url.toURI().toURL())).containsExactly('a');
      try (var unused = FileSystems.newFileSystem(url.toURI(), Map.of())) {
        assertThat(Path.of(url.toURI())).hasContent("a");
      }
    }
    assertThat(dir).isEmptyDirectory();
    assertThatIOException().as("the JDK's open copy").isThrownBy(() -> read(url));
  }

  @Test
  void aJarSeesTheJdkButNoneOfTheNodesLibraries(@TempDir Path dir) throws Exception {
    String library = "com.fasterxml.jackson.databind.ObjectMapper";
    byte[] jar = jarOf("META-INF/OTHER.SF", new byte[] {'a'});
    try (JarClassLoader classes = JarClassLoader.open("job.jar", jar, Semantics.LATEST, dir)) {
      assertThatThrownBy(() -> classes.loadClass(library))
          .isInstanceOf(ClassNotFoundException.class);
      assertThat(classes.resources("META-INF/MANIFEST.MF")).isEmpty();
      assertThat(classes.getResource("META-INF/OTHER.SF")).isNull();
      for (String name :
          List.of(
              "java.sql.Driver", "com.sun.source.tree.Tree", "takt.api.Job", "org.slf4j.Logger")) {
        assertThat(classes.loadClass(name)).isSameAs(Class.forName(name));
      }
    }
    for (Semantics earlier : List.of(Semantics.V4, Semantics.V5_TOLERANT)) {
      try (JarClassLoader classes = JarClassLoader.open("job.jar", jar, earlier, dir)) {
        assertThat(classes.loadClass(library)).isSameAs(Class.forName(library));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"V4", "V5"})
  void aJarWithItsOwnCopyOfAServiceGetsNoneOfTaktsProviders(Semantics semantics, @TempDir Path dir)
      throws Exception {
    String service = "com.fasterxml.jackson.core.ObjectCodec";
    assertThat(ServiceLoader.load(Class.forName(service)).stream().count()).isPositive();
    String path = service.replace('.', '/');
    ClassWriter copy = new ClassWriter(0);
    copy.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, path, null, "java/lang/Object", null);
    byte[] jar = jarOf(path + ".class", copy.toByteArray());
    try (JarClassLoader classes = JarClassLoader.open("job.jar", jar, semantics, dir)) {
      Class<?> own = classes.loadClass(service);

      assertThat(own.getClassLoader()).isSameAs(classes);
      assertThat(ServiceLoader.load(own, classes).stream().count()).isZero();
    }
  }

  private static byte[] read(URL url) throws IOException {
    try (var in = url.openStream()) {
      return in.readAllBytes();
    }
  }

  private static byte[] jarOf(String name, byte[] content) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var jar = new JarOutputStream(bytes)) {
      jar.putNextEntry(new JarEntry(name));
      jar.write(content);
    }
    return bytes.toByteArray();
  }
}
