package takt.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.api.RejectedException;
import takt.api.connector.GivenOptions;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.SinkContext;
import takt.testsupport.ReservedPorts;

class ConnectorsTest {
  private static final Path DEBIANS_SERVERS = Path.of("/usr/lib/postgresql");

  @Test
  void theDecoderReadsItsCharsetAndRejectsOtherRecords() throws IOException {
    byte[] record = "Müller      0000001999".getBytes("IBM037");
    assertThat(new LegacyDecoder(new GivenOptions(Map.of())).decode(record, 0, 22))
        .isEqualTo(new SpendingJob.Order("Müller", 1999));
    assertThatThrownBy(
            () ->
                new LegacyDecoder(new GivenOptions(Map.of("charset", "UTF-8")))
                    .decode(record, 0, 22))
        .isInstanceOf(RejectedException.class);
  }

  private static Rows row(String text) {
    AtomicBoolean unread = new AtomicBoolean(true);
    return (Rows)
        Proxy.newProxyInstance(
            Rows.class.getClassLoader(),
            new Class<?>[] {Rows.class},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "next" -> unread.getAndSet(false);
                  case "isNull" -> false;
                  default -> text;
                });
  }

  private static Optional<Path> programs() throws IOException {
    try (Stream<Path> versions =
        Files.isDirectory(DEBIANS_SERVERS) ? Files.list(DEBIANS_SERVERS) : Stream.empty()) {
      return versions
          .map(version -> version.resolve("bin"))
          .filter(bin -> Files.exists(bin.resolve("initdb")))
          .findAny();
    }
  }

  /** PostgreSQL refuses to run as root. */
  private static void run(Path folder, String program, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            "root".equals(System.getProperty("user.name"))
                ? List.of("runuser", "-u", "nobody", "--")
                : List.of());
    command.add(programs().orElseThrow().resolve(program).toString());
    command.addAll(List.of("-D", folder.resolve("data").toString()));
    command.addAll(List.of(arguments));
    Path log = Files.createTempFile(folder, program, ".log");
    int status =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    assertThat(status).as(Files.readString(log)).isZero();
  }

  @Test
  void onlyTheLatestWriterCommitsToARealServerAndACrashLosesNoCommit(@TempDir Path folder)
      throws Exception {
    assumeTrue(programs().isPresent(), "needs Debian's package postgresql");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    int port = ReservedPorts.take();
    String url = "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=takt";
    Path file = Files.writeString(folder.resolve("sink.properties"), "url=" + url);
    run(folder, "initdb", "--no-sync", "-A", "trust", "-U", "takt");
    run(folder, "pg_ctl", "start", "-o", "-h 127.0.0.1 -k '' -p " + port);
    try {
      var job =
          new SinkContext(
              "j",
              7,
              List.of(
                  new SinkContext.Output(
                      "a-b", List.of(new SinkContext.Column("order", SinkContext.Type.TEXT)))));
      PostgresSinkProvider provider = new PostgresSinkProvider();
      Sink sink = provider.open(provider.pin("postgres:" + file, job), job);
      try (ShardWriter old = sink.claim(0)) {
        assertThat(old.lastWriter()).hasValue(0);
        old.write(0, 0, row("first'"));
        old.commit(new ShardProgress(1, 1));
        old.write(1, 0, row("fenced"));
        try (ShardWriter next = sink.claim(0)) {
          assertThat(next.claimedAt()).isEqualTo(new ShardProgress(1, 1));
          assertThatThrownBy(() -> old.commit(new ShardProgress(2, 2)))
              .isInstanceOf(IOException.class);
          next.write(1, 0, row("second"));
          next.commit(new ShardProgress(2, 2));
          next.write(2, 0, row("cut off"));
          run(folder, "pg_ctl", "restart", "-m", "immediate");
          assertThatThrownBy(() -> next.commit(new ShardProgress(3, 3)))
              .isInstanceOf(IOException.class);
        }
      }
      var restoredJob = new SinkContext("restored", job.jobId(), job.outputs(), 8);
      try (ShardWriter last =
              provider.open(provider.pin("postgres:" + file, restoredJob), restoredJob).claim(0);
          Connection db = DriverManager.getConnection(url);
          ResultSet all =
              db.createStatement()
                  .executeQuery(
                      "select string_agg(\"order\", ' ' order by \"order\") from \"a-b\"")) {
        assertThat(last.claimedAt()).isEqualTo(new ShardProgress(2, 2));
        assertThat(last.lastWriter()).hasValue(job.writer());
        assertThat(all.next()).isTrue();
        assertThat(all.getString(1)).isEqualTo("first' second");
      }
    } finally {
      run(folder, "pg_ctl", "stop", "-m", "immediate");
    }
  }
}
