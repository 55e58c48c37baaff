package takt.server.job;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarClassLoaderTest {
  @Test
  void aFolderThatTakesNoJarIsNamedAsTheCause(@TempDir Path dir) throws IOException {
    Path scratch = Files.createFile(dir.resolve("scratch"));
    assertThatIOException()
        .isThrownBy(() -> JarClassLoader.open("job.jar", new byte[1], scratch))
        .withMessageContainingAll("cannot write 'job.jar'", scratch.toString(), "disk is full");
  }
}
