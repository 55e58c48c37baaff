package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.publish.ShardBound;
import takt.engine.publish.SinkWon;
import takt.platform.RealWorld;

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

  /**
   * Two shards, of which the second commits slowly. A commit is a line: the shard, its progress,
   * and the batches in which it has rows. The first write throws an error.
   */
  private static final String SHARDS =
      """
      public record In(long id) {}

      public static class Folders implements takt.api.connector.SinkProvider {
        public String scheme() { return "folder"; }
        public String pin(String address, takt.api.connector.SinkContext job) { return address.substring(7); }
        public takt.api.connector.Sink open(String pinned, takt.api.connector.SinkContext job) {
          return new Shards(java.nio.file.Path.of(pinned));
        }
      }

      record Shards(java.nio.file.Path file) implements takt.api.connector.Sink {
        public int shards() { return 2; }

        takt.api.connector.ShardProgress of(int shard) throws java.io.IOException {
          return java.nio.file.Files.readAllLines(file).stream().map(line -> line.split(" ")).filter(line -> line[0].equals("" + shard))
              .map(line -> new takt.api.connector.ShardProgress(Long.parseLong(line[1]), Long.parseLong(line[2])))
              .reduce(takt.api.connector.ShardProgress.START, (a, b) -> b);
        }

        public takt.api.connector.ShardWriter claim(int shard) throws java.io.IOException {
          if (new java.io.File(file + ".held").exists()) throw new java.io.IOException("held");
          if (shard == 0 && new java.io.File(file + ".lost").exists()) throw new java.io.IOException("fenced by the copy");
          var at = of(shard);
          var open = new java.util.TreeSet<Long>();
          return new takt.api.connector.ShardWriter() {
            public takt.api.connector.ShardProgress claimedAt() { return at; }

            public void write(long batch, int output, takt.api.connector.Rows rows) throws java.io.IOException {
              if (new java.io.File(file + ".threw").createNewFile()) throw new java.io.IOError(new java.io.IOException("passing"));
              if (of(1 - shard).nextBatch() < batch) new java.io.File(file + ".early").createNewFile();
              while (rows.next()) open.add(batch);
              new java.io.File(file + ".wrote-" + batch).createNewFile();
            }

            public void commit(takt.api.connector.ShardProgress to) throws java.io.IOException {
              java.util.concurrent.locks.LockSupport.parkNanos(shard * 100_000_000L);
              String line = shard + " " + to.nextBatch() + " " + to.nextWhole() + open.stream().map(b -> " " + b).collect(java.util.stream.Collectors.joining());
              java.nio.file.Files.writeString(file, line + "\\n", java.nio.file.StandardOpenOption.APPEND);
              open.clear();
            }

            public long othersNextBatch(long wanted) throws java.io.IOException {
              if (of(1 - shard).nextBatch() < wanted) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
              return of(1 - shard).nextBatch();
            }
          };
        }
      }
      """;

  /**
   * Log 0 has the rows and log 1 the whole batches, a line each. Each kind of call throws an error
   * the first time, and notes it if the event loop makes it.
   */
  private static final String LOGS =
      """
      public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}

      public static class Folders implements takt.api.connector.SinkProvider {
        public String scheme() { return "folder"; }
        public String pin(String address, takt.api.connector.SinkContext job) { return address.substring(7); }
        public takt.api.connector.Sink open(String pinned, takt.api.connector.SinkContext job) { return new Lines(java.nio.file.Path.of(pinned)); }
      }

      record Lines(java.nio.file.Path dir) implements takt.api.connector.LogSink, takt.api.connector.Logs {
        void called(String name) {
          try {
            if (Thread.currentThread().getName().contains("loop") || Thread.currentThread().getContextClassLoader() != Lines.class.getClassLoader()) dir.resolve("misplaced").toFile().createNewFile();
            var hang = dir.resolve("hang-" + name).toFile();
            if (name.equals("open") ? hang.exists() : hang.delete()) new java.util.concurrent.Semaphore(0).acquireUninterruptibly();
            if (dir.resolve("threw-" + name).toFile().createNewFile()) throw new Error(name);
            if (name.equals("append1") && dir.resolve("hang-slowListing").toFile().exists()) {
              Thread.sleep(13_000);
              dir.resolve("hang-slowListing").toFile().delete();
            }
          } catch (java.io.IOException | InterruptedException e) { throw new IllegalStateException(e); }
        }
        public Opening begin() { called("begin"); return new Opening("1", 0, java.util.List.of(new Tip(0, 0, 0), new Tip(0, 0, 0))); }
        public takt.api.connector.Logs open(String plan) { called("open"); return this; }
        public void reach() {}
        public takt.api.connector.ShardProgress filled() { return takt.api.connector.ShardProgress.START; }
        public int width() { called("width"); return 1; }
        public Spread spreadOf(long batch, int piece, Spread usual) { called("spread"); return usual; }
        public int logOf(int output, takt.api.connector.Rows row, Spread spread, long hash) { return 0; }
        public Entry encode(long batch, int output, takt.api.connector.Rows row) { return new Entry(null, row.csv(), batch); }
        public Entry encode(takt.api.connector.WholeBatch batch) { called("list"); return new Entry(null, batch.toString().getBytes(), -1); }
        public java.util.concurrent.CompletableFuture<Tip> find(int log, Tip known) {
          called("find");
          try {
            int count = java.nio.file.Files.readAllLines(dir.resolve("" + log)).size();
            return java.util.concurrent.CompletableFuture.completedFuture(new Tip(count, count, 0));
          } catch (java.io.IOException e) { return java.util.concurrent.CompletableFuture.failedFuture(e); }
        }
        public java.util.List<java.util.concurrent.CompletableFuture<Tip>> append(java.util.List<Append> appends, long timeMs) {
          called("append");
          for (Append one : appends) {
            called("append" + one.log());
            var lines = ((Loose) one.chunks().get(0)).entries().stream().skip(one.skip()).map(entry -> new String(entry.value())).toList();
            try {
              if (find(one.log(), one.at()).join().equals(one.at())) java.nio.file.Files.write(dir.resolve("" + one.log()), lines, java.nio.file.StandardOpenOption.APPEND);
            } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); }
          }
          return appends.stream().map(one -> find(one.log(), one.at())).toList();
        }
        public void close() { called("close"); }
      }
      """;

  @TempDir Path folder;

  @Test
  void aSinkOfLogsWithoutClaimsTakesAJobFromAnExportOnlyIfThatIsAccepted() throws IOException {
    String body = "pipeline.source(Txn.class).outputWithOrigin(\"all\");";
    Path sink = Files.createDirectory(folder.resolve("sink"));
    for (String file : List.of("0", "1", "threw-begin", "threw-open", "threw-close")) {
      Files.createFile(sink.resolve(file));
    }
    String source = "--source=" + new SampleTraffic(3, 600).paced();
    String from = "--from=" + folder.resolve("export");
    String to = "--sink=folder:" + sink;
    takt("submit", "--name=unclaimed", jar(LOGS, body).toString(), source).ok();
    Shared.awaitBatches("unclaimed", 1);
    takt("stop", "--name=unclaimed").ok();
    takt("export", "--name=unclaimed", "--to=" + folder.resolve("export")).ok();

    takt("submit", "--name=unclaimed-1", from, source, to)
        .failsWith("Logs.claimFrom", "?accept=unchecked_export");
    takt("submit", "--name=unclaimed-1", from, source, to + "?accept=unchecked_export").ok();
    takt("cancel", "--name=unclaimed-1").ok();
    takt("delete", "--name=unclaimed-1", "--drop-unpublished").ok();

    String claims =
        "public java.util.concurrent.CompletableFuture<Void> claimFrom(long batch) { return java.util.concurrent.CompletableFuture.completedFuture(null); }";
    Path claiming =
        jar(LOGS.replace("public void reach() {}", "public void reach() {}" + claims), body);
    takt("submit", "--name=unclaimed-2", claiming.toString(), from, source, to).ok();
    takt("cancel", "--name=unclaimed-2").ok();
  }

  @Test
  void aSinkOfLogsInAUsersJarGetsEachRowThoughEachOfItsCallsThrowsOnce() throws IOException {
    Path jar = jar(LOGS, "pipeline.source(Txn.class).outputWithOrigin(\"all\");");
    Path sink = Files.createDirectory(folder.resolve("sink"));
    Files.createFile(sink.resolve("0"));
    Files.createFile(sink.resolve("1"));
    String source = "--source=synthetic:" + new SampleTraffic(3, 1).profile().strip();
    takt(
            "submit",
            "--name=logs",
            jar.toString(),
            source,
            "--sink=folder:" + sink,
            "--twin=off",
            "--wait")
        .ok();

    assertThat(Files.readAllLines(sink.resolve("0")))
        .isNotEmpty()
        .isEqualTo(byOrigin("logs", "all"));
    assertThat(sink.resolve("threw-append")).exists();
    assertThat(sink.resolve("misplaced")).doesNotExist();
    takt("delete", "--name=logs").ok();
  }

  /**
   * With "slowListing", each append to the list takes 13 s, until one is left to end. Several
   * workers open the sink, so every "open" hangs until one is named.
   */
  @ParameterizedTest
  @ValueSource(strings = {"begin", "open", "append", "slowListing"})
  void aCallOfASinkOfLogsThatNeverReturnsIsNamedAndMadeAgain(String call) throws Exception {
    Path jar = jar(LOGS, "pipeline.source(Txn.class).outputWithOrigin(\"all\");");
    Path sink = Files.createDirectory(folder.resolve("sink"));
    String name = "hang-" + call;
    for (String file : List.of("0", "1", name)) {
      Files.createFile(sink.resolve(file));
    }
    String source = "--source=synthetic:" + new SampleTraffic(3, 1).profile().strip();
    var submit =
        CompletableFuture.supplyAsync(
            () ->
                takt(
                    "submit",
                    "--name=" + name,
                    jar.toString(),
                    source,
                    "--sink=folder:" + sink,
                    "--twin=off",
                    "--wait"));
    StringBuilder said = new StringBuilder();
    while (!submit.isDone()) {
      said.append(takt("status"));
      if (said.indexOf("does not answer") >= 0) {
        Files.deleteIfExists(sink.resolve("hang-open"));
      }
      Thread.sleep(200);
    }

    submit.get().ok();
    assertThat(said).contains("does not answer in UserJob$Lines.called");
    assertThat(Files.readAllLines(sink.resolve("0"))).isNotEmpty().isEqualTo(byOrigin(name, "all"));
    takt("delete", "--name=" + name).ok();
  }

  private void submitToShards(String name, Path commits, String... more) throws IOException {
    Path jar =
        jar(
            SHARDS,
            "pipeline.source(In.class).keyBy(In::id).map(StateSpec.of(\"seen\", Long.class), In.class, (r, s, c) -> r).outputWithOrigin(\"all\");");
    Path input = Files.createDirectory(folder.resolve("in"));
    for (int file = 0; file < 2; file++) {
      Stream<String> ids = LongStream.range(0, 80_000).mapToObj(Long::toString);
      Files.write(input.resolve(file + ".csv"), Stream.concat(Stream.of("id"), ids).toList());
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--name=" + name,
                jar.toString(),
                "--source=files:" + input + "?records=10000",
                "--sink=folder:" + commits,
                "--spread=all"));
    arguments.addAll(List.of(more));
    takt("submit", arguments.toArray(String[]::new)).ok();
  }

  @Test
  void shardsShowBatchesInOrderThoughOneIsSlowAndAWriterThrowsAnError() throws IOException {
    Path commits = Files.createFile(folder.resolve("commits"));
    submitToShards("shards", commits, "--wait");

    List<String[]> lines = Files.readAllLines(commits).stream().map(l -> l.split(" ")).toList();
    assertThat(lines.stream().filter(line -> line.length > 3).map(line -> line[0]))
        .as("the shards with rows")
        .contains("0", "1");
    assertThat(lines.stream().flatMap(line -> Stream.of(line).skip(3)).map(Long::valueOf).toList())
        .hasSizeGreaterThanOrEqualTo(8)
        .isSorted()
        .as("batches by commit; one that is divided has its keys' rows in no order")
        .doesNotHaveDuplicates();
    assertThat(folder.resolve("commits.threw")).exists();
    assertThat(folder.resolve("commits.early"))
        .as("a write that could lock an earlier batch's key")
        .doesNotExist();
    takt("delete", "--name=shards").ok();
  }

  /** An earlier release has stored the sink's floor without the entry for turns. */
  @Test
  void shardsOfAJobOfAnEarlierReleaseDivideNoBatch() throws IOException {
    Path commits = Files.createFile(folder.resolve("commits"));
    Path held = Files.createFile(folder.resolve("commits.held"));
    submitToShards("divided", commits);
    JobRecord job = Shared.client().catalog().jobOrThrow("divided");
    removeOnceStored(SinkRoute.of(job).get(0).turnsPath(job.id()));
    Files.delete(held);
    Shared.await("its end", () -> !Shared.client().job("divided").state().isActive());

    List<String[]> lines = Files.readAllLines(commits).stream().map(l -> l.split(" ")).toList();
    takt("delete", "--name=divided").ok();
    // If one worker has run all batches, each has a single block, which shard 0 takes.
    assumeThat(lines).anyMatch(line -> line.length > 3 && line[0].equals("1"));
    assertThat(lines.stream().flatMap(line -> Stream.of(line).skip(3)))
        .as("batches by commit")
        .doesNotHaveDuplicates();
  }

  /** It had divided the first batches, and its shard 1 has yet to commit the last of those. */
  @Test
  void theyTakeTurnsFromTheFirstBatchThatNoneMayHaveWritten() throws IOException {
    Path commits = Files.writeString(folder.resolve("commits"), "0 3 2\n1 2 2\n");
    Path held = Files.createFile(folder.resolve("commits.held"));
    submitToShards("switched", commits);
    JobRecord job = Shared.client().catalog().jobOrThrow("switched");
    SinkRoute route = SinkRoute.of(job).get(0);
    String turns = route.turnsPath(job.id());
    Shared.await(turns, () -> boundAt(turns).isPresent());
    byte[] three = ShardBound.FORMAT.encode(new ShardBound(3));
    write(
        new Metastore.Delete(turns),
        new Metastore.Create(route.boundPath(job.id(), 0), three),
        new Metastore.Create(route.boundPath(job.id(), 1), three));
    Shared.await("the switch", () -> boundAt(turns).isPresent());
    Files.delete(held);
    Shared.await("its end", () -> !Shared.client().job("switched").state().isActive());

    assertThat(Shared.client().job("switched").failure()).isEmpty();
    assertThat(boundAt(turns)).contains(new ShardBound(3));
    List<String> lines = Files.readAllLines(commits);
    assertThat(lines.get(2)).as("the end of the divided batches").startsWith("1 3 3");
    List<String> later =
        lines.stream()
            .skip(3)
            .map(line -> line.split(" "))
            .flatMap(line -> Stream.of(line).skip(3).map(batch -> batch + " in " + line[0]))
            .toList();
    assertThat(later).startsWith("3 in 1", "4 in 0", "5 in 1", "6 in 0", "7 in 1");
    takt("delete", "--name=switched").ok();
  }

  /** The copy's commits of shard 0 show in the sink, but this cluster has not made them. */
  @Test
  void noShardFollowsACopyOfTheClusterThatHasWonShardZero() throws IOException {
    Path commits = Files.writeString(folder.resolve("commits"), "0 2 0\n1 1 1\n");
    Path held = Files.createFile(folder.resolve("commits.held"));
    Files.createFile(folder.resolve("commits.lost"));
    submitToShards("second-copy", commits);
    JobRecord job = Shared.client().catalog().jobOrThrow("second-copy");
    SinkRoute route = SinkRoute.of(job).get(0);
    String bound = route.boundPath(job.id(), 1);
    write(
        new Metastore.Create(bound, ShardBound.FORMAT.encode(new ShardBound(1))),
        new Metastore.Create(
            route.wonPath(job.id()), SinkWon.FORMAT.encode(SinkWon.NEVER.orIn(0))));
    Files.delete(held);
    Shared.await("its try at batch 1", () -> boundAt(bound).orElseThrow().nextBatch() > 1);
    Shared.await("all batches", () -> Shared.client().job("second-copy").committedBatch() >= 7);
    takt("cancel", "--name=second-copy").ok();
    takt("delete", "--name=second-copy", "--drop-unpublished").ok();

    assertThat(folder.resolve("commits.wrote-1")).exists();
    assertThat(Files.readAllLines(commits)).containsExactly("0 2 0", "1 1 1");
  }

  private static Optional<ShardBound> boundAt(String path) {
    return Shared.client().catalog().readLatest(path, ShardBound.FORMAT);
  }

  private static void write(Metastore.Change... changes) {
    try (RealWorld world = RealWorld.client(Shared.cluster().access(), cause -> {})) {
      // A write may come before the session is there.
      for (Metastore.Outcome outcome = null; outcome != Metastore.Outcome.DONE; ) {
        var done = new CompletableFuture<Metastore.Outcome>();
        world.loop().execute(() -> world.metastore().write(List.of(changes), done::complete));
        outcome = done.join();
      }
    }
  }

  private static void removeOnceStored(String path) {
    Shared.await(path, () -> boundAt(path).isPresent());
    write(new Metastore.Delete(path));
  }

  @Test
  void aSinkInAUsersJarGetsEachRowOnceAndInOrderThoughItsCommitsFail() throws IOException {
    // The shuffle deals each partition's records to all lanes.
    Path jar =
        jar(
            "pipeline.source(Txn.class).keyBy(Txn::card).map(StateSpec.of(\"seen\", Long.class), Txn.class, (r, s, c) -> r).outputWithOrigin(\"all\");");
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

    assertThat(rowsIn(sink)).isNotEmpty().isEqualTo(byOrigin("own", "all"));
  }

  @Test
  void aWorkerThatAloneCannotReachItMakesWay() throws IOException {
    Path jar = jar("pipeline.source(Txn.class).outputWithOrigin(\"all\");");
    Path sink = Files.createDirectory(folder.resolve("sink"));
    Files.createFile(sink.resolve("cut"));
    String source = "--source=synthetic:" + new SampleTraffic(3, 1).profile().strip();
    takt("submit", "--name=cut", jar.toString(), source, "--sink=folder:" + sink, "--wait").ok();

    assertThat(sink.resolve("cut")).isNotEmptyFile();
    assertThat(rowsIn(sink)).isNotEmpty().isEqualTo(byOrigin("cut", "all"));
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

    assertThat(rowsIn(even)).isNotEmpty().isEqualTo(byOrigin("routed", "even"));
    assertThat(rowsIn(odd)).isNotEmpty().isEqualTo(byOrigin("routed", "odd"));
    takt("delete", "--name=routed").ok();
  }

  /** The store's rows, which start with their batch, partition and offset, in that order. */
  private static List<String> byOrigin(String job, String output) {
    Function<String, long[]> origin =
        row -> Stream.of(row.split(",", 4)).limit(3).mapToLong(Long::parseLong).toArray();
    return takt("read", "--name=" + job, "--output=" + output).rows().stream()
        .sorted(Comparator.comparing(origin, Arrays::compare))
        .toList();
  }

  private static Shared.Result submit(Path jar, String... sinks) {
    String source = "--source=synthetic:" + new SampleTraffic(3, 1).profile().strip();
    List<String> arguments =
        new ArrayList<>(List.of("--name=routed", jar.toString(), source, "--wait"));
    arguments.addAll(List.of(sinks));
    return takt("submit", arguments.toArray(String[]::new));
  }

  private Path jar(String body) throws IOException {
    return jar(CLASSES, body);
  }

  private Path jar(String classes, String body) throws IOException {
    Path jar = Jars.build(folder, "own", classes, body);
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
