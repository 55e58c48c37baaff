package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.SourceProvider;
import takt.client.Exporter;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.engine.job.Export;
import takt.engine.job.JobState;
import takt.testsupport.KnownBug;

/** Code that would end or hold up the node that runs it. No node of the shared cluster may end. */
@ExtendWith(Shared.class)
@Timeout(180)
class UnrulyCodeTest {
  /** The address says what the source does, and the option "does" what the job does. */
  private static final String CLASSES =
      """
      public record In(long n) {}

      static void act(String what, String here) {
        switch (what.startsWith(here) ? what.substring(here.length()) : "") {
          case "exit" -> System.exit(3);
          case "halt" -> ((java.util.function.IntConsumer) Runtime.getRuntime()::halt).accept(3);
          case "reflect" -> reflect(System.class, null, "exit");
          case "reflect-halt" -> reflect(Runtime.class, Runtime.getRuntime(), "halt");
          case "thread" -> new Thread(() -> reflect(System.class, null, "exit")).start();
          case "crash" -> crash();
          case "kill" -> kill();
          case "loop" -> { while (true) Thread.onSpinWait(); }
          case "error" -> throw new AssertionError("cannot happen");
          default -> {}
        }
      }

      /** Has the JDK's native code read at an address that is not mapped. */
      static void crash() {
        try {
          java.nio.ByteBuffer buffer = java.nio.ByteBuffer.allocateDirect(64);
          java.lang.reflect.Field address = java.nio.Buffer.class.getDeclaredField("address");
          address.setAccessible(true);
          address.setLong(buffer, 8);
          new java.util.zip.Adler32().update(buffer);
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException(e);
        }
      }

      static void kill() {
        try {
          new ProcessBuilder("sh", "-c", "kill -9 " + ProcessHandle.current().pid()).start().waitFor();
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      }

      static void reflect(Class<?> type, Object target, String method) {
        try {
          type.getMethod(method, int.class).invoke(target, 3);
        } catch (ReflectiveOperationException e) {
          throw new IllegalStateException(e);
        }
      }

      public static class Own implements takt.api.connector.SourceProvider {
        public String scheme() { return "own"; }
        public String pin(String address, takt.api.connector.SourceContext job) { return address.equals("own:no-pin") ? null : address.substring(4); }
        public String repin(String pinned, String address, takt.api.connector.SourceContext job) { return pin(address, job); }
        public String facts(String pinned) { act(pinned, "facts-"); return pinned; }
        public String pinFrom(String address, String facts, takt.api.connector.SourceContext job) { return facts; }
        public takt.api.connector.Source open(String does, takt.api.connector.SourceContext job) {
          return new takt.api.connector.Source() {
            public int partitions() { return 1; }
            public boolean paced() { return true; }
            public boolean bounded() { return false; }
            public java.util.Map<String, String> identity() { return java.util.Collections.singletonMap("kind", "no-identity".equals(does) ? null : "own"); }
            public java.util.OptionalLong estimatedRecords() { return java.util.OptionalLong.empty(); }
            public java.util.OptionalLong origin(long nowMs) {
              act(does, "origin-");
              return does.equals("silent") ? java.util.OptionalLong.empty() : java.util.OptionalLong.of(nowMs);
            }
            public <T> takt.api.connector.Decoder<T> decoder(int partition, Class<T> type) {
              return (bytes, start, length) -> type.cast(new In(1));
            }
            public takt.api.connector.SourceReader open(java.util.List<takt.api.connector.Position> from, takt.api.connector.ReaderContext context) {
              return new takt.api.connector.SourceReader() {
                public takt.api.connector.Cut read(long batch, takt.api.connector.Position at, takt.api.connector.RecordSink into) {
                  act(does, "read-");
                  into.accept(at.offset(), new byte[1], 0, 1);
                  return new takt.api.connector.Cut(new takt.api.connector.Position(0, at.offset() + 1, 0), batch + 1, 0);
                }
                public void reread(takt.api.connector.Position at, takt.api.connector.Position to, takt.api.connector.RecordSink into) {
                  for (long offset = at.offset(); offset < to.offset(); offset++) into.accept(offset, new byte[1], 0, 1);
                }
              };
            }
          };
        }
      }
      """;

  /** The parameter's check makes the file that its value names, and waits until that is gone. */
  private static final String BODY =
      """
      String does = options.text("does", "");
      act(does, "define-");
      pipeline.parameter("gate", String.class, "", gate -> {
        try {
          java.io.File file = new java.io.File(gate);
          for (boolean made = !gate.isEmpty() && file.createNewFile(); made && file.exists(); ) Thread.sleep(10);
        } catch (Exception e) {
          throw new IllegalStateException(e);
        }
      });
      pipeline.source(In.class).map(In.class, (in, at) -> {
        act(does, "map-");
        if (at.offset() == 3) act(does, "fourth-");
        return in;
      }).output("out");
      """;

  @TempDir static Path folder;
  private static String jar;
  private List<OptionalLong> pids;

  @BeforeAll
  static void build() throws IOException {
    jar =
        Jars.providing(
                Jars.build(folder, "unruly", CLASSES, BODY), SourceProvider.class, "UserJob$Own")
            .toString();
  }

  @BeforeEach
  void noteNodes() {
    pids = pids();
  }

  @AfterEach
  void noNodeHasEnded() {
    assertThat(pids()).isEqualTo(pids);
  }

  @ParameterizedTest
  @ValueSource(strings = {"map-exit", "map-halt", "read-exit", "read-error"})
  void theJobFailsAndNamesTheCause(String does) {
    submit(does).ok();
    Shared.await("a failure", () -> client().job(does).state() == JobState.FAILED);

    assertThat(client().job(does).failure())
        .contains(
            does.endsWith("error")
                ? "AssertionError: cannot happen"
                : "exit the process with status 3, in UserJob");
  }

  @Test
  void aHaltByReflectionFailsTheJob() {
    submit("map-reflect-halt").ok();
    Shared.await("a failure", () -> client().job("map-reflect-halt").state() == JobState.FAILED);

    assertThat(client().job("map-reflect-halt").failure()).contains("halt the process, in UserJob");
  }

  @ParameterizedTest
  @CsvSource({
    "map-reflect, worker-0, has called exit",
    "map-thread, worker-0, has called exit",
    "map-crash, worker-0, has crashed the JVM",
    "origin-crash, coordinator, has crashed the JVM",
    "define-crash, coordinator, has crashed the JVM"
  })
  void codeThatEndsANodeIsFailedOrRefusedByThatNode(String does, String node, String how) {
    assertThat(failureOnOwnCluster(does)).contains("has ended " + node, how);
  }

  @Test
  void anExitByReflectionFailsTheJobBeforeItEndsAWorker() {
    LocalCluster own =
        LocalCluster.up(
            folder.resolve("exits"), LocalCluster.Options.workers(1).withCores(1).temporary());
    try (TaktClient its = new TaktClient(own.access())) {
      long worker = own.pid("worker-0").orElseThrow();
      takt(own, "submit", "--name=bad", jar, "--source=own:", "--option=does=map-reflect").ok();
      Shared.await("the worker's end", () -> !own.pid("worker-0").equals(OptionalLong.of(worker)));

      assertThat(its.job("bad").failure()).contains("has called exit");
    } finally {
      own.down();
    }
  }

  @Test
  void aRecordOnWhichTheCodeLoopsCanBeSkippedWhileTheJobRuns() {
    LocalCluster own =
        LocalCluster.up(
            folder.resolve("loops"), LocalCluster.Options.workers(1).withCores(1).temporary());
    try (TaktClient its = new TaktClient(own.access())) {
      takt(own, "submit", "--name=bad", jar, "--source=own:", "--option=does=fourth-loop").ok();
      Shared.await("the loop", () -> its.waitingFor("bad").contains("does not return"));

      its.skip("bad", "0:3");
      Shared.await(
          "the outcome", () -> its.job("bad").records() > 4 || !its.job("bad").failure().isEmpty());

      assertThat(its.job("bad").failure()).isEmpty();
      assertThat(its.job("bad").rejects()).isOne();
    } finally {
      own.down();
    }
  }

  @Test
  @KnownBug(id = "C3", failsWith = "the job that ended its worker")
  void aJobThatEndsItsWorkerWithoutATraceIsFailed() {
    assertThat(failureOnOwnCluster("map-kill")).as("the job that ended its worker").isNotEmpty();
  }

  /** Gives the job's failure or refusal. A job that kills has until its only worker is gone. */
  private static String failureOnOwnCluster(String does) {
    LocalCluster own =
        LocalCluster.up(
            folder.resolve(does), LocalCluster.Options.workers(1).withCores(1).temporary());
    try (TaktClient its = new TaktClient(own.access())) {
      Shared.Result submit =
          takt(own, "submit", "--name=bad", jar, "--source=own:" + does, "--option=does=" + does);
      if (submit.exit() != 0) {
        return submit.err();
      }
      Shared.await(
          "a failure",
          () ->
              its.job("bad").state() == JobState.FAILED
                  || (does.endsWith("kill") && own.pid("worker-0").isEmpty()));
      return its.job("bad").failure();
    } finally {
      own.down();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"no-pin", "no-identity"})
  void aSourceThatAnswersNullIsRefused(String does) {
    submit(does).failsWith("cannot be stored");
  }

  @Test
  void aLoginThatIsPinnedAsNullIsRefused() {
    submit("logged-in").ok();
    takt("cancel", "--name=logged-in").ok();

    takt("reconnect", "--name=logged-in", "--source=own:no-pin").failsWith("cannot be stored");
  }

  @Test
  void anExitInDefineRefusesTheSubmission() {
    submit("define-exit").failsWith("exit the process");
  }

  @Test
  void anErrorOnTheLeaderIsAReasonToWait() {
    submit("origin-error").ok();
    Shared.await(
        "the reason",
        () -> client().inspect("origin-error").waitingFor().contains("cannot happen"));
  }

  @Test
  void aCheckThatDoesNotReturnHoldsUpOnlyItsOwnCommand() throws IOException {
    Path gate = folder.resolve("gate");
    submit("checked").ok();
    Shared.awaitBatches("checked", 2);
    CompletableFuture<Shared.Result> set =
        Shared.inBackground("set", "--name=checked", "gate", "\"" + gate + "\"");
    Shared.await("the check", () -> Files.exists(gate));

    takt("stop", "--name=checked").ok();
    assertThat(set).isNotDone();
    Files.delete(gate);
    set.join().ok();
  }

  @Test
  void aJobWhoseSourceGivesNoOriginTakesEveryCommand() {
    submit("silent").ok();

    assertThat(takt("set", "--name=silent", "gate", "\"\"").ok()).isEqualToIgnoringWhitespace("0");
    takt("upgrade", "--name=silent", jar, "--option=does=silent").ok();
    takt("stop", "--name=silent").ok();
    assertThat(client().job("silent").state()).isEqualTo(JobState.STOPPED);
  }

  @Test
  void aJobFromAnExportKeepsWhatItsSourceHadPinned() {
    submit("pinned").ok();
    Shared.awaitBatches("pinned", 2);
    takt("stop", "--name=pinned").ok();
    Path export = folder.resolve("export");
    takt("export", "--name=pinned", "--to=" + export).ok();
    takt("submit", "--name=repinned", "--from=" + export, "--source=own:other", "--option=does=")
        .ok();

    assertThat(client().catalog().jobOrThrow("repinned").spec().source().pinned())
        .isEqualTo("pinned");
  }

  @Test
  void aProgramExportsWithoutLoadingTheJobsConnectors() throws IOException {
    submit("asked").ok();
    Shared.awaitBatches("asked", 2);
    takt("stop", "--name=asked").ok();

    Export export = Exporter.export(client(), "asked", folder.resolve("asked"), notice -> {});

    assertThat(export.connectors().sources())
        .containsExactly(new Export.ConnectorNote("", "own", "asked"));
  }

  private static Shared.Result submit(String does) {
    return takt("submit", "--name=" + does, jar, "--source=own:" + does, "--option=does=" + does);
  }

  private static List<OptionalLong> pids() {
    return Shared.cluster().nodes().stream().map(node -> Shared.cluster().pid(node.id())).toList();
  }
}
