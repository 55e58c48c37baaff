package takt.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import takt.api.connector.Position;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Roster;
import takt.base.World;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.log.Checkpoint;
import takt.engine.log.Digests;
import takt.engine.log.Head;
import takt.engine.log.Holdup;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.log.Totals;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.runtime.Counts;
import takt.runtime.input.PartitionSet;
import takt.simworld.Simulation;
import takt.store.BlockId;
import takt.store.BlockPart;
import takt.store.BlockRef;
import takt.store.Blocks;

/** A job's commit log, written by hand into a simulated metastore, and its blocks. */
final class FakeLog implements Blocks {
  static final long ORIGIN_MS = 1_000_000;
  private static final long ID = 7;

  final Set<Long> unreachableBatches = new HashSet<>();

  /** So many of the first blocks of those batches are in reach all the same. */
  int reachableBlocks;

  long fetchedBytes;
  int expecting;
  IntPredicate expectedSeats = seat -> false;
  BiConsumer<BlockRef, byte[]> pushListener = (ref, bytes) -> {};
  JobRecord job;

  private final Simulation sim;
  private final World writer;
  private final World reader;
  private final Map<Object, BlockRef> waiting = new LinkedHashMap<>();
  private final Map<Object, Consumer<ByteBuf>> callbacks = new LinkedHashMap<>();
  private long[] tail = {};
  private long committed = -1;
  private long firstIteration = -1;
  private boolean ended;

  FakeLog(Simulation sim, World reader, boolean iterates) {
    this.sim = sim;
    this.reader = reader;
    writer = sim.addMachine("writer").start();
    Code code = Code.untried("test", Map.of(), 0);
    JobSpec spec =
        new JobSpec(ID, "j", code, Endpoint.STORE, Endpoint.STORE, Settings.DEFAULT, null);
    JobRecord.Traits traits =
        new JobRecord.Traits(List.of(), iterates, !iterates, true, 0, "", Map.of(), false);
    job =
        JobRecord.of(spec, traits, Fence.NONE, JobState.RUNNING)
            .withInput(JobRecord.NO_ORIGIN, new PartitionSet(List.of(1)));
    put(MetastorePaths.JOBS, new byte[0]);
    put(MetastorePaths.LOGS, new byte[0]);
    update(job);
    writeHead();
  }

  void update(JobRecord next) {
    job = next;
    put(MetastorePaths.job("j"), JobRecord.FORMAT.encode(job));
  }

  /** Commits a batch with 10 records, the digest 1, and blocks of these sizes. */
  Manifest commit(int... blockBytes) {
    return commitUpTo(List.of(), blockBytes);
  }

  Manifest commitUpTo(List<Position> cuts, int... blockBytes) {
    long batch = committed + 1;
    List<BlockRef> blocks = new ArrayList<>();
    for (int size : blockBytes) {
      blocks.add(ref(batch, blocks.size(), size, 0));
    }
    return append(
        new Manifest(
            batch,
            batch,
            5,
            6,
            new Totals(10, 1, 0, 0, 0, 0),
            1,
            blocks,
            new byte[0],
            cuts,
            new byte[0],
            Digests.NONE,
            Holdup.NONE,
            0,
            false,
            new byte[0],
            new long[0],
            1,
            Counts.NONE));
  }

  static BlockRef ref(long batch, int index, int sizeBytes, int checksum) {
    return new BlockRef(
        new BlockId(ID, Fence.NONE, BlockId.Kind.OUTPUT, batch, 0, index), sizeBytes, checksum);
  }

  Manifest append(Manifest manifest) {
    if (job.originMs() == JobRecord.NO_ORIGIN) {
      update(job.withInput(ORIGIN_MS, PartitionSet.of(1)));
    }
    put(
        MetastorePaths.tail(ID, manifest.batch()),
        LogSegment.FORMAT.encode(new LogSegment(List.of(manifest), List.of())));
    tail = LongStream.concat(Arrays.stream(tail), LongStream.of(manifest.batch())).toArray();
    committed = manifest.lastBatch();
    writeHead();
    return manifest;
  }

  void iterateFromNext() {
    firstIteration = committed + 1;
  }

  void end() {
    ended = true;
    writeHead();
  }

  void trimBefore(long batch) {
    tail = Arrays.stream(tail).filter(first -> first >= batch).toArray();
    writeHead();
  }

  void damageHead() {
    put(MetastorePaths.head(ID), new byte[40]);
  }

  void heal() {
    unreachableBatches.clear();
    List.copyOf(waiting.keySet()).forEach(this::deliver);
  }

  private boolean isUnreachable(BlockId id) {
    return unreachableBatches.contains(id.batch()) && id.index() >= reachableBlocks;
  }

  int openRequests() {
    return waiting.size();
  }

  /** A block's bytes start with its batch and its index. Blocks come back in any order. */
  @Override
  public Request get(BlockRef ref, Consumer<ByteBuf> found) {
    Object request = new Object();
    waiting.put(request, ref);
    callbacks.put(request, found);
    fetchedBytes += ref.sizeBytes();
    if (!isUnreachable(ref.id())) {
      reader.loop().schedule(reader.random().nextInt(20), () -> deliver(request));
    }
    return () -> waiting.remove(request);
  }

  @Override
  public void doubt(BlockRef output, Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Request getSlice(
      BlockRef ref, int offset, int sliceBytes, BiConsumer<BlockRef, ByteBuf> found) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Request expect(long id, IntPredicate seats) {
    expectedSeats = seats;
    expecting++;
    boolean[] open = {true};
    return () -> {
      expecting -= open[0] ? 1 : 0;
      open[0] = false;
    };
  }

  @Override
  public Request onPush(long id, BiConsumer<BlockRef, byte[]> listener) {
    pushListener = listener;
    return Request.NONE;
  }

  @Override
  public Request awaitCopies(BlockRef output, Runnable copied) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void check(List<BlockRef> refs, BooleanSupplier isWanted, Consumer<Boolean> allSound) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Request getParts(List<BlockPart> parts, Consumer<List<byte[]>> found) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void search(List<BlockRef> refs, Consumer<List<BlockRef>> lacking) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<BlockId> missing() {
    return waiting.values().stream().map(BlockRef::id).filter(this::isUnreachable).toList();
  }

  @Override
  public void use(Roster roster) {}

  @Override
  public Put put(BlockId id, ByteBuf bytes, Consumer<BlockRef> durable, Runnable copied) {
    throw new AssertionError("a reader stores nothing");
  }

  @Override
  public int[] silentHolders() {
    return new int[0];
  }

  @Override
  public int[] holders(int shelf) {
    throw new AssertionError("a reader stores nothing");
  }

  @Override
  public int shelfOf(int seat, long turn) {
    throw new AssertionError("a reader stores nothing");
  }

  private void deliver(Object request) {
    BlockRef ref = waiting.remove(request);
    if (ref != null) {
      byte[] bytes = new byte[ref.sizeBytes()];
      bytes[0] = (byte) ref.id().batch();
      bytes[1] = (byte) ref.id().index();
      callbacks.remove(request).accept(Unpooled.wrappedBuffer(bytes));
    }
  }

  private void writeHead() {
    Head head =
        new Head(
            Fence.NONE,
            committed,
            ended,
            firstIteration,
            Totals.ZERO,
            Checkpoint.NONE,
            Checkpoint.NONE,
            List.of(),
            tail);
    put(MetastorePaths.head(ID), Head.FORMAT.encode(head));
  }

  void put(String path, byte[] bytes) {
    List<Metastore.Outcome> outcome = new ArrayList<>();
    Metastore.Change change = MetastoreCalls.put(path, sim.metastore().peek(path), bytes);
    writer.loop().execute(() -> writer.metastore().write(List.of(change), outcome::add));
    if (!sim.runUntil(() -> outcome.contains(Metastore.Outcome.DONE), 10_000)) {
      throw new AssertionError("cannot write " + path + ": " + outcome);
    }
  }
}
