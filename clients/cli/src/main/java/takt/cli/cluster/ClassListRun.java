package takt.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import takt.cli.Main;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.ClusterSettings.Transport;
import takt.platform.HostAndPort;
import takt.platform.Ports;
import takt.server.node.JvmFlags;
import takt.server.node.Role;

/**
 * Runs one node of each role and a tiny job in one JVM, so that the start script can list and
 * archive the classes that they load. Every later start maps that archive instead of reading jars.
 */
public final class ClassListRun {
  private static final String SOURCE =
      "synthetic:{\"seed\":1,\"partitions\":2,\"cards\":100,\"merchants\":10,"
          + "\"phases\":[{\"seconds\":1,\"rate\":1000}]}?paced=false";

  private final Path dir;

  private ClassListRun(Path dir) {
    this.dir = dir;
  }

  /** Takes a folder that the caller removes afterwards. */
  public static void main(String[] args) throws IOException {
    CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS)
        .execute(() -> Runtime.getRuntime().halt(1));
    new ClassListRun(Path.of(args[0])).run();
    System.exit(0);
  }

  private void run() throws IOException {
    LoggerFactory.getILoggerFactory(); // Before the nodes' threads race for it.
    JvmFlags.of(Role.WORKER, 1, 1);
    try (Ports ports = new Ports(Set.of())) {
      String member = HostAndPort.loopback(ports.take(Role.METASTORE.ports())).toString();
      Access.create(dir, new ClusterSettings(member, 1, Transport.LOOPBACK), List.of());
      start(Role.METASTORE, "--index=0");
      start(Role.COORDINATOR, "--listen=" + HostAndPort.loopback(ports.take(2)));
      start(Role.WORKER, "--listen=" + HostAndPort.loopback(ports.take(1)), "--cores=1");
      takt("submit", "--name=job", "fraud", "--source=" + SOURCE);
      takt("read", "--name=job", "--output=decisions", "--follow");
      takt("status", "--json");
    }
  }

  private void start(Role role, String... more) {
    Stream<String> words =
        Stream.of("node", "" + role, "--detached", "--dir=" + dir.resolve("" + role));
    new Thread(() -> takt(Stream.concat(words, Stream.of(more)).toArray(String[]::new))).start();
  }

  private int takt(String... words) {
    String[] args =
        Stream.concat(Stream.of(words), Stream.of("--cluster=" + dir)).toArray(String[]::new);
    return Main.commandLine(OutputStream.nullOutputStream(), args).execute(args);
  }
}
