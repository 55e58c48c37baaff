package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(Shared.class)
@Timeout(180)
class OwnSinkTest {
  /**
   * Commit n is the file n, which only one writer can create. Some commits throw, done or not. If
   * there is a file named cut, the first process to claim the folder never reaches it.
   */
  private static final String CLASSES =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}

      public static class Folders implements takt.api.connector.SinkProvider {
        public String scheme() { return "folder"; }
        public String pin(String address, takt.api.connector.SinkContext job) { return address.substring(7); }
        public takt.api.connector.Sink open(String pinned, takt.api.connector.SinkContext job) {
          return shard -> new Writer(java.nio.file.Path.of(pinned));
        }
      }

      static class Writer implements takt.api.connector.ShardWriter {
        static int commits;
        final java.nio.file.Path folder;
        final java.util.List<String> lines = new java.util.ArrayList<>();
        long next;
        int file;

        Writer(java.nio.file.Path folder) throws java.io.IOException {
          this.folder = folder;
          var cut = folder.resolve("cut");
          String self = "" + ProcessHandle.current().pid();
          if (java.nio.file.Files.exists(cut)) {
            if (java.nio.file.Files.size(cut) == 0) java.nio.file.Files.writeString(cut, self);
            if (java.nio.file.Files.readString(cut).equals(self)) throw new java.net.ConnectException("no route to the folder");
          }
          for (; java.nio.file.Files.exists(folder.resolve("" + file)); file++) {
            next = Long.parseLong(java.nio.file.Files.readAllLines(folder.resolve("" + file)).get(0));
          }
        }

        public takt.api.connector.ShardProgress claimedAt() { return new takt.api.connector.ShardProgress(next, next); }

        public void write(long batch, int output, takt.api.connector.Rows rows) {
          while (output == 0 && rows.next()) lines.add(new String(rows.csv()));
        }

        public void commit(takt.api.connector.ShardProgress progress) throws java.io.IOException {
          if (++commits % 5 == 1) throw new IllegalStateException("before");
          lines.add(0, "" + progress.nextBatch());
          var staged = java.nio.file.Files.write(java.nio.file.Files.createTempFile(folder, "", ""), lines);
          java.nio.file.Files.createLink(folder.resolve("" + file++), staged);
          lines.clear();
          if (commits % 5 == 3) throw new java.io.IOException("after");
        }
      }
      """;

  @TempDir Path folder;

  @Test
  void aSinkInAUsersJarGetsEachRowOnceThoughItsCommitsFail() throws IOException {
    Path jar = jar("pipeline.source(Txn.class).outputWithOrigin(\"all\");");
    Path sink = Files.createDirectory(folder.resolve("sink"));
    String source = "synthetic:" + new SampleTraffic(3, 2).profile().strip();
    takt(
            "submit",
            "--name=own",
            jar.toString(),
            "--source",
            source,
            "--sink=folder:" + sink,
            "--wait")
        .ok();

    assertThat(rowsIn(sink))
        .isNotEmpty()
        .isEqualTo(takt("read", "--name=own", "--output=all").rows());
  }

  @Test
  void aWorkerThatAloneCannotReachItMakesWay() throws IOException {
    Path jar = jar("pipeline.source(Txn.class).outputWithOrigin(\"all\");");
    Path sink = Files.createDirectory(folder.resolve("sink"));
    Files.createFile(sink.resolve("cut"));
    String source = "--source=synthetic:" + new SampleTraffic(3, 1).profile().strip();
    takt("submit", "--name=cut", jar.toString(), source, "--sink=folder:" + sink, "--wait").ok();

    assertThat(sink.resolve("cut")).isNotEmptyFile();
    assertThat(rowsIn(sink))
        .isNotEmpty()
        .isEqualTo(takt("read", "--name=cut", "--output=all").rows());
    takt("delete", "--name=cut").ok();
  }

  @Test
  void eachOutputGoesToItsOwnSinkAndBadPairingsAreRefused() throws IOException {
    Path jar =
        jar(
            """
            Stream<Txn> all = pipeline.source(Txn.class);
            all.output("kept");
            all.filter(txn -> txn.card() % 2 == 0).outputWithOrigin("even");
            all.filter(txn -> txn.card() % 2 != 0).outputWithOrigin("odd");
            """);
    Path even = Files.createDirectory(folder.resolve("even"));
    Path odd = Files.createDirectory(folder.resolve("odd"));
    submit(jar, "--sink=evens=folder:" + even).failsWith("no output 'evens'", "kept, even, odd");
    submit(jar, "--sink=even=folder:" + even, "--sink=discard").failsWith("discard keeps no rows");
    submit(jar, "--sink=odd=store", "--sink=odd=store").failsWith("--sink odd is given twice");
    submit(jar, "--sink=odd=nowhere:x").failsWith("the sink of output 'odd'", "no connector");
    submit(jar, "--sink=kept=store", "--sink=even=folder:" + even, "--sink=folder:" + odd).ok();

    assertThat(rowsIn(even))
        .isNotEmpty()
        .isEqualTo(takt("read", "--name=routed", "--output=even").rows());
    assertThat(rowsIn(odd))
        .isNotEmpty()
        .isEqualTo(takt("read", "--name=routed", "--output=odd").rows());
    takt("delete", "--name=routed").ok();
  }

  private static Shared.Result submit(Path jar, String... sinks) {
    String source = "--source=synthetic:" + new SampleTraffic(3, 1).profile().strip();
    List<String> arguments =
        new ArrayList<>(List.of("--name=routed", jar.toString(), source, "--wait"));
    arguments.addAll(List.of(sinks));
    return takt("submit", arguments.toArray(String[]::new));
  }

  private Path jar(String body) throws IOException {
    Path jar = Jars.build(folder, "own", CLASSES, body);
    try (FileSystem inside = FileSystems.newFileSystem(jar)) {
      Files.writeString(
          inside.getPath("META-INF/services/takt.api.connector.SinkProvider"), "UserJob$Folders");
    }
    return jar;
  }

  private static List<String> rowsIn(Path sink) throws IOException {
    List<String> rows = new ArrayList<>();
    for (int file = 0; Files.exists(sink.resolve(String.valueOf(file))); file++) {
      Files.readAllLines(sink.resolve(String.valueOf(file))).stream().skip(1).forEach(rows::add);
    }
    return rows;
  }
}
