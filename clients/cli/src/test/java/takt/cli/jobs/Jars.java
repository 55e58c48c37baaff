package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Builds users' jars, whose classes are on no class path. */
public final class Jars {
  private Jars() {}

  /** A job whose {@code define} has this body, and which declares these records. */
  public static Path build(Path folder, String name, String records, String body)
      throws IOException {
    Path classes = Files.createDirectories(folder.resolve(name));
    Path source =
        Files.writeString(
            classes.resolve("UserJob.java"),
            """
            import takt.api.*;

            public class UserJob implements Job {
              %s

              public void define(Pipeline pipeline, Options options) {
                %s
              }
            }
            """
                .formatted(records, body));
    String[] arguments = {
      "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    Path jar = folder.resolve(name + ".jar");
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar));
        Stream<Path> files = Files.list(classes)) {
      out.putNextEntry(new JarEntry("META-INF/services/takt.api.Job"));
      out.write("UserJob\n".getBytes(UTF_8));
      for (Path file : files.toList()) {
        out.putNextEntry(new JarEntry(file.getFileName().toString()));
        Files.copy(file, out);
      }
    }
    return jar;
  }

  /** Names a class of a jar as the provider of a service. */
  static Path providing(Path jar, Class<?> service, String provider) throws IOException {
    try (FileSystem inside = FileSystems.newFileSystem(jar)) {
      Files.writeString(inside.getPath("META-INF/services/" + service.getName()), provider);
    }
    return jar;
  }

  /**
   * Counts each card's transactions in state of the given type, and marks its rows with a version.
   */
  static Path counter(Path folder, int version, String countType) throws IOException {
    return build(
        folder,
        "counter-" + version,
        """
        public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
        public record Seen(%s count) {}
        public record Counted(long card, long count, int version) {}
        public record Note(String text) {}
        """
            .formatted(countType),
        """
        pipeline.parameter("note", Note.class, new Note(""));
        pipeline.source(Txn.class)
            .keyBy(Txn::card)
            .map(StateSpec.of("seen", Seen.class), Counted.class, (txn, state, context) -> {
              long count = state.get() == null ? 1 : Long.parseLong("" + state.get().count()) + 1;
              state.set(new Seen(%s));
              return new Counted(txn.card(), count, %d);
            })
            .output("counts");
        """
            .formatted(countType.equals("String") ? "\"\" + count" : "count", version));
  }
}
