package takt.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.store.BlockId.Kind;
import takt.store.StoreCluster.Reading;
import takt.store.StoreCluster.Written;

/** Output that travels to followers ahead of its commit. */
class PushTest {
  private final StoreCluster cluster = new StoreCluster(1, 5);
  private final StoreNode writer = cluster.worker(0);
  private final StoreNode follower = cluster.outsider;
  private final List<BlockRef> pushed = new ArrayList<>();
  private final List<Blocks.Request> expecting = new ArrayList<>();

  private void follow(StoreNode node) {
    node.run(
        () -> {
          expecting.add(node.client.expect(StoreCluster.JOB));
          node.client.onPush(StoreCluster.JOB, (ref, bytes) -> pushed.add(ref));
        });
    cluster.sim.runFor(10);
  }

  private Written write(Kind kind, int sizeBytes) {
    Written put = cluster.put(writer, kind, cluster.shelfOf(writer), sizeBytes);
    cluster.sim.runFor(100);
    return put;
  }

  private long[] countBytesToFollower() {
    long[] sum = {0};
    cluster
        .sim
        .network()
        .tap((from, to, bytes) -> sum[0] += to.equals("outsider") ? bytes.length : 0);
    return sum;
  }

  @Test
  void aFollowerHasEachBlockOfOutputWithoutAsking() {
    follow(follower);
    write(Kind.CHECKPOINT, 100);
    List<BlockRef> output =
        IntStream.range(0, 80).mapToObj(i -> write(Kind.OUTPUT, 300_000).ref).toList();
    assertThat(pushed).isEqualTo(output);
    cluster.workers.forEach(worker -> worker.machine.freeze());
    Reading reading = cluster.get(follower, output.get(79));
    cluster.sim.runFor(1);
    assertThat(reading.isDone()).isTrue();
  }

  @Test
  void aFollowerOfSomeSeatsHearsFromNoOthers() {
    follower.run(
        () -> {
          expecting.add(follower.client.expect(StoreCluster.JOB, seat -> seat == 1));
          follower.client.onPush(StoreCluster.JOB, (ref, bytes) -> pushed.add(ref));
        });
    cluster.sim.runFor(3 * Pushes.LEASE_MS);
    long[] received = countBytesToFollower();
    for (int seat = 0; seat < 5; seat++) {
      StoreNode maker = cluster.worker(seat);
      int shelf = cluster.shelfOf(maker);
      BlockId id = new BlockId(StoreCluster.JOB, StoreCluster.FENCE, Kind.OUTPUT, 1, shelf, seat);
      cluster.put(maker, id, 10_000);
    }
    cluster.sim.runFor(100);
    assertThat(pushed).extracting(ref -> ref.id().index()).containsExactly(1);
    assertThat(received[0]).isLessThan(15_000);
  }

  @Test
  void aBlockWhosePushIsHeldUpIsAskedOfAnotherHolderAtOnce() {
    follow(follower);
    cluster.sim.runFor(Pushes.LEASE_MS);
    cluster.sim.network().cut(writer.machine, follower.machine);
    int shelf = cluster.shelfOf(writer);
    BlockId id = new BlockId(StoreCluster.JOB, StoreCluster.FENCE, Kind.OUTPUT, 1, shelf, 0);
    Written put = cluster.put(writer, id, 10_000);
    cluster.sim.runFor(50);
    Reading reading = cluster.get(follower, put.ref);
    cluster.sim.runFor(15);
    assertThat(pushed).isEmpty();
    assertThat(reading.isDone()).isTrue();
  }

  @Test
  void pushedBytesServeOnlyTheirOwnChecksumAndOnlyForAMoment() {
    follow(follower);
    BlockRef ref = write(Kind.OUTPUT, 1000).ref;
    cluster.workers.forEach(worker -> worker.machine.freeze());
    Reading other =
        cluster.get(follower, new BlockRef(ref.id(), ref.sizeBytes(), ref.checksum() + 1));
    cluster.sim.runFor(2500);
    Reading late = cluster.get(follower, ref);
    cluster.sim.runFor(100);
    assertThat(other.isDone() || late.isDone()).isFalse();
  }

  @Test
  void aStalledFollowerIsSentOneWindowAndIsServedAgainOnceItWakes() {
    follow(follower);
    long[] sentBytes = countBytesToFollower();
    follower.machine.freeze();
    for (int i = 0; i < 100; i++) {
      Written put = write(Kind.OUTPUT, 100_000);
      assertThat(put.durableMs - put.startMs).isBetween(0L, 20L);
    }
    assertThat(sentBytes[0]).isLessThan(1_200_000);
    follower.machine.thaw();
    cluster.requireReadable(cluster.durable());
    cluster.sim.runFor(2000);
    BlockRef next = write(Kind.OUTPUT, 100_000).ref;
    assertThat(pushed).endsWith(next);
    cluster.requireNoLeaks();
  }

  @Test
  void pushesResumeAfterTheyWereLostAndAfterARestart() {
    follow(follower);
    cluster.sim.network().setLoss(1);
    IntStream.range(0, 15).forEach(i -> write(Kind.OUTPUT, 100_000));
    cluster.sim.network().setLoss(0);
    cluster.sim.runFor(10_000);
    BlockRef healed = write(Kind.OUTPUT, 100).ref;
    writer.machine.kill();
    cluster.restart(writer);
    cluster.sim.runFor(100);
    BlockRef restarted = write(Kind.OUTPUT, 100).ref;
    assertThat(pushed).containsExactly(healed, restarted);
  }

  @Test
  void pushesEndSoonAfterTheLastReaderHasFallenBehind() {
    follow(follower);
    follower.run(() -> expecting.forEach(Blocks.Request::cancel));
    cluster.sim.runFor(2500);
    long[] sentBytes = countBytesToFollower();
    IntStream.range(0, 10).forEach(i -> write(Kind.OUTPUT, 10_000));
    assertThat(sentBytes[0]).isLessThan(11_000);
    assertThat(pushed).isEmpty();
  }

  @Test
  void ofAHundredFollowersTheFirstArePushedToAndTheOthersFetch() {
    List<StoreNode> many = aHundredClients();
    many.forEach(this::follow);
    Written put = write(Kind.OUTPUT, 2000);
    assertThat(pushed).hasSize(32);
    List<Reading> readings = many.stream().map(node -> cluster.get(node, put.ref)).toList();
    cluster.await("all have the block", 100, () -> readings.stream().allMatch(Reading::isDone));
    cluster.requireNoLeaks();
  }

  @Test
  void aCrowdWithABacklogAsksForEachBlockOnceAndAWorkerGoesAheadOfIt() {
    List<BlockRef> backlog =
        IntStream.range(0, 100).mapToObj(i -> write(Kind.OUTPUT, 2000).ref).toList();
    BlockRef state = write(Kind.CHECKPOINT, 2000).ref;
    List<StoreNode> many = aHundredClients();
    long[] blocksSent = {0};
    cluster
        .sim
        .network()
        .tap(
            (from, to, bytes) ->
                blocksSent[0] += to.startsWith("f") && bytes.length > 2000 ? 1 : 0);
    List<Reading> readings =
        many.stream().flatMap(node -> backlog.stream().map(ref -> cluster.get(node, ref))).toList();
    cluster.sim.runFor(100);
    Reading rebuilding = cluster.get(writer, state);
    cluster.await("the worker has its block", 20, rebuilding::isDone);
    assertThat(readings).anyMatch(reading -> !reading.isDone());
    cluster.await("all have their blocks", 5000, () -> readings.stream().allMatch(Reading::isDone));
    assertThat(blocksSent[0]).isEqualTo(readings.size());
    cluster.requireNoLeaks();
  }

  private List<StoreNode> aHundredClients() {
    List<StoreNode> many = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      StoreNode node = new StoreNode(cluster.sim.addMachine("f" + i), "elsewhere", false);
      node.start();
      node.run(() -> node.use(cluster.roster));
      many.add(node);
    }
    return many;
  }

  @Test
  void aFrozenHolderCostsAReaderOfHundredsOfBlocksTensOfMilliseconds() {
    cluster.fill(300);
    List<BlockRef> small =
        cluster.durable().stream().filter(ref -> ref.sizeBytes() < 2000).toList();
    writer.machine.freeze();
    List<Reading> readings = small.stream().map(ref -> cluster.get(follower, ref)).toList();
    cluster.sim.runFor(70);
    assertThat(readings).allMatch(Reading::isDone);
  }
}
