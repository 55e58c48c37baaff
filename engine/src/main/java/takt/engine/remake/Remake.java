package takt.engine.remake;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Strand;
import takt.base.Wire;
import takt.engine.job.Code;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.log.Owners;
import takt.engine.meta.Scope;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.Shelves;

/**
 * One replay of a job on one thread, from the nearest state before a batch whose output is lost. It
 * stores a substitute for every block from that batch on, once the batch's digests are confirmed.
 * Holders that have the original keep only that.
 */
final class Remake {
  static final String MORE_MEMORY =
      "Add a worker with more cores and memory than the others, which then takes this on, or bring back workers that are down with their disks.";

  private static final Logger LOG = LoggerFactory.getLogger(Remake.class);
  private static final String DISKS_OR_SKIP =
      "Bring back workers that are down with their disks; or read on from a later batch, and submit anew a job that publishes.";

  /** Blocks are lost in long rows, and a reader needs seconds to find that out again. */
  private static final int BATCHES_AHEAD = 600;

  private static final long OPEN_BYTES = 8 << 20;
  private static final int MOST_OPEN = 256;
  private static final long CHECK_MS = 500;
  private static final int CHECKS_UNTIL_LOST = 3;

  /** A put is given up after this. It may never end, if retention has passed its batch. */
  private static final long PUT_MS = 10_000;

  /** Why a range of batches cannot be made, as a clause, and what would help, as a sentence. */
  record Failure(long firstBatch, long lastBatch, String why, String remedy) {}

  private record Put(Blocks.Request request, int sizeBytes, long sinceMs) {}

  private final Bench bench;
  private final JobRecord job;
  private final Head head;
  private final long firstBatch;

  /** Later batches have a nearer state to start from. */
  private final long lastOwnBatch;

  private final Scope scope;
  private final Strand strand;
  private final Deque<Checkpoint> bases;
  private final Map<Integer, byte[]> jars = new ConcurrentHashMap<>();
  private final Deque<Manifest> manifests = new ArrayDeque<>();
  private final Map<BlockId, Put> open = new LinkedHashMap<>();

  /** Lasts as long as the try from one base. */
  private Scope trying;

  /** Used on the strand alone. */
  private @Nullable Rerun rerun;

  private byte[] owners = {};
  private long next = Long.MIN_VALUE;
  private long throughBatch;
  private boolean busy;
  private @Nullable BlockId awaited;
  private int checksMissing;
  private @Nullable Failure failure;

  Remake(Bench bench, JobRecord job, Head head, long firstBatch) {
    this.bench = bench;
    this.job = job;
    this.head = head;
    this.firstBatch = firstBatch;
    scope = new Scope(bench.world());
    trying = scope.child();
    strand = bench.world().strand("remake-" + job.spec().name());
    List<Checkpoint> all = head.bases(job.spec().descent() == null);
    bases = new ArrayDeque<>(all.stream().filter(base -> base.batch() < firstBatch).toList());
    lastOwnBatch =
        all.stream()
            .mapToLong(Checkpoint::batch)
            .filter(b -> b >= firstBatch)
            .min()
            .orElse(head.committed());
    want(firstBatch);
    scope.every(CHECK_MS, this::check);
    tryNextBase("no checkpoint before it is kept, nor the lineage from the job's start");
  }

  JobRecord job() {
    return job;
  }

  @Nullable Failure failure() {
    return failure;
  }

  /** Whether this is the run to wait for. Another might start from a nearer state. */
  boolean makes(long batch) {
    return batch >= firstBatch && batch <= Math.max(lastOwnBatch, throughBatch);
  }

  boolean hasMade(long batch) {
    return batch >= firstBatch
        && batch < next
        && open.keySet().stream().allMatch(id -> id.batch() > batch);
  }

  /** Whether it has stored the batch that it was started for. */
  boolean isStored() {
    return hasMade(firstBatch);
  }

  void want(long batch) {
    throughBatch = Math.max(throughBatch, Math.min(head.committed(), batch + BATCHES_AHEAD));
    proceed();
  }

  void fail(String why, String remedy) {
    if (failure == null) {
      long from = Math.max(firstBatch, next);
      failure = new Failure(from, Math.max(from, lastOwnBatch), why, remedy);
      trying.close();
      strand.execute(this::closeRerun);
    }
  }

  void close() {
    scope.close();
    open.values().forEach(put -> put.request().cancel());
    strand.execute(this::closeRerun);
    strand.close();
  }

  private void tryNextBase(String otherwise) {
    trying.close();
    trying = scope.child();
    awaited = null;
    busy = true;
    Checkpoint base = bases.poll();
    if (base == null) {
      fail(otherwise, DISKS_OR_SKIP);
      return;
    }
    LOG.info(
        "Job {} makes batch {} again, starting at batch {}",
        job.spec().name(),
        firstBatch,
        base.batch() + 1);
    next = base.batch() + 1;
    onStrand(
        () -> {
          closeRerun();
          rerun = new Rerun(job, this::load, bench.clockMs());
        },
        () -> {
          if (base.batch() < 0) {
            rest();
          } else {
            read(
                base.batch(),
                last -> read(next, after -> startAfter(base, last.get(0), after.get(0))));
          }
        });
  }

  private void startAfter(Checkpoint base, Manifest last, Manifest following) {
    withJar(
        following.revision(),
        () ->
            onStrand(
                () -> requireNonNull(rerun).startAfter(base.batch(), last, following.revision()),
                () -> loadLayers(new ArrayDeque<>(base.layers()))));
  }

  private void loadLayers(Deque<Checkpoint.Layer> layers) {
    if (layers.isEmpty()) {
      rest();
      return;
    }
    fetch(
        layers.remove().index(),
        index ->
            loadChunks(
                new ArrayDeque<>(Checkpoint.Index.FORMAT.decode(index).chunks()),
                () -> loadLayers(layers)));
  }

  private void loadChunks(Deque<BlockRef> chunks, Runnable done) {
    if (chunks.isEmpty()) {
      done.run();
      return;
    }
    BlockRef chunk = chunks.remove();
    fetch(
        chunk,
        bytes ->
            onStrand(
                () -> requireNonNull(rerun).restore(Shelves.groupOf(chunk.id().shelf()), bytes),
                () -> loadChunks(chunks, done)));
  }

  private void rest() {
    busy = false;
    proceed();
  }

  private void proceed() {
    if (busy
        || failure != null
        || next == Long.MIN_VALUE
        || next > throughBatch
        || open.size() >= MOST_OPEN
        || open.values().stream().mapToLong(Put::sizeBytes).sum() >= OPEN_BYTES) {
      return;
    }
    busy = true;
    Manifest manifest = manifests.poll();
    if (manifest == null) {
      read(
          next,
          some -> {
            manifests.addAll(some);
            rest();
          });
    } else if (manifest.isRun()) {
      onStrand(() -> requireNonNull(rerun).passOver(manifest), () -> passed(manifest));
    } else {
      withJar(manifest.revision(), () -> run(manifest));
    }
  }

  private void run(Manifest manifest) {
    owners = manifest.owners().length > 0 ? manifest.owners() : owners;
    boolean isWanted = manifest.batch() >= firstBatch;
    if (isWanted && owners.length == 0) {
      fail(
          "an earlier release wrote it, and did not record which rows were in which block",
          DISKS_OR_SKIP);
      return;
    }
    byte[] placement = owners;
    Map<Integer, byte[]> rowsBySeat = new HashMap<>();
    onStrand(
        () -> {
          String name = "batch " + manifest.batch();
          if (isWanted) {
            Owners its = Wire.unpack(Owners.class, placement);
            rowsBySeat.putAll(requireNonNull(rerun).confirmBySeat(manifest, name, its));
          } else {
            requireNonNull(rerun).confirm(manifest, name);
          }
        },
        () -> {
          if (isWanted) {
            store(manifest, rowsBySeat);
          } else {
            passed(manifest);
          }
        });
  }

  /** A block's index is the seat that made it. */
  private void store(Manifest manifest, Map<Integer, byte[]> rowsBySeat) {
    Set<Integer> seats =
        manifest.blocks().stream().map(b -> b.id().index()).collect(Collectors.toSet());
    if (!seats.equals(rowsBySeat.keySet())) {
      fail(
          "the rows of batch " + manifest.batch() + " came from other key groups than before",
          DISKS_OR_SKIP);
      return;
    }
    for (BlockRef block : manifest.blocks()) {
      BlockId id = block.id().substitute();
      byte[] rows = requireNonNull(rowsBySeat.get(block.id().index()));
      Runnable copied =
          () -> {
            open.remove(id);
            proceed();
          };
      Blocks.Request request =
          bench.blocks().put(id, Unpooled.wrappedBuffer(rows), ref -> {}, copied);
      open.put(id, new Put(request, rows.length, scope.millis()));
    }
    passed(manifest);
  }

  private void passed(Manifest manifest) {
    next = manifest.lastBatch() + 1;
    rest();
  }

  private void check() {
    for (Map.Entry<BlockId, Put> put : new ArrayList<>(open.entrySet())) {
      if (scope.millis() - put.getValue().sinceMs() > PUT_MS) {
        put.getValue().request().cancel();
        open.remove(put.getKey());
      }
    }
    BlockId block =
        bench.blocks().missing().stream()
            .filter(
                id ->
                    id.equals(awaited)
                        || (id.job() == job.id() && id.kind() == BlockId.Kind.LINEAGE))
            .findFirst()
            .orElse(null);
    checksMissing = block == null ? 0 : checksMissing + 1;
    if (block != null && checksMissing >= CHECKS_UNTIL_LOST && failure == null) {
      checksMissing = 0;
      if (block.kind() == BlockId.Kind.CHECKPOINT) {
        bases.removeIf(
            base -> base.layers().stream().anyMatch(l -> l.index().id().batch() == block.batch()));
        tryNextBase(
            "the checkpoint after batch "
                + block.batch()
                + " is lost too, and no earlier state is kept");
      } else {
        String what =
            block.kind() == BlockId.Kind.CODE ? "jar" : "lineage from batch " + block.batch();
        fail("the job's " + what + " is lost too", DISKS_OR_SKIP);
      }
    }
    proceed();
  }

  private void read(long batch, Consumer<List<Manifest>> found) {
    new LogReader(trying, bench.blocks(), job.id())
        .read(
            batch,
            result -> {
              if (result instanceof LogReader.Batches batches) {
                found.accept(batches.manifests());
              } else {
                fail("the lineage of batch " + batch + " is no longer kept", DISKS_OR_SKIP);
              }
            });
  }

  private void fetch(BlockRef block, Consumer<byte[]> found) {
    awaited = block.id();
    trying.fetch(
        bench.blocks(),
        block,
        bytes -> {
          awaited = null;
          found.accept(ByteBufUtil.getBytes(bytes));
        });
  }

  private void withJar(int revision, Runnable then) {
    Code code = Rerun.codeOf(job, revision).orElse(null);
    if (code == null || code.jar() == null || jars.containsKey(revision)) {
      then.run();
      return;
    }
    awaited = code.jar().id();
    new JarBlocks(trying, bench.blocks())
        .fetch(
            code,
            bytes -> {
              awaited = null;
              jars.clear();
              jars.put(revision, bytes);
              then.run();
            });
  }

  /** Runs on the strand. */
  private LoadedJob load(Code code) throws IOException {
    return bench
        .loader()
        .load(job.spec().with(code), jars.getOrDefault(code.revision(), new byte[0]));
  }

  private interface Work {
    void run() throws IOException;
  }

  /** Live jobs come first, so the state may take half of the heap that they leave. */
  private void onStrand(Work work, Runnable done) {
    Scope during = trying;
    strand.execute(
        () -> {
          try {
            if (during.isOpen()) {
              work.run();
              long stateBytes = requireNonNull(rerun).stateBytes();
              during.execute(() -> afterWork(stateBytes, done));
            }
          } catch (OutOfMemoryError e) {
            closeRerun();
            during.execute(this::failForMemory);
          } catch (Exception | LinkageError | StackOverflowError | AssertionError e) {
            String why = e.getMessage() != null ? e.getMessage() : e.toString();
            during.execute(
                () ->
                    fail(
                        "its replay fails: " + why,
                        "Restore the input, if that is the cause. " + DISKS_OR_SKIP));
          }
        });
  }

  private void afterWork(long stateBytes, Runnable done) {
    if (2 * stateBytes > bench.world().heapBytes() - bench.liveStateBytes().getAsLong()) {
      failForMemory();
    } else {
      done.run();
    }
  }

  private void failForMemory() {
    fail("the job's whole state does not fit beside the work of " + bench.workerId(), MORE_MEMORY);
  }

  /** Runs on the strand. */
  private void closeRerun() {
    Rerun over = rerun;
    rerun = null;
    try {
      if (over != null) {
        over.close();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("A replay of job {} did not close cleanly", job.spec().name(), e);
    }
  }
}
