package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.SinkProvider;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.SinkRoute;
import takt.engine.publish.ShardBound;

/** A jar's own sink through upgrades and exports. */
@ExtendWith(Shared.class)
@Timeout(180)
class SinkAcrossRevisionsTest {
  /**
   * Keeps only each job's progress and writer, in files, and fails from the batch that the jar
   * names. A file hold-JOB fails commits, and claims too unless it is empty. With a file anonymous,
   * it stores no writer.
   */
  private static final String CLASSES =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}

      public static class Marks implements takt.api.connector.SinkProvider {
        public String scheme() { return "marks"; }
        public String pin(String address, takt.api.connector.SinkContext job) { return address.substring(6); }
        public String facts(String pinned, takt.api.connector.SinkContext job) { return "kept " + job.outputs().get(0).name(); }

        public String pinFrom(String address, String facts, takt.api.connector.SinkContext job) throws java.io.IOException {
          java.nio.file.Files.writeString(java.nio.file.Path.of(pin(address, job), "facts"), facts);
          return pin(address, job);
        }

        public takt.api.connector.Sink open(String pinned, takt.api.connector.SinkContext job) {
          var file = java.nio.file.Path.of(pinned, "" + job.jobId());
          var hold = file.resolveSibling("hold-" + job.jobName()).toFile();
          stall(file.resolveSibling("open-" + job.jobName()));
          if (pinned.endsWith("halves")) return new Halves(file.getParent(), job.jobName(), job.writer());
          return shard -> new takt.api.connector.ShardWriter() {
            { if (hold.length() > 0) throw new IllegalStateException("held"); }
            long next = java.nio.file.Files.exists(file) ? Long.parseLong(java.nio.file.Files.readString(file)) : 0;
            public takt.api.connector.ShardProgress claimedAt() { return new takt.api.connector.ShardProgress(next, next); }
            public java.util.OptionalLong lastWriter() { return writerOf(file, next); }
            public void write(long batch, int output, takt.api.connector.Rows rows) {
              if (batch >= %d) throw new IllegalStateException("a bug");
              stall(file.resolveSibling("write-" + job.jobName()));
            }
            public void close() { new java.io.File(file + ".closed").mkdir(); }
            public void commit(takt.api.connector.ShardProgress progress) throws java.io.IOException {
              if (hold.exists()) throw new java.io.IOException("held");
              noteWriter(file, progress.nextBatch(), job.writer());
              var staged = java.nio.file.Files.createTempFile(file.getParent(), "", "");
              java.nio.file.Files.writeString(staged, "" + progress.nextBatch());
              java.nio.file.Files.move(staged, file, java.nio.file.StandardCopyOption.ATOMIC_MOVE);
            }
          };
        }
      }

      static void noteWriter(java.nio.file.Path file, long next, long writer) throws java.io.IOException {
        java.nio.file.Files.writeString(java.nio.file.Path.of(file + ".by-" + next), "" + writer);
      }

      static java.util.OptionalLong writerOf(java.nio.file.Path file, long next) {
        if (java.nio.file.Files.exists(file.resolveSibling("anonymous"))) return java.util.OptionalLong.empty();
        try {
          return java.util.OptionalLong.of(Long.parseLong(java.nio.file.Files.readString(java.nio.file.Path.of(file + ".by-" + next))));
        } catch (java.io.IOException none) {
          return java.util.OptionalLong.of(0);
        }
      }

      /** Waits while the file exists, whatever interrupts it, and leaves a sign of that. */
      static void stall(java.nio.file.Path file) {
        while (java.nio.file.Files.exists(file)) {
          new java.io.File(file + ".stalled").mkdir();
          java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
          Thread.interrupted();
        }
      }

      /** Each shard's file has a line for each commit: the job and its progress. Only shard 0 is held. */
      public record Halves(java.nio.file.Path folder, String job, long writer) implements takt.api.connector.Sink {
        public int shards() { return 2; }

        takt.api.connector.ShardProgress progress(int shard) throws java.io.IOException {
          var file = folder.resolve("shard-" + shard);
          if (!java.nio.file.Files.exists(file)) return takt.api.connector.ShardProgress.START;
          String[] words = java.nio.file.Files.readString(file).split("[ \\n]");
          return new takt.api.connector.ShardProgress(Long.parseLong(words[words.length - 2]), Long.parseLong(words[words.length - 1]));
        }

        public takt.api.connector.ShardWriter claim(int shard) throws java.io.IOException {
          var found = progress(shard);
          return new takt.api.connector.ShardWriter() {
            public takt.api.connector.ShardProgress claimedAt() { return found; }
            public java.util.OptionalLong lastWriter() { return writerOf(folder.resolve("shard-" + shard), found.nextBatch()); }
            public void write(long batch, int output, takt.api.connector.Rows rows) {}
            public long othersNextBatch(long wanted) throws java.io.IOException {
              if (progress(1 - shard).nextBatch() < wanted) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
              return progress(1 - shard).nextBatch();
            }
            public void commit(takt.api.connector.ShardProgress next) throws java.io.IOException {
              if (shard == 0 && java.nio.file.Files.exists(folder.resolve("hold-" + job))) throw new java.io.IOException("held");
              var file = folder.resolve("shard-" + shard);
              noteWriter(file, next.nextBatch(), writer);
              String before = java.nio.file.Files.exists(file) ? java.nio.file.Files.readString(file) : "";
              var staged = java.nio.file.Files.createTempFile(folder, "", "");
              java.nio.file.Files.writeString(staged, before + job + " " + next.nextBatch() + " " + next.nextWhole() + "\\n");
              java.nio.file.Files.move(staged, file, java.nio.file.StandardCopyOption.ATOMIC_MOVE);
            }
          };
        }
      }
      """;

  private static final String BODY = "pipeline.source(Txn.class).outputWithOrigin(\"all\");";

  @TempDir Path folder;

  @Test
  void anUpgradeMendsTheSinkAfterTheInputHasEndedAndMustBringIt() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 1).unpaced();
    takt("submit", "--name=mended", jar("broken", 5), source, "--sink=marks:" + folder).ok();
    Shared.await(
        "the end", () -> client().catalog().head(client().catalog().jobOrThrow("mended")).ended());
    String without = Jars.build(folder, "without", CLASSES.formatted(1), BODY).toString();

    takt("upgrade", "--name=mended", without).failsWith("cannot fill the job's sink", "marks");
    takt("upgrade", "--name=mended", jar("mended", Integer.MAX_VALUE)).ok();
    Shared.await("the sink", () -> client().job("mended").state() == JobState.FINISHED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSinkIsKnownAsFilledWhetherOrNotItIsGivenByItsOutput(boolean named) throws IOException {
    String name = "--name=seam-" + named;
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String same = "--sink=" + (named ? "all=" : "") + "marks:" + folder;
    String other = "--sink=" + (named ? "" : "all=") + "marks:" + folder;
    String from = "--from=" + folder.resolve("export");
    takt("submit", name, jar("sound", Integer.MAX_VALUE), source, same).ok();
    Shared.awaitBatches("seam-" + named, 3);
    takt("stop", name).ok();
    takt("export", name, "--to=" + folder.resolve("export")).ok();

    takt("submit", name + "-restored", from, source, other).failsWith("rows could be repeated");
    takt("submit", name + "-restored", from, source, same).ok();
    assertThat(folder.resolve("facts")).hasContent("kept all");
  }

  /** The first job ran on after its export, so its sink has batches that the third would write. */
  @Test
  void alsoByAJobFromTheExportOfAnExport() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    Path second = Files.createDirectory(folder.resolve("second"));
    String one = folder.resolve("one").toString();
    String two = folder.resolve("two").toString();
    takt("submit", "--name=kin-1", jar("kin", Integer.MAX_VALUE), source, "--sink=marks:" + folder)
        .ok();
    Shared.awaitBatches("kin-1", 1);
    takt("stop", "--name=kin-1").ok();
    takt("export", "--name=kin-1", "--to=" + one).ok();
    takt("submit", "--name=kin-2", "--from=" + one, source, "--sink=all=marks:" + second).ok();
    Shared.awaitBatches("kin-2", 1);
    takt("stop", "--name=kin-2").ok();
    takt("export", "--name=kin-2", "--to=" + two).ok();
    Files.writeString(folder.resolve("" + client().catalog().jobOrThrow("kin-1").id()), "5000");

    takt("submit", "--name=kin-3", "--from=" + two, source, "--sink=all=marks:" + folder)
        .failsWith("through batch 4999", "rows could be repeated");
    takt("submit", "--name=kin-3", "--from=" + two, source, "--sink=all=marks:" + second).ok();
  }

  @ParameterizedTest
  @CsvSource({"cancel, cancelled", "resume, resumed"})
  void aStopThatAnotherCommandEndsIsNoSuccess(String command, String outcome) throws IOException {
    String job = "stop-" + command;
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    Files.createFile(folder.resolve("hold-" + job));
    takt("submit", "--name=" + job, jar(job, Integer.MAX_VALUE), source, "--sink=marks:" + folder)
        .ok();
    Shared.awaitBatches(job, 1);
    var stop = Shared.inBackground("stop", "--name=" + job);
    Shared.await("the stop", () -> client().job(job).state() == JobState.STOPPING);

    takt(command, "--name=" + job).ok();

    stop.join().failsWith(outcome + " meanwhile");
  }

  @Test
  void aResumedJobFailsIfAnotherHasGoneOnInItsSink() throws IOException {
    Path marks = Files.createDirectory(folder.resolve("marks"));
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    takt(
            "submit",
            "--name=overtaken",
            jar("overtaken", Integer.MAX_VALUE),
            source,
            "--sink=marks:" + marks)
        .ok();
    Shared.awaitBatches("overtaken", 1);
    takt("stop", "--name=overtaken").ok();
    // As a job from its export would leave it.
    Path progress = marks.resolve(String.valueOf(client().catalog().jobOrThrow("overtaken").id()));
    assertThat(progress).exists();
    Files.writeString(progress, "5000");
    takt("resume", "--name=overtaken");

    Shared.await("the failure", () -> client().job("overtaken").state() == JobState.FAILED);
    assertThat(client().job("overtaken").failure()).contains("batch 4999", "another job");
    assertThat(progress).hasContent("5000");
  }

  /** As after a restore of the cluster, with a sink that comes up later than the job. */
  @Test
  void soItDoesIfItHasPassedTheForgottenBatchesBeforeItReachesTheSink() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String jar = jar("restored", Integer.MAX_VALUE);
    takt("submit", "--name=restored", jar, source, "--sink=marks:" + folder).ok();
    Shared.awaitBatches("restored", 1);
    takt("stop", "--name=restored").ok();
    long forgotten = client().job("restored").committedBatch() + 3;
    Path progress = folder.resolve("" + client().catalog().jobOrThrow("restored").id());
    Path hold = Files.writeString(folder.resolve("hold-restored"), "claims too");
    Files.writeString(progress, "" + (forgotten + 1));
    takt("resume", "--name=restored").ok();
    Shared.await("its batches", () -> client().job("restored").committedBatch() > forgotten);
    Files.delete(hold);

    takt("stop", "--name=restored");
    Shared.await("its end", () -> !client().job("restored").state().isActive());
    assertThat(client().job("restored").state()).isEqualTo(JobState.FAILED);
    assertThat(client().job("restored").failure()).contains("batch " + forgotten, "restored");
    assertThat(progress).hasContent("" + (forgotten + 1));
    assertThat(client().job("restored").failure()).contains("in neither sink", "takt read");
    assertThat(takt("read", "--name=restored", "--output=all", "--from-batch=" + forgotten).rows())
        .isNotEmpty();
  }

  /** The second sink's floor waits for the first one's opening, which outlasts the attempt. */
  @Test
  void alsoIfTheAttemptThatPassedThemHasStoredNoFloor() throws IOException {
    Path first = Files.createFile(folder.resolve("open-floorless.all"));
    Path second = Files.createFile(folder.resolve("open-floorless.rejects"));
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String jar = jar("floorless", Integer.MAX_VALUE);
    try {
      takt(
              "submit",
              "--name=floorless",
              jar,
              source,
              "--sink=all=marks:" + folder,
              "--sink=rejects=marks:" + folder)
          .ok();
      Shared.await("the first sink", () -> Files.exists(Path.of(first + ".stalled")));
      Shared.awaitBatches("floorless", 5);
      takt("cancel", "--name=floorless").ok();
      Files.delete(first);
      Shared.await("the second sink", () -> Files.exists(Path.of(second + ".stalled")));
    } finally {
      Files.deleteIfExists(first);
      Files.delete(second);
    }
    long id = SinkRoute.idOf(client().catalog().jobOrThrow("floorless").id(), "rejects");
    Path progress = Files.writeString(folder.resolve("" + id), "3");
    takt("resume", "--name=floorless");

    takt("stop", "--name=floorless");
    Shared.await("its end", () -> !client().job("floorless").state().isActive());
    assertThat(client().job("floorless").state()).isEqualTo(JobState.FAILED);
    assertThat(client().job("floorless").failure()).contains("batch 2", "restored");
    assertThat(progress).hasContent("3");
  }

  @Test
  void theFloorOfASinkIsStoredBeforeTheSinkIsOpened() throws IOException {
    Path stall = Files.createFile(folder.resolve("open-floored"));
    JobRecord job = submitStalling("floored");
    try {
      Shared.await(
          "the floor", () -> boundAt(SinkRoute.of(job).get(0).boundPath(job.id())).isPresent());
    } finally {
      Files.delete(stall);
    }
    takt("stop", "--name=floored").ok();
  }

  /** A deletion lists the job's entries first, and is refused if one has been added since. */
  @Test
  void aJobThatHasEndedGetsNoNewBound() throws IOException {
    Path stall = Files.createFile(folder.resolve("write-ended"));
    JobRecord job = submitStalling("ended");
    Shared.await("a write", () -> Files.exists(folder.resolve("write-ended.stalled")));
    takt("cancel", "--name=ended").ok();
    Files.delete(stall);

    Shared.await("the writer's end", () -> Files.exists(folder.resolve(job.id() + ".closed")));
    assertThat(boundAt(SinkRoute.of(job).get(0).boundPath(job.id(), 0))).isEmpty();
  }

  private JobRecord submitStalling(String name) throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    takt("submit", "--name=" + name, jar(name, Integer.MAX_VALUE), source, "--sink=marks:" + folder)
        .ok();
    return client().catalog().jobOrThrow(name);
  }

  private static Optional<ShardBound> boundAt(String path) {
    return client().catalog().readLatest(path, ShardBound.FORMAT);
  }

  @Test
  void ofTwoJobsFromOneExportOnlyOneFillsTheSink() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String sink = "--sink=marks:" + folder;
    Path export = folder.resolve("export");
    takt("submit", "--name=line", jar("line", Integer.MAX_VALUE), source, sink).ok();
    Shared.awaitBatches("line", 1);
    takt("stop", "--name=line").ok();
    takt("export", "--name=line", "--to=" + export).ok();
    Path hold = Files.createFile(folder.resolve("hold-line-two"));
    takt("submit", "--name=line-two", "--from=" + export, source, sink).ok();
    Files.writeString(hold, "claims too");
    takt("submit", "--name=line-one", "--from=" + export, source, sink).ok();
    Shared.awaitBatches("line-one", 3);
    takt("stop", "--name=line-one").ok();
    long last = client().job("line-one").committedBatch();
    Shared.await("the second job", () -> client().job("line-two").committedBatch() > last);
    Files.delete(hold);

    // A stop waits until all is published.
    takt("stop", "--name=line-two");
    Shared.await("its end", () -> !client().job("line-two").state().isActive());
    assertThat(client().job("line-two").state())
        .as("the second job's state")
        .isEqualTo(JobState.FAILED);
  }

  /** This cluster knows nothing of the rival, which commits just what this job has tried to. */
  @Test
  void soItIsIfTheOtherIsOnAnotherClusterAndKeepsLevel() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String sink = "--sink=marks:" + folder;
    Path export = folder.resolve("export");
    takt("submit", "--name=level", jar("level", Integer.MAX_VALUE), source, sink).ok();
    Shared.awaitBatches("level", 1);
    takt("stop", "--name=level").ok();
    takt("export", "--name=level", "--to=" + export).ok();
    Path hold = Files.createFile(folder.resolve("hold-level-restored"));
    takt("submit", "--name=level-restored", "--from=" + export, source, sink).ok();
    JobRecord restoredJob = client().catalog().jobOrThrow("level-restored");
    String bound = SinkRoute.of(restoredJob).get(0).boundPath(restoredJob.id(), 0);
    Shared.await("its first try", () -> boundAt(bound).isPresent());
    long next = boundAt(bound).orElseThrow().nextBatch();
    Path progress = folder.resolve("" + restoredJob.spec().firstId());
    Files.writeString(Path.of(progress + ".by-" + next), "4711");
    Files.move(
        Files.writeString(folder.resolve("staged"), "" + next),
        progress,
        StandardCopyOption.ATOMIC_MOVE);
    Shared.await("its end", () -> client().job("level-restored").state() == JobState.FAILED);
    Files.delete(hold);

    assertThat(client().job("level-restored").failure()).contains("another job", "4711");
    assertThat(progress).hasContent("" + next);
  }

  /** At worst, the copy commits as the writer that this job was before its stop. */
  @Test
  void orOnACopyOfThisCluster() throws IOException {
    JobRecord job = submitStalling("copied");
    Shared.awaitBatches("copied", 1);
    takt("stop", "--name=copied").ok();
    Path progress = folder.resolve("" + job.id());
    long stopped = numberIn(progress);
    Path hold = Files.createFile(folder.resolve("hold-copied"));
    takt("resume", "--name=copied").ok();
    String bound = SinkRoute.of(job).get(0).boundPath(job.id(), 0);
    Shared.await("its first try", () -> boundAt(bound).orElseThrow().nextBatch() > stopped);

    long next = boundAt(bound).orElseThrow().nextBatch();
    Files.copy(Path.of(progress + ".by-" + stopped), Path.of(progress + ".by-" + next));
    Files.move(
        Files.writeString(folder.resolve("staged"), "" + next),
        progress,
        StandardCopyOption.ATOMIC_MOVE);
    // The copy's commit has fenced this cluster's writer.
    Path closed = Path.of(progress + ".closed");
    Files.deleteIfExists(closed);
    Shared.await("the writer's end", () -> Files.exists(closed));
    Files.delete(hold);

    Shared.await(
        "its next step",
        () -> numberIn(progress) > next || !client().job("copied").state().isActive());
    assertThat(client().job("copied").failure())
        .as("the job beside its copy")
        .contains("another job");
  }

  @Test
  void batchesThatAreInNeitherSinkAfterARestoreKeepTheirJob() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String jar = jar("behind", Integer.MAX_VALUE);
    takt("submit", "--name=behind", jar, source, "--sink=marks:" + folder, "--checkpoint=1s").ok();
    Shared.awaitBatches("behind", 1);
    takt("stop", "--name=behind").ok();
    JobRecord job = client().catalog().jobOrThrow("behind");
    long firstLacking = client().job("behind").committedBatch() + 1;
    long oldEnd = firstLacking + 3;
    Path hold = Files.writeString(folder.resolve("hold-behind"), "claims too");
    Files.writeString(folder.resolve("" + job.id()), "" + oldEnd);
    takt("resume", "--name=behind").ok();
    Shared.await("a checkpoint", () -> client().catalog().head(job).checkpoint().batch() > oldEnd);
    Files.delete(hold);
    Shared.await("its end", () -> client().job("behind").state() == JobState.FAILED);

    Path export = folder.resolve("export");
    takt("export", "--name=behind", "--to=" + export).ok();
    String sink = "--sink=marks:" + Files.createDirectory(folder.resolve("new"));
    takt("submit", "--name=behind-restored", "--from=" + export, source, sink).ok();

    long last = client().job("behind").committedBatch();
    takt("delete", "--name=behind").failsWith("batches %d to %d".formatted(firstLacking, last));
    assertThat(takt("read", "--name=behind", "--output=all", "--from-batch=" + oldEnd).rows())
        .isNotEmpty();
    takt("delete", "--name=behind", "--drop-unpublished").ok();
    takt("cancel", "--name=behind-restored").ok();
  }

  @Test
  void aJobIsDeletedOnlyOnceItsSinkHasAllRows() throws IOException {
    Path hold = Files.createFile(folder.resolve("hold-owing"));
    submitStalling("owing");
    Shared.await("rows", () -> client().job("owing").records() > 0);
    takt("cancel", "--name=owing").ok();
    String last = " to " + client().job("owing").committedBatch();

    takt("delete", "--name=owing").failsWith("not known to have", last, "--drop-unpublished");
    takt("delete", "--name=owing", "--free-input").failsWith("not known to have");
    Files.delete(hold);
    takt("resume", "--name=owing").ok();
    takt("stop", "--name=owing").ok();
    takt("delete", "--name=owing").ok();
  }

  @Test
  void orOnceTheOperatorGivesThemUp() throws IOException {
    Files.createFile(folder.resolve("hold-given-up"));
    submitStalling("given-up");
    Shared.await("rows", () -> client().job("given-up").records() > 0);
    takt("cancel", "--name=given-up").ok();

    takt("delete", "--name=given-up").failsWith("not known to have");
    takt("delete", "--name=given-up", "--drop-unpublished", "--free-input").ok();
    assertThat(client().catalog().latestJob("given-up")).isEmpty();
  }

  private static long numberIn(Path file) {
    return Long.parseLong(contentOf(file.toFile()));
  }

  @Test
  void aSinkThatHasStoredNoWriterTakesAJobFromAnExportOnlyIfThatIsAccepted() throws IOException {
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String sink = "--sink=marks:" + folder;
    String from = "--from=" + folder.resolve("export");
    Path anonymous = Files.createFile(folder.resolve("anonymous"));
    takt("submit", "--name=nameless", jar("nameless", Integer.MAX_VALUE), source, sink).ok();
    Shared.awaitBatches("nameless", 1);
    takt("stop", "--name=nameless").ok();
    takt("export", "--name=nameless", "--to=" + folder.resolve("export")).ok();
    String[] refusal = {"has not stored which job", "?accept=unchecked_export"};

    takt("submit", "--name=nameless-restored", from, source, sink).failsWith(refusal);
    Files.delete(anonymous);
    JobRecord exported = client().catalog().jobOrThrow("nameless");
    Path progress = folder.resolve("" + exported.id());
    Files.delete(Path.of(progress + ".by-" + Files.readString(progress)));
    takt("submit", "--name=nameless-restored", from, source, sink).failsWith(refusal);
    takt("submit", "--name=nameless-restored", from, source, sink + "?accept=unchecked_export")
        .ok();
    Shared.awaitBatches("nameless-restored", 1);
    takt("stop", "--name=nameless-restored").ok();

    assertThat(progress).hasContent("" + (client().job("nameless-restored").committedBatch() + 1));
  }

  @Test
  void aResumedJobThatASuccessorOvertakesWritesToNoShard() throws IOException {
    Path halves = Files.createDirectory(folder.resolve("halves"));
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String sink = "--sink=marks:" + halves;
    Path export = folder.resolve("export");
    takt("submit", "--name=resumed", jar("resumed", Integer.MAX_VALUE), source, sink).ok();
    Shared.awaitBatches("resumed", 1);
    takt("stop", "--name=resumed").ok();
    takt("export", "--name=resumed", "--to=" + export).ok();
    long last = client().job("resumed").committedBatch();
    String before = Files.readString(halves.resolve("shard-1"));
    Files.createFile(halves.resolve("hold-resumed"));
    takt("resume", "--name=resumed").ok();
    Shared.await("its batches", () -> client().job("resumed").committedBatch() > last + 3);
    takt("submit", "--name=successor", "--from=" + export, source, sink).ok();
    Shared.await("its failure", () -> client().job("resumed").state() == JobState.FAILED);
    takt("stop", "--name=successor").ok();

    assertThat(Files.readString(halves.resolve("shard-1")).substring(before.length()))
        .as("the commits of shard 1 after the export")
        .contains("successor")
        .doesNotContain("resumed");
  }

  private String jar(String name, int failsFrom) throws IOException {
    Path jar = Jars.build(folder, name, CLASSES.formatted(failsFrom), BODY);
    return Jars.providing(jar, SinkProvider.class, "UserJob$Marks").toString();
  }
}
