package takt.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.base.Roster;
import takt.base.World;
import takt.engine.job.Code;
import takt.engine.job.CodeArchive;
import takt.engine.job.EarlierValues;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Pack;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.log.StateRequests;
import takt.engine.meta.Scope;
import takt.platform.Access;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.placement.Shelves;

/**
 * What a cluster keeps of a job's past: checkpoints, lineage and code. Batches are as the log
 * counts them. Calls block, need no coordinator and wait out failures; they throw {@link
 * OvertakenException} if the job lets go of what they read, or if a checkpoint is lost and a new
 * history has another. For one thread.
 */
public final class JobHistory implements AutoCloseable {
  private static final Duration RECHECK = Duration.ofSeconds(1);
  private static final int RECHECKS_UNTIL_NOTICE = 5;
  private static final int MISSES_UNTIL_LOST = 3;
  private static final long ASK_AGAIN_MS = 100;

  /** Chunks on their way at once. Each has about 1 MB at most. */
  private static final int WINDOW = 32;

  private static final int GROUP_WINDOW_BYTES = 4 << 20;

  /** A word may be stored as a byte. */
  private static final int UNPACKED_COPIES = 8;

  /** Takes a checkpoint's chunks, in the order to restore them in. */
  public interface ChunkSink {
    void accept(int group, byte[] bytes) throws IOException;
  }

  private record Transfer<T>(BlockId block, CompletableFuture<T> done) {}

  private final Scope scope;
  private final Access access;
  private final Blocks blocks;
  private final MetastoreReads catalog;
  private final LostCheckpoints losses;
  private final Consumer<String> notices;
  private final JobRecord job;
  private final Head head;
  private final boolean settled;

  /** The checkpoint that is being read. */
  private List<Checkpoint.Layer> reading = List.of();

  JobHistory(
      Access access,
      World world,
      Blocks blocks,
      MetastoreReads catalog,
      LostCheckpoints losses,
      String name,
      Consumer<String> notices) {
    this.access = access;
    this.blocks = blocks;
    this.catalog = catalog;
    this.losses = losses;
    this.notices = notices;
    scope = new Scope(world);
    JobRecord before = catalog.jobOrThrow(name);
    head = catalog.head(before);
    // Read after the head, it has every revision and parameter that a committed batch ran with.
    job =
        catalog
            .job(name)
            .filter(now -> now.id() == before.id())
            .orElseThrow(() -> NotFoundException.deleted(name));
    settled =
        job.fence().equals(before.fence())
            && job.state() == JobState.STOPPED
            && job.upgrade() == null
            && head.checkpoint().batch() == head.committed();
  }

  public Access access() {
    return access;
  }

  public JobRecord job() {
    return job;
  }

  public Head head() {
    return head;
  }

  /** Whether the job has stopped at its last checkpoint, with all its output in its sink. */
  public boolean isSettled() {
    return settled;
  }

  /**
   * The layers of every checkpoint that is kept with the lineage after it, by its batch. A full
   * layer with any number of its deltas is one. Those that were found to be lost are left out,
   * except the last, which can be made again.
   */
  public NavigableMap<Long, List<Checkpoint.Layer>> checkpoints() {
    NavigableMap<Long, List<Checkpoint.Layer>> all = new TreeMap<>();
    head.bases(false).stream()
        .filter(base -> base.batch() == head.checkpoint().batch() || !losses.isLost(base.layers()))
        .forEach(base -> all.put(base.batch(), base.layers()));
    return all;
  }

  /** One or more consecutive manifests, of which the first covers a committed batch. */
  public List<Manifest> lineage(long batch) {
    CompletableFuture<LogReader.Result> answer = new CompletableFuture<>();
    scope.execute(() -> LogReader.ofLineage(scope, blocks, job.id()).read(batch, answer::complete));
    if (await(answer, "the lineage of batch " + batch, now -> true)
        instanceof LogReader.Batches batches) {
      return batches.manifests();
    }
    requireJob();
    throw new OvertakenException(job.spec().name());
  }

  /** Empty if an earlier release has forgotten it. */
  public Optional<Code> code(int revision) {
    CompletableFuture<Optional<Code>> done = new CompletableFuture<>();
    scope.execute(() -> CodeArchive.find(scope, blocks, job, revision, done::complete));
    return await(done, "revision " + revision + " of the job's code", this::keepsAllLineage);
  }

  /** The job's record, with the values that a range of the log's batches had. */
  public JobRecord jobFor(long firstBatch, long lastBatch) {
    CompletableFuture<List<Parameter>> done = new CompletableFuture<>();
    scope.execute(
        () -> EarlierValues.find(scope, blocks, job, firstBatch, lastBatch, done::complete));
    return job.withParameters(
        await(done, "the job's earlier parameters", now -> now.firstLineage() <= firstBatch));
  }

  /** Code that the record does not list goes with the lineage of its batches. */
  private boolean keepsAllLineage(Head now) {
    return now.firstLineage() == head.firstLineage();
  }

  /** Empty for a built-in job. */
  public byte[] jar(Code code) {
    CompletableFuture<byte[]> done = new CompletableFuture<>();
    scope.execute(() -> new JarBlocks(scope, blocks).fetch(code, done::complete));
    return await(
        done, "the job's jar", now -> job.listedCode().contains(code) || keepsAllLineage(now));
  }

  /** The value of a file parameter. */
  public byte[] file(String reference) {
    CompletableFuture<byte[]> done = new CompletableFuture<>();
    List<BlockRef> pieces = StoredFile.of(reference).blocks();
    scope.execute(() -> new JarBlocks(scope, blocks).fetch(pieces, done::complete));
    return await(done, "a parameter's file", now -> true);
  }

  public void readCheckpoint(List<Checkpoint.Layer> layers, ChunkSink into) throws IOException {
    read(chunks(layers), into);
  }

  /**
   * Has a checkpoint made of the last batch of a job that does not run, by a replay beside the job.
   * Gives its layers.
   */
  List<Checkpoint.Layer> replayLastState() {
    var wanted = new StateRequests.Lost(job.id(), head.committed());
    String name = job.spec().name();
    for (int asks = 1; ; asks++) {
      StateRequests.Progress progress = losses.ask(wanted, List.of(), catalog.roster());
      if (!progress.made().isEmpty()) {
        return progress.made();
      } else if (!progress.refusal().isEmpty()) {
        throw new TaktException(
            "job '%s' has no checkpoint of its last batch, and that cannot be made, as %s; ask for its latest checkpoint instead"
                .formatted(name, progress.refusal()));
      }
      requireJob();
      if (catalog.jobOrThrow(name).state().isActive()
          || catalog.head(job).committed() != head.committed()) {
        throw new OvertakenException(name);
      }
      if (asks * ASK_AGAIN_MS == RECHECKS_UNTIL_NOTICE * RECHECK.toMillis()) {
        notices.accept("waiting for a replay of the batches since the job's last checkpoint");
      }
      Waits.sleep(ASK_AGAIN_MS);
    }
  }

  /** A checkpoint's blocks, as an export has them. */
  List<Pack> packsOf(List<Checkpoint.Layer> layers) {
    List<Checkpoint.Index> indexes = beginReading(layers);
    return Pack.ofState(reading, indexes);
  }

  byte[] bytesOf(Pack pack) throws IOException {
    ByteBuffer all = ByteBuffer.allocate(pack.sizeBytes());
    read(pack.blocks(), (group, bytes) -> all.put(bytes));
    return all.array();
  }

  /** Reads only one key group's chunks. */
  void readGroup(List<Checkpoint.Layer> layers, int group, Room room, ChunkSink into)
      throws IOException {
    List<BlockRef> chunks =
        chunks(layers).stream()
            .filter(chunk -> Shelves.groupOf(chunk.id().shelf()) == group)
            .toList();
    // A chunk with a large value is as large as that.
    long largestBytes = chunks.stream().mapToLong(BlockRef::sizeBytes).max().orElse(0) + 1;
    int window = (int) Math.min(WINDOW, 1 + GROUP_WINDOW_BYTES / largestBytes);
    try (Room.Part own = room.part()) {
      // Each is in a socket's buffer too, and one is unpacked.
      own.reserve(largestBytes * (2L * Math.min(window, chunks.size()) + UNPACKED_COPIES));
      read(chunks, window, into);
    }
  }

  private void read(List<BlockRef> chunks, ChunkSink into) throws IOException {
    read(chunks, WINDOW, into);
  }

  private void read(List<BlockRef> chunks, int window, ChunkSink into) throws IOException {
    Deque<Transfer<byte[]>> open = new ArrayDeque<>();
    for (int asked = 0; asked < chunks.size() || !open.isEmpty(); ) {
      if (asked < chunks.size() && open.size() < window) {
        open.add(get(chunks.get(asked++)));
      } else {
        Transfer<byte[]> oldest = open.remove();
        into.accept(Shelves.groupOf(oldest.block().shelf()), await(oldest));
      }
    }
  }

  /** Gives each chunk that an importing job's checkpoint names all its copies. */
  void storeCheckpoint(ExportFolder from) throws IOException {
    Iterator<BlockRef> names = chunks(head.checkpoint().layers()).iterator();
    Deque<Transfer<Boolean>> open = new ArrayDeque<>();
    from.readState(
        (group, bytes) -> {
          // The job has no earlier state to make it again from, so it goes on both sides. An
          // archive
          // keeps it only until the job's next checkpoint.
          BlockRef chunk = names.next();
          open.add(put(chunk, bytes));
          open.add(put(chunk.mirror(), bytes));
          while (open.size() >= WINDOW) {
            await(open.remove());
          }
        });
    open.forEach(this::await);
  }

  @Override
  public void close() {
    scope.close();
  }

  private List<Checkpoint.Index> beginReading(List<Checkpoint.Layer> layers) {
    reading = losses.bestOf(layers);
    return reading.stream()
        .map(layer -> Checkpoint.Index.FORMAT.decode(await(get(layer.index()))))
        .toList();
  }

  private List<BlockRef> chunks(List<Checkpoint.Layer> layers) {
    List<Checkpoint.Index> indexes = beginReading(layers);
    List<BlockRef> all = new ArrayList<>();
    for (int i = 0; i < reading.size(); i++) {
      all.addAll(indexes.get(i).chunksUnder(reading.subList(i + 1, reading.size())));
    }
    return all;
  }

  private Transfer<byte[]> get(BlockRef block) {
    CompletableFuture<byte[]> done = new CompletableFuture<>();
    scope.execute(
        () -> scope.fetch(blocks, block, bytes -> done.complete(ByteBufUtil.getBytes(bytes))));
    return new Transfer<>(block.id(), done);
  }

  private Transfer<Boolean> put(BlockRef block, byte[] bytes) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Consumer<BlockRef> durable =
        stored -> {
          if (!stored.equals(block)) {
            done.completeExceptionally(
                new IllegalStateException("the checkpoint names " + block + ", not " + stored));
          }
        };
    scope.execute(
        () ->
            blocks.put(
                block.id(), Unpooled.wrappedBuffer(bytes), durable, () -> done.complete(true)));
    return new Transfer<>(block.id(), done);
  }

  private <T> T await(Transfer<T> transfer) {
    BlockId block = transfer.block();
    int[] misses = {0};
    return await(
        transfer.done(),
        "block " + block,
        now -> {
          misses[0] = isMissing(block) ? misses[0] + 1 : 0;
          if (misses[0] >= MISSES_UNTIL_LOST) {
            replace(block, now, misses[0] == MISSES_UNTIL_LOST);
          }
          return now.keepsLayer(job.spec().layerOf(block));
        });
  }

  private boolean isMissing(BlockId block) {
    CompletableFuture<Boolean> missing = new CompletableFuture<>();
    scope.execute(() -> missing.complete(blocks.missing().contains(block)));
    return Waits.atMost(RECHECK, missing).orElse(false);
  }

  /** Throws once another checkpoint can be read instead of one that lacks a block, or none will. */
  private void replace(BlockId block, Head now, boolean isNews) {
    String name = job.spec().name();
    long batch = reading.get(reading.size() - 1).index().id().batch();
    if (batch != now.checkpoint().batch()) {
      losses.note(block);
      throw OvertakenException.byLoss(name);
    }
    if (isNews) {
      notices.accept("no worker in reach has a block of the checkpoint, so it is made again");
    }
    Roster roster = catalog.roster();
    StateRequests.Progress progress =
        losses.ask(new StateRequests.Lost(job.id(), batch), reading, roster);
    if (!progress.made().isEmpty()) {
      throw OvertakenException.byLoss(name);
    } else if (!progress.refusal().isEmpty()) {
      throw new TaktException(
          "the last checkpoint of job '%s' is lost, and cannot be made again, as %s; start the workers that are down with their disks, or restore the input"
              .formatted(name, progress.refusal()));
    }
  }

  private <T> T await(CompletableFuture<T> answer, String what, Predicate<Head> isKept) {
    for (int rechecks = 1; Waits.atMost(RECHECK, answer).isEmpty(); rechecks++) {
      requireJob();
      if (!isKept.test(catalog.head(job))) {
        throw new OvertakenException(job.spec().name());
      }
      if (rechecks == RECHECKS_UNTIL_NOTICE) {
        notices.accept("waiting for " + what + "; 'takt status' shows which nodes are down");
      }
    }
    return answer.join();
  }

  private void requireJob() {
    if (catalog.job(job.spec().name()).filter(now -> now.id() == job.id()).isEmpty()) {
      throw NotFoundException.deleted(job.spec().name());
    }
  }
}
