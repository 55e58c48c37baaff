package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.base.Roster;
import takt.engine.identity.LeaseNote;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.SimMetastore;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.StoreMessages.Put;
import takt.store.placement.BlockPlacement;

/** A cluster that goes on from an old copy of its metastore uses fences, and so names, again. */
class RestoredMetastoreTest {
  private static final int PUT_TAG = Put.class.getAnnotation(Message.class).tag();

  private final Trial trial = Runs.cluster(1, 4);

  @Test
  void outputThatWasMadeAgainBeforeIsNotServedForItsNamesake() {
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT);
    Run run = Runs.paced(trial, new Fraud(500), Traffic.steady(12, 60, 3), settings).until(20);
    List<SimNode> nodes = new ArrayList<>(trial.cluster().coordinators());
    nodes.addAll(trial.cluster().workers());
    nodes.forEach(node -> node.machine().kill());
    SimMetastore old = trial.sim().metastore().copy(path -> true);
    nodes.forEach(SimNode::start);
    run.finish();
    List<BlockRef> first = run.manifests().stream().flatMap(m -> m.blocks().stream()).toList();
    LostCopiesTest.restartLosing(trial, name -> name.contains("OUTPUT"));
    FirstReleaseOutputTest.fetch(trial, "first", first);
    trial.sim().runFor(5_000);

    for (SimNode node : nodes) {
      node.machine().kill();
      SimDisk disk = node.machine().disk();
      disk.names().stream().filter(name -> name.startsWith(LeaseNote.PREFIX)).forEach(disk::lose);
    }
    // Without one worker, the others' blocks get other rows than before.
    SimNode away = nodes.remove(nodes.size() - 1);
    Map<BlockRef, byte[]> second = watchOutput();
    nodes.forEach(node -> node.restartWith(old));
    trial.sim().runFor(60_000);
    Roster roster = trial.cluster().roster();
    List<BlockRef> namesakes =
        second.keySet().stream()
            .filter(
                ref ->
                    IntStream.of(new BlockPlacement(roster).holders(ref.id().shelf()))
                        .anyMatch(seat -> seat == roster.seatOf(away.id())))
            .filter(ref -> first.stream().anyMatch(f -> f.id().equals(ref.id()) && !f.equals(ref)))
            .toList();
    assertThat(namesakes).isNotEmpty();

    // For a while, only the holder that has missed the later blocks answers.
    nodes.removeAll(trial.cluster().coordinators());
    nodes.forEach(node -> node.machine().freeze());
    away.restartWith(old);
    trial.sim().after(8_000, () -> nodes.forEach(node -> node.machine().thaw()));
    FirstReleaseOutputTest.assertServedAsBefore(trial, namesakes, second);
  }

  private Map<BlockRef, byte[]> watchOutput() {
    Map<BlockRef, byte[]> blocks = new LinkedHashMap<>();
    trial
        .sim()
        .network()
        .tap(
            (from, to, message) -> {
              if (LinksTest.is(PUT_TAG, message)) {
                Put put = MessageCodec.decode(Put.class, message);
                if (put.ref().id().kind() == BlockId.Kind.OUTPUT) {
                  blocks.put(put.ref(), ByteBufUtil.getBytes(put.bytes()));
                }
              }
            });
    return blocks;
  }
}
