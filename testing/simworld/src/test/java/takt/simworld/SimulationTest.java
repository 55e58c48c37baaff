package takt.simworld;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Disk;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Metastore;

class SimulationTest {
  @Message(tag = 9003)
  record Note(int number) {}

  private final Simulation sim = new Simulation(1);
  private final SimMachine a = sim.addMachine("a");
  private final SimMachine b = sim.addMachine("b");
  private final List<Object> heard = new ArrayList<>();

  private Messenger messenger(SimMachine machine) {
    Messenger messenger = new Messenger(machine.start());
    messenger.on(Note.class, (from, note) -> heard.add(note.number()));
    messenger.onBroken(
        (address, refused) -> heard.add(address + (refused ? " refused" : " broke")));
    return messenger;
  }

  @Test
  void aLinkKeepsItsOrderThroughAStallAndAFreeze() {
    Messenger sender = messenger(a);
    messenger(b);
    sim.network().stall(a, List.of(b));
    b.freeze();
    IntStream.range(0, 100).forEach(i -> sim.after(10L * i, () -> sender.send("b", new Note(i))));
    sim.runFor(800);
    assertThat(heard).isEmpty();
    b.thaw();
    sim.runFor(800);
    assertThat(heard).isEqualTo(IntStream.range(0, 100).boxed().toList());
    a.process().allocator().requireAllReleased("a");
    b.process().allocator().requireAllReleased("b");
  }

  @Test
  void aKillIsHeardAtOnceAndAPowerLossOnlyAfterSeconds() {
    Messenger sender = messenger(a);
    messenger(b);
    sender.send("b", new Note(1));
    sim.after(10, b::kill);
    sim.after(20, () -> sender.send("b", new Note(2)));
    sim.after(30, b::losePower);
    sim.after(40, () -> sender.send("b", new Note(3)));
    sim.runFor(1_000);
    assertThat(heard).containsExactly(1, "b broke", "b refused");
    sim.runFor(12_000);
    assertThat(heard).containsExactly(1, "b broke", "b refused", "b broke");
  }

  @Test
  void aOneWayCutLetsTheOtherWayThrough() {
    Messenger first = messenger(a);
    Messenger second = messenger(b);
    sim.network().cutOneWay(List.of(a), List.of(b));
    first.send("b", new Note(1));
    second.send("a", new Note(2));
    sim.runFor(1_000);
    assertThat(heard).containsExactly(2);
  }

  @Test
  void aPowerLossInsideATaskKeepsWhatWasSyncedAndMayLoseTheRest() {
    Set<Integer> sizes = new HashSet<>();
    for (int round = 0; round < 40; round++) {
      a.disk().wipe();
      SimProcess process = a.start();
      a.disk().interruptAfter(3, a::losePower);
      process
          .strand("disk")
          .execute(
              () -> {
                try (Disk.File file = process.disk().open("f")) {
                  for (int i = 0; i < 2; i++) {
                    file.append(Unpooled.wrappedBuffer(new byte[100]));
                    file.sync();
                  }
                  heard.add("finished");
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      sim.runFor(100);
      sizes.add(a.disk().sizeBytes("f"));
    }
    assertThat(heard).isEmpty();
    assertThat(sizes).contains(100, 200).hasSizeGreaterThan(2).allMatch(size -> size >= 100);
  }

  @Test
  void aWriteOfUnknownOutcomeIsAppliedNeverBeforeOrAfterItsAnswer() {
    Metastore metastore = a.start().metastore();
    sim.metastore().setTurbulence(1);
    Set<String> fates = new HashSet<>();
    for (int i = 0; i < 60; i++) {
      String path = "/" + i;
      metastore.write(
          List.of(new Metastore.Create(path, new byte[0])),
          outcome -> {
            assertThat(outcome).isEqualTo(Metastore.Outcome.UNKNOWN);
            boolean before = sim.metastore().peek(path) != null;
            sim.after(9_000, () -> fates.add(before + " " + (sim.metastore().peek(path) != null)));
          });
    }
    sim.runFor(20_000);
    assertThat(fates).containsExactlyInAnyOrder("false false", "false true", "true true");
  }

  @Test
  void readsMayBeStaleButNeverGoBack() {
    Metastore writer = a.start().metastore();
    Metastore reader = b.start().metastore();
    writer.write(List.of(new Metastore.Create("/x", new byte[0])), outcome -> {});
    List<Integer> versions = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      sim.metastore().heal();
      writer.write(List.of(new Metastore.Update("/x", i, new byte[0])), outcome -> {});
      sim.runFor(10);
      sim.metastore().setTurbulence(1e-9);
      reader.read("/x", read -> versions.add(read instanceof Metastore.Found f ? f.version() : -1));
      sim.runFor(10);
    }
    assertThat(versions).isSorted().isNotEqualTo(IntStream.rangeClosed(1, 50).boxed().toList());
  }

  @Test
  void aRefusedWriteChangesNothing() {
    a.start()
        .metastore()
        .write(
            List.of(new Metastore.Create("/x", new byte[0]), new Metastore.Check("/x", 1)),
            heard::add);
    sim.runFor(10);
    assertThat(heard).containsExactly(Metastore.Outcome.REFUSED);
    assertThat(sim.metastore().paths()).isEmpty();
  }

  @Test
  void leakedAndOverReleasedBuffersAreCaught() {
    CountingAllocator allocator = a.start().allocator();
    ByteBuf buffer = allocator.buffer(8).writeZero(100);
    assertThatThrownBy(() -> allocator.requireAllReleased("a")).hasMessageContaining("leaked 1");
    buffer.release();
    assertThat(allocator.liveBytes()).isZero();
    assertThatThrownBy(buffer::release).hasMessageContaining("refCnt");
  }
}
