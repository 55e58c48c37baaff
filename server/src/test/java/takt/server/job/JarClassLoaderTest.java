package takt.server.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.knownbugs.KnownBug;

class JarClassLoaderTest {
  @Test
  void aFolderThatTakesNoJarIsNamedAsTheCause(@TempDir Path dir) throws IOException {
    Path scratch = Files.createFile(dir.resolve("scratch"));
    assertThatIOException()
        .isThrownBy(() -> JarClassLoader.open("job.jar", new byte[1], scratch))
        .withMessageContainingAll("cannot write 'job.jar'", scratch.toString(), "disk is full");
  }

  @Test
  @KnownBug(id = "R4-H8", failsWith = "unknown protocol: takt-job")
  void aResourceOpensByTheTextOfItsUrl(@TempDir Path dir) throws Exception {
    try (JarClassLoader classes =
        JarClassLoader.open("job.jar", jarOf("a.xsd", new byte[] {'a'}), dir)) {
      URL url = requireNonNull(classes.getResource("a.xsd"));

      assertThat(read(url)).containsExactly('a');
      assertThat(read(url.toURI().toURL())).containsExactly('a');
    }
  }

  @Test
  @KnownBug(id = "R4-H8", failsWith = "not a subtype")
  void aJarWithItsOwnCopyOfAServiceGetsNoneOfTaktsProviders(@TempDir Path dir) throws Exception {
    String service = "com.fasterxml.jackson.core.ObjectCodec";
    String file = service.replace('.', '/') + ".class";
    byte[] jar = jarOf(file, read(requireNonNull(ClassLoader.getSystemResource(file))));
    try (JarClassLoader classes = JarClassLoader.open("job.jar", jar, dir)) {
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
