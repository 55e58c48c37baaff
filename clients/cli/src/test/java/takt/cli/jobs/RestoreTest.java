package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.SinkProvider;
import takt.client.ExportFolder;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.Settings;
import takt.engine.job.Submission;

/** A job from an export gets all that the exported job had, or is refused. */
@ExtendWith(Shared.class)
@Timeout(180)
class RestoreTest {
  /** Keeps its progress and writer, and the outputs that it was last opened with, in files. */
  private static final String CLASSES =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
      public static class Notes implements takt.api.connector.SinkProvider {
        public String scheme() { return "notes"; }
        public String pin(String address, takt.api.connector.SinkContext job) { return address.substring(6); }
        public takt.api.connector.Sink open(String pinned, takt.api.connector.SinkContext job) {
          var file = java.nio.file.Path.of(pinned, "" + job.jobId());
          return shard -> new takt.api.connector.ShardWriter() {
            String[] words = (java.nio.file.Files.exists(file) ? java.nio.file.Files.readString(file) : "0 0").split(" ");
            long next = Long.parseLong(words[0]);
            public takt.api.connector.ShardProgress claimedAt() { return new takt.api.connector.ShardProgress(next, next); }
            public java.util.OptionalLong lastWriter() { return java.util.OptionalLong.of(Long.parseLong(words[1])); }
            public void write(long batch, int output, takt.api.connector.Rows rows) {}
            public void commit(takt.api.connector.ShardProgress progress) throws java.io.IOException {
              var staged = java.nio.file.Files.createTempFile(file.getParent(), "", "");
              var names = job.outputs().stream().map(output -> output.name()).toList();
              java.nio.file.Files.writeString(staged, progress.nextBatch() + " " + job.writer() + " " + names);
              java.nio.file.Files.move(staged, file, java.nio.file.StandardCopyOption.ATOMIC_MOVE);
            }
          };
        }
      }
      """;

  private static final String BODY =
      """
      for (int i = 0; i < 9; i++) pipeline.parameter("list" + i, String.class, "");
      var all = pipeline.source(Txn.class);
      for (String name : options.text("outputs", "a,b").split(",")) all.outputWithOrigin(name);
      """;

  @TempDir Path folder;
  private String jar;
  private String sink;
  private String source;
  private String job;

  @BeforeEach
  void build() throws IOException {
    jar = jarWith("outputs", BODY);
    sink = "notes:" + folder;
    source = new SampleTraffic(3, 600).paced();
  }

  @Test
  void anOptionThatTheCodeAsksForIsNeededWhetherOrNotTheJarIsNamed() throws IOException {
    start("optioned", "--option=outputs=a,b,c");
    export();

    restore().failsWith("had the options [outputs]");
    restore(jar).failsWith("had the options [outputs]");
    restore(jarWith("newer", BODY + "options.text(\"more\", \"\");"))
        .failsWith("had the options [outputs]");
    restore(jarWith("fixed", BODY.replace("options.text(\"outputs\", \"a,b\")", "\"a,b,c\""))).ok();
  }

  @Test
  void aSinkThatIsLeftOutIsRefusedByName() {
    start("sinks", "--sink=a=" + sink, "--sink=" + sink);
    export();

    restore("--sink=" + sink).failsWith("add --sink a=ADDRESS");
    restore("--sink=a=" + sink).failsWith("the sink without a name");
    restore("--sink=a=" + sink, "--sink=store").ok();
  }

  @Test
  void aSinkKeepsEachOutputAtItsIndex() throws IOException {
    start("indexes", "--option=outputs=a,b,c", "--sink=" + sink);
    takt("upgrade", "--name=indexes", jar, "--option=outputs=d,c,b", "--drop=a", "--sink=d=store")
        .ok();
    export();

    restore("--option=outputs=d,c,b", "--sink=" + sink, "--sink=b=store")
        .failsWith("has the outputs [a, b, c], and would now get [a, c, d]");
    restore("--option=outputs=d,c,b", "--sink=" + sink).ok();
    Shared.awaitBatches("indexes-2", 1);
    takt("stop", "--name=indexes-2").ok();

    Path notes = folder.resolve("" + client().catalog().jobOrThrow(job).id());
    assertThat(Files.readString(notes)).endsWith("[a, b, c, d, rejects]");
  }

  @Test
  void alsoFromAnExportOfAnEarlierRelease() throws IOException {
    start("swapped", "--option=outputs=a,b", "--sink=" + sink);
    takt("upgrade", "--name=swapped", jar, "--option=outputs=b,a").ok();
    export();
    forgetOrderOfOutputs(folder.resolve("export").resolve(ExportStore.DESCRIPTION));
    String rebuilt = rebuiltJar();

    restore(rebuilt, "--option=outputs=b,a", "--sink=" + sink).failsWith("--output-order");
    restore(rebuilt, "--option=outputs=b,a", "--sink=" + sink, "--output-order=a")
        .failsWith("does not fit");
    restore(rebuilt, "--option=outputs=b,a", "--sink=" + sink, "--output-order=a,b").ok();
    Shared.awaitBatches("swapped-2", 1);
    takt("stop", "--name=swapped-2").ok();
    Path notes = folder.resolve("" + client().catalog().jobOrThrow(job).id());
    assertThat(Files.readString(notes)).as("the sink's outputs").endsWith("[a, b, rejects]");
  }

  @Test
  void andOneThatAnUpgradeHasDroppedKeepsItsIndexThere() throws IOException {
    start("dropped", "--option=outputs=a,b", "--sink=" + sink);
    takt("upgrade", "--name=dropped", jar, "--option=outputs=b", "--drop=a").ok();
    export();
    forgetOrderOfOutputs(folder.resolve("export").resolve(ExportStore.DESCRIPTION));
    String rebuilt = rebuiltJar();

    restore(rebuilt, "--option=outputs=b", "--sink=" + sink).failsWith("--output-order");
    restore(rebuilt, "--option=outputs=b", "--sink=" + sink, "--output-order=a,b").ok();
    Shared.awaitBatches("dropped-2", 1);
    takt("stop", "--name=dropped-2").ok();
    Path notes = folder.resolve("" + client().catalog().jobOrThrow(job).id());
    assertThat(Files.readString(notes)).endsWith("[a, b, rejects]");
  }

  /** The jar of such an export ran under tolerant rules, so a job from it needs another. */
  private String rebuiltJar() throws IOException {
    return jarWith("rebuilt", BODY + "options.text(\"more\", \"\");");
  }

  /** Leaves what version 3 of an export has. */
  private static void forgetOrderOfOutputs(Path description) throws IOException {
    Export export = Export.FORMAT.decode(Files.readAllBytes(description));
    Export.CodeNote code = export.code();
    var earlier =
        new Export.CodeNote(
            code.name(),
            code.jarBytes(),
            code.jarChecksum(),
            code.options(),
            code.shape(),
            code.dropped(),
            code.inputFields());
    Files.write(description, Export.FORMAT.encode(export.withCode(earlier)));
  }

  @Test
  void aRestoreTakesAsManyParametersAsAJobMayHold() {
    start("lists");
    for (int i = 0; i < 9; i++) {
      client().setParameter(job, "list" + i, '"' + "x".repeat(65_000) + '"');
    }
    export();

    restore().ok();
    Shared.awaitBatches("lists-2", 1);
    assertThat(client().catalog().jobOrThrow("lists-2").parameters()).hasSize(9);
  }

  @Test
  void anImportThatFailsInAnyWayLeavesNoJob() throws IOException {
    start("broken");
    export();
    ExportFolder whole = ExportFolder.open(folder.resolve("export"));
    ExportStore failing =
        (ExportStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ExportStore.class},
                (store, call, arguments) -> {
                  throw new IllegalStateException("a bug of the store");
                });
    Submission submission =
        new Submission(
            "broken-2", "outputs.jar", whole.jar(), Map.of(), source, "store", Settings.DEFAULT);

    assertThatThrownBy(
            () ->
                client()
                    .submit(submission, new ExportFolder(failing, whole.export()), notice -> {}))
        .hasMessageContaining("a bug of the store");
    assertThat(client().catalog().job("broken-2")).isEmpty();
  }

  private String jarWith(String name, String body) throws IOException {
    Path built = Jars.build(folder, name, CLASSES, body);
    return Jars.providing(built, SinkProvider.class, "UserJob$Notes").toString();
  }

  private void start(String name, String... arguments) {
    job = name;
    submit(name, jar, arguments).ok();
    Shared.awaitBatches(name, 1);
  }

  private void export() {
    takt("stop", "--name=" + job).ok();
    takt("export", "--name=" + job, "--to=" + folder.resolve("export")).ok();
  }

  private Shared.Result restore(String... arguments) {
    return submit(job + "-2", "--from=" + folder.resolve("export"), arguments);
  }

  private Shared.Result submit(String name, String what, String... arguments) {
    Stream<String> first = Stream.of("--name=" + name, what, "--source=" + source);
    return takt("submit", Stream.concat(first, Stream.of(arguments)).toArray(String[]::new));
  }
}
