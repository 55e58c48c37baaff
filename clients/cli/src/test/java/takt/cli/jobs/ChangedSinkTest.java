package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.io.UncheckedIOException;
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
class ChangedSinkTest {
  /** Serves {@code locked:FOLDER?PASSWORD}. It commits only with the password in that folder. */
  private static final String CLASSES =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
      public record Narrow(long id) {}
      public record Wide(long id, long card) {}

      public static class Locked implements takt.api.connector.SinkProvider {
        public String scheme() { return "locked"; }
        public String pin(String address, takt.api.connector.SinkContext job) { return address.substring(7) + outputs(job); }
        static String outputs(takt.api.connector.SinkContext job) { return "?" + job.outputs().stream().map(o -> o.name()).toList(); }
        public String widen(String pinned, takt.api.connector.SinkContext before, takt.api.connector.SinkContext after) { return pinned.replace(outputs(before), outputs(after)); }
        public takt.api.connector.Sink open(String pinned, takt.api.connector.SinkContext job) {
          if (!pinned.endsWith(outputs(job))) throw new IllegalStateException("pinned for other outputs");
          return shard -> new Writer(java.nio.file.Path.of(pinned.split("[?]")[0]), pinned.split("[?]")[1]);
        }
      }

      static class Writer implements takt.api.connector.ShardWriter {
        final java.nio.file.Path folder;
        final String password;
        final java.util.List<String> lines = new java.util.ArrayList<>();
        long next;
        int file;

        Writer(java.nio.file.Path folder, String password) throws java.io.IOException {
          this.folder = folder;
          this.password = password;
          for (; java.nio.file.Files.exists(folder.resolve("" + file)); file++) {
            next = Long.parseLong(java.nio.file.Files.readAllLines(folder.resolve("" + file)).get(0));
          }
        }

        public takt.api.connector.ShardProgress claimedAt() { return new takt.api.connector.ShardProgress(next, next); }

        public void write(long batch, int output, takt.api.connector.Rows rows) {
          while (output == 0 && rows.next()) lines.add(new String(rows.csv()));
        }

        public void commit(takt.api.connector.ShardProgress progress) throws java.io.IOException {
          if (!java.nio.file.Files.readString(folder.resolve("password")).equals(password)) throw new java.io.IOException("denied");
          lines.add(0, "" + progress.nextBatch());
          var staged = java.nio.file.Files.write(java.nio.file.Files.createTempFile(folder, "t", ""), lines);
          java.nio.file.Files.createLink(folder.resolve("" + file++), staged);
          lines.clear();
        }
      }
      """;

  @TempDir Path folder;

  @Test
  void aSinkGetsEachRowOnceThroughANewPasswordAndANewColumn() throws IOException {
    Path sink = Files.createDirectory(folder.resolve("sink"));
    Files.writeString(sink.resolve("password"), "first-secret");
    String address = "--sink=locked:" + sink;
    String narrow =
        jar(
            "narrow",
            "all.map(Narrow.class, t -> new Narrow(t.txnId())).output(\"o\"); all.output(\"p\");");
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    takt("submit", "--name=locked", narrow, source, address + "?first-secret").ok();
    Shared.await("rows in the sink", () -> !rowsIn(sink).isEmpty());

    Files.writeString(sink.resolve("password"), "second-secret");
    takt("reconnect", "--name=locked", address + "2?second-secret").failsWith("must still be");
    takt("reconnect", "--name=locked", "--source=" + new SampleTraffic(4, 600).paced())
        .failsWith("other input");
    takt("reconnect", "--name=locked", address + "?second-secret").ok();
    String wide =
        jar(
            "wide",
            "all.output(\"more\"); all.output(\"p\"); all.map(Wide.class, t -> new Wide(t.txnId(), t.card())).output(\"o\");");
    takt("upgrade", "--name=locked", wide, "--sink=more=store").ok();
    takt("reconnect", "--name=locked", address + "?second-secret").ok();
    Shared.awaitBatches("locked", 3);
    takt("stop", "--name=locked").ok();

    // A reader shows the new column as empty in the rows from before it, and a sink leaves it out.
    List<String> committed =
        takt("read", "--name=locked", "--output=o").rows().stream()
            .map(row -> row.replaceFirst(",$", ""))
            .toList();
    assertThat(committed.stream().map(row -> row.split(",").length).distinct()).hasSize(2);
    assertThat(rowsIn(sink)).containsExactlyInAnyOrderElementsOf(committed);
    assertThat(takt("read", "--name=locked", "--output=more").rows()).isNotEmpty();
    assertThat(takt("status", "--json").ok()).doesNotContain("-secret");
    takt("delete", "--name=locked").ok();
  }

  @Test
  void anOutputThatAJarsSinkCannotTakeMustBeGivenToTheStore() throws IOException {
    Path sink = Files.createDirectory(folder.resolve("sink"));
    Files.writeString(sink.resolve("password"), "secret");
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String one = "all.output(\"o\");";
    takt(
            "submit",
            "--name=locked-grows",
            jar("one", one),
            source,
            "--sink=locked:" + sink + "?secret")
        .ok();
    Shared.awaitBatches("locked-grows", 1);
    takt("stop", "--name=locked-grows").ok();
    String two = jar("two", one + "all.output(\"more\");");

    takt("upgrade", "--name=locked-grows", two).failsWith("add --sink more=store");
    takt("upgrade", "--name=locked-grows", two, "--sink=o=store").failsWith("for life");
    takt("upgrade", "--name=locked-grows", two, "--sink=mroe=store").failsWith("no output 'mroe'");
    assertThat(Shared.client().job("locked-grows").revision()).isZero();
    takt("upgrade", "--name=locked-grows", two, "--sink=more=store").ok();
    assertThat(Shared.client().job("locked-grows").sink()).endsWith(" more=store");
    takt("delete", "--name=locked-grows").ok();
  }

  private String jar(String name, String body) throws IOException {
    Path jar =
        Jars.build(folder, name, CLASSES, "Stream<Txn> all = pipeline.source(Txn.class);" + body);
    try (FileSystem inside = FileSystems.newFileSystem(jar)) {
      Files.writeString(
          inside.getPath("META-INF/services/takt.api.connector.SinkProvider"), "UserJob$Locked");
    }
    return jar.toString();
  }

  private static List<String> rowsIn(Path sink) {
    List<String> rows = new ArrayList<>();
    try {
      for (int file = 0; Files.exists(sink.resolve(String.valueOf(file))); file++) {
        Files.readAllLines(sink.resolve(String.valueOf(file))).stream().skip(1).forEach(rows::add);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }
}
