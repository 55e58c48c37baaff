package takt.commands.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.platform.Ports;
import takt.platform.PrivateFiles;
import takt.platform.SetupException;
import takt.server.node.JvmFlags;
import takt.server.node.Logging;
import takt.server.node.Role;

/**
 * The process of one local node, which outlives whoever starts it. Its id is kept outside the
 * node's folder, and believed only while the process with that id carries the folder in its command
 * line.
 */
record NodeProcess(Path cluster, LocalNode node) {
  private static final String STDERR_FILE = "stderr.log";
  private static final long WAIT_LIMIT_MS = 10_000;

  Path dir() {
    return cluster.resolve(node.id());
  }

  private Path pidFile() {
    return cluster.resolve("run").resolve(node.id() + ".pid");
  }

  /** In plain ASCII, which reads back the same in every locale. */
  private String mark() {
    return "-Dtakt.node=" + node.id() + "@" + Integer.toHexString(cluster.toString().hashCode());
  }

  /** Present only while the node runs. A process that has ended has no command line. */
  Optional<ProcessHandle> running() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(mark() + " "));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code takt node ROLE} with these flags for the JVM and arguments for the node. */
  Process start(List<String> flags, List<String> arguments) throws IOException {
    awaitFreePorts();
    PrivateFiles.createFolder(dir());
    PrivateFiles.createFolder(pidFile().resolveSibling(""));
    List<String> command = new ArrayList<>();
    // In a session of its own, the node does not get the signals meant for a terminal.
    Stream.of("/usr/bin/setsid", "/bin/setsid", "/usr/bin/nohup")
        .filter(tool -> Files.isExecutable(Path.of(tool)))
        .findFirst()
        .ifPresent(command::add);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(mark());
    command.addAll(JvmFlags.common());
    command.addAll(flags);
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(flag -> flag.startsWith("-XX:SharedArchiveFile="))
        .forEach(command::add);
    Stream.of(System.getenv().getOrDefault("TAKT_JAVA_OPTS", "").split("\\s+"))
        .filter(flag -> !flag.isEmpty())
        .forEach(command::add);
    command.addAll(List.of("takt.cli.Main", "node", node.role().toString()));
    command.addAll(List.of("--dir", dir().toString(), "--detached"));
    command.addAll(List.of("--pid-file", pidFile().toAbsolutePath().toString()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(dir().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(dir().resolve(STDERR_FILE).toFile());
    builder.environment().put("CLASSPATH", classPath());
    builder.environment().putIfAbsent("GLIBC_TUNABLES", JvmFlags.MALLOC_TUNABLES);
    Process process = builder.start();
    Files.writeString(pidFile(), process.pid() + "\n");
    // While the launcher turns into the JVM, it has no command line and would pass for ended.
    Waiting.until(
        WAIT_LIMIT_MS,
        () ->
            !process.isAlive()
                || (process.info().command().orElse("").endsWith("/java")
                    && running().isPresent()));
    return process;
  }

  /** This process's own, and for a broker the jars that an installation keeps apart. */
  private String classPath() {
    Stream<String> own =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString());
    String home = System.getProperty("takt.home");
    Stream<String> broker =
        node.role() == Role.KAFKA && home != null ? Stream.of(home + "/lib/broker/*") : Stream.of();
    return String.join(File.pathSeparator, Stream.concat(own, broker).toList());
  }

  /** A killed process keeps its ports, and the lock on its folder, until its memory is freed. */
  void awaitFreePorts() {
    int first = node.port();
    int end = first + node.role().ports();
    if (!Waiting.until(WAIT_LIMIT_MS, () -> IntStream.range(first, end).allMatch(Ports::isFree))) {
      throw new SetupException(
          "%s needs port %d to %d, which another program holds; stop that program"
              .formatted(node.id(), first, end - 1));
    }
  }

  /** The JDK can send only TERM and KILL. */
  void signal(String name) {
    long pid = running().orElseThrow(() -> new SetupException(node.id() + " is not running")).pid();
    try {
      Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start();
      if (kill.onExit().join().exitValue() != 0) {
        throw new SetupException("cannot send " + name + " to " + node.id());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What a node that has ended said last. */
  String lastWords() {
    try (InputStream in = Files.newInputStream(dir().resolve(STDERR_FILE))) {
      return new String(in.readNBytes(2_000), UTF_8).strip() + " (see " + log() + ")";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path log() {
    return dir().resolve(Logging.FILE);
  }
}
