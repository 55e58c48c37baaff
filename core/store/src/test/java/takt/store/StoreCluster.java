package takt.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import takt.base.Fence;
import takt.base.Roster;
import takt.base.Roster.Standing;
import takt.simworld.Simulation;
import takt.store.BlockId.Kind;

/** The store alone on simulated machines. The test plays the coordinator. */
final class StoreCluster {
  static final long JOB = 7;
  static final Fence FENCE = new Fence(1, 1);

  /** A put, and what its writer has heard of it. */
  static final class Written {
    final BlockRef ref;
    final long startMs;
    Blocks.Request request;
    long durableMs = -1;
    boolean isCopied;

    Written(BlockRef ref, long startMs) {
      this.ref = ref;
      this.startMs = startMs;
    }

    boolean isDurable() {
      return durableMs >= 0;
    }
  }

  /** A get. It checks the bytes that it is given. */
  static final class Reading {
    Blocks.Request request;
    long tookMs = -1;

    boolean isDone() {
      return tookMs >= 0;
    }
  }

  final Simulation sim;
  final RandomGenerator random;
  final List<StoreNode> workers = new ArrayList<>();
  final List<Written> written = new ArrayList<>();

  /** A node without a seat, such as a reader. */
  final StoreNode outsider;

  Roster roster;

  /** The longest that a node may take to hear of a roster. They then hear them out of order. */
  long rosterLagMs;

  long nextBatch;

  StoreCluster(long seed, int size) {
    this(seed, size, 1, 3);
  }

  StoreCluster(long seed, int size, int perHost, int copies) {
    sim = new Simulation(seed);
    if (Boolean.getBoolean("log")) {
      sim.logTo(System.out::println);
    }
    random = sim.newRandom();
    roster = new Roster(0, copies, List.of());
    outsider = new StoreNode(sim.addMachine("outsider"), "elsewhere", false);
    outsider.start();
    for (int seat = 0; seat < size; seat++) {
      addWorker("h" + seat / perHost);
    }
    announce(workers.stream().map(worker -> worker.member(Standing.UP)).toList());
    await("all servers open", 1000, () -> workers.stream().allMatch(worker -> worker.isOpen));
    sim.runFor(5);
  }

  StoreNode worker(int seat) {
    return workers.get(seat);
  }

  StoreNode anyWorker() {
    return worker(random.nextInt(workers.size()));
  }

  StoreNode join() {
    StoreNode worker = addWorker("new" + workers.size());
    announce(
        Stream.concat(roster.members().stream(), Stream.of(worker.member(Standing.UP))).toList());
    return worker;
  }

  void set(StoreNode worker, Standing standing) {
    List<Roster.Member> members = new ArrayList<>(roster.members());
    members.set(workers.indexOf(worker), worker.member(standing));
    announce(members);
  }

  Standing standing(StoreNode worker) {
    return roster.member(workers.indexOf(worker)).standing();
  }

  /** Starts a worker that is not running, and seats its new incarnation. */
  void restart(StoreNode worker) {
    worker.start();
    set(worker, Standing.UP);
  }

  void trim(TrimMarks trimMarks) {
    workers.forEach(worker -> worker.run(() -> worker.server.trim(trimMarks)));
  }

  List<StoreNode> holders(int shelf) {
    return Arrays.stream(outsider.client.holders(shelf)).mapToObj(this::worker).toList();
  }

  /** A shelf of the worker's own, as its output has. */
  int shelfOf(StoreNode worker) {
    return outsider.client.shelfOf(workers.indexOf(worker), nextBatch);
  }

  Written put(StoreNode writer, Kind kind, int shelf, int sizeBytes) {
    return put(writer, new BlockId(JOB, FENCE, kind, nextBatch++, shelf, 0), sizeBytes);
  }

  Written put(StoreNode writer, BlockId id, int sizeBytes) {
    byte[] bytes = content(id, sizeBytes);
    Written put =
        new Written(new BlockRef(id, sizeBytes, StoreNode.crc(bytes, 0, sizeBytes)), sim.millis());
    written.add(put);
    writer.run(
        () -> {
          ByteBuf buffer = writer.world.allocator().buffer(sizeBytes).writeBytes(bytes);
          put.request =
              writer.client.put(
                  id,
                  buffer,
                  ref -> {
                    assertThat(ref).isEqualTo(put.ref);
                    assertThat(put.isDurable()).as("durable twice").isFalse();
                    put.durableMs = sim.millis();
                  },
                  () -> {
                    assertThat(put.isDurable() && !put.isCopied).as("copied once, last").isTrue();
                    put.isCopied = true;
                  });
        });
    return put;
  }

  /** Mostly small output from workers, and some larger blocks of the other kinds from any node. */
  void putAny() {
    StoreNode writer = anyWorker();
    if (random.nextInt(8) > 0) {
      put(writer, Kind.OUTPUT, shelfOf(writer), random.nextInt(600));
    } else {
      Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
      put(
          random.nextBoolean() ? writer : outsider,
          kind,
          random.nextInt(256),
          random.nextInt(1 << random.nextInt(10, 18)));
    }
  }

  void load(long durationMs, long gapMs) {
    for (long atMs = 0; atMs < durationMs; atMs += gapMs) {
      sim.after(atMs, this::putAny);
    }
  }

  /** Writes blocks and waits for all their copies. */
  void fill(int blocks) {
    load(blocks * 10L, 10);
    sim.runFor(blocks * 10L);
    awaitCopied(10_000);
  }

  Reading get(StoreNode reader, BlockRef ref) {
    Reading reading = new Reading();
    long startMs = sim.millis();
    reader.run(
        () ->
            reading.request =
                reader.client.get(
                    ref,
                    bytes -> {
                      boolean isRight =
                          Arrays.equals(
                              ByteBufUtil.getBytes(bytes), content(ref.id(), ref.sizeBytes()));
                      bytes.release();
                      assertThat(isRight && !reading.isDone()).as("%s, once", ref).isTrue();
                      reading.tookMs = sim.millis() - startMs;
                    }));
    return reading;
  }

  List<BlockRef> durable() {
    return written.stream().filter(Written::isDurable).map(put -> put.ref).toList();
  }

  List<BlockRef> copied() {
    return written.stream().filter(put -> put.isCopied).map(put -> put.ref).toList();
  }

  void requireReadable(List<BlockRef> refs) {
    List<Reading> readings = refs.stream().map(ref -> get(outsider, ref)).toList();
    await("every block is read", 30_000, () -> readings.stream().allMatch(Reading::isDone));
  }

  void awaitCopied(long limitMs) {
    await("every put is copied", limitMs, () -> written.stream().allMatch(put -> put.isCopied));
  }

  /** Waits until these blocks lie intact on the disks of all their holders. */
  void awaitOnHolders(List<BlockRef> refs, long limitMs) {
    try {
      await("every holder has its blocks", limitMs, () -> lacking(refs).isEmpty());
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; " + lacking(refs).stream().findFirst(), e);
    }
  }

  private List<String> lacking(List<BlockRef> refs) {
    List<Set<BlockRef>> disks = disks();
    List<String> lacking = new ArrayList<>();
    for (BlockRef ref : refs) {
      for (int seat : outsider.client.holders(ref.id().shelf())) {
        if (!disks.get(seat).contains(ref)) {
          lacking.add("w" + seat + " lacks " + ref.id());
        }
      }
    }
    return lacking;
  }

  /** What each running worker has on its disk. */
  List<Set<BlockRef>> disks() {
    return workers.stream()
        .map(worker -> worker.machine.isRunning() ? worker.blocksOnDisk() : Set.<BlockRef>of())
        .toList();
  }

  long storedBytes() {
    return workers.stream().mapToLong(worker -> worker.machine.disk().usedBytes()).sum();
  }

  void requireNoLeaks() {
    List<StoreNode> running =
        Stream.concat(workers.stream(), Stream.of(outsider))
            .filter(node -> node.machine.isRunning())
            .toList();
    // Repair and the scrub hold buffers now and then.
    for (StoreNode node : running) {
      sim.runUntil(() -> node.machine.process().allocator().liveBuffers() == 0, 5000);
      node.machine.process().allocator().requireAllReleased(node.machine.address());
    }
  }

  /** Tests the condition at widening intervals, since it may read every disk. */
  void await(String what, long limitMs, BooleanSupplier condition) {
    long waitedMs = 0;
    while (!condition.getAsBoolean()) {
      if (waitedMs >= limitMs) {
        throw new AssertionError(
            "seed %d: not so after %d ms: %s".formatted(sim.seed(), limitMs, what));
      }
      long stepMs = Math.min(limitMs - waitedMs, 5 + waitedMs / 2);
      sim.runFor(stepMs);
      waitedMs += stepMs;
    }
  }

  static byte[] content(BlockId id, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new SplittableRandom(id.batch() * 1_000_003 + id.shelf() * 31L + id.index()).nextBytes(bytes);
    return bytes;
  }

  private StoreNode addWorker(String host) {
    StoreNode worker = new StoreNode(sim.addMachine("w" + workers.size()), host, true);
    workers.add(worker);
    worker.start();
    return worker;
  }

  private void announce(List<Roster.Member> members) {
    Roster next = new Roster(roster.version() + 1, roster.copies(), members);
    roster = next;
    Stream.concat(workers.stream(), Stream.of(outsider))
        .forEach(
            node ->
                sim.after(random.nextLong(rosterLagMs + 1), () -> node.run(() -> node.use(next))));
  }
}
