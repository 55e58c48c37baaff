package takt.simworld;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static takt.simworld.Simulation.MS;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Network;

class SimCpuTest {
  private final Simulation sim = new Simulation(1);
  private final List<Long> doneAtMs = new ArrayList<>();

  @Test
  void aLongTaskDoesNotHoldUpTheLoop() {
    SimProcess process = startOn(cpu(1, 1, 0), "a");
    compute(process, 1_000);
    process.loop().schedule(300, () -> doneAtMs.add(sim.millis()));
    sim.runFor(2_000);

    assertThat((double) doneAtMs.get(0)).isCloseTo(300, within(1.0));
    assertThat((double) doneAtMs.get(1)).isCloseTo(1_000, within(1.0));
  }

  @Test
  void threadsOfSeveralMachinesShareTheCoresEvenly() {
    SimCpu shared = cpu(2, 1, 0);
    List.of("a", "b", "c").forEach(name -> compute(startOn(shared, name), 100));
    sim.runFor(1_000);

    assertThat(doneAtMs).hasSize(3);
    assertThat(doneAtMs).allMatch(atMs -> Math.abs(atMs - 150) <= 2);
  }

  @Test
  void aSlowCoreAndItsHostBothTakeTheirShare() {
    SimProcess process = startOn(cpu(1, 1.5, 25), "a");
    compute(process, 10_000);
    sim.runFor(30_000);

    assertThat((double) doneAtMs.get(0)).isCloseTo(20_000, within(100.0));
    assertThat(process.busyNanos(Work.STAGES) / MS).isEqualTo(15_000);
    assertThat(process.cpuUse().stolenPercent()).isEqualTo(25);
  }

  @Test
  void aFreezeHaltsATaskAndAKillDropsItsResult() {
    SimProcess frozen = startOn(cpu(1, 1, 0), "a");
    SimProcess killed = startOn(cpu(1, 1, 0), "b");
    compute(frozen, 100);
    compute(killed, 100);
    sim.after(50, frozen.machine()::freeze);
    sim.after(50, killed.machine()::kill);
    sim.after(550, frozen.machine()::thaw);
    sim.runFor(2_000);

    assertThat(doneAtMs).hasSize(1);
    assertThat((double) doneAtMs.get(0)).isCloseTo(600, within(2.0));
  }

  @Test
  void aLargeMessageCostsItsRealBytesAndHoldsUpOnlyItsOwnLink() {
    sim.setScale(
        new Scale() {
          @Override
          public long ofMessage(byte[] message) {
            return message.length > 1 ? 400_000_000 : 1;
          }
        });
    SimProcess receiver = startOn(cpu(1, 1, 0), "a");
    SimProcess bulk = startOn(cpu(1, 1, 0), "b");
    SimProcess pinger = startOn(cpu(1, 1, 0), "c");
    List<String> senders = new ArrayList<>();
    receiver
        .network()
        .listen(
            new Network.Receiver() {
              @Override
              public void receive(String from, ByteBuf message) {
                senders.add(from + message.readableBytes());
                doneAtMs.add(sim.millis());
              }

              @Override
              public void broken(String address, boolean refused) {}
            });
    send(bulk, 0, 2);
    send(bulk, 1, 1);
    send(pinger, 2_000, 1);
    sim.runFor(5_000);

    assertThat(senders).isEqualTo(List.of("c1", "b2", "b1"));
    assertThat(doneAtMs.get(0)).isLessThan(2_010);
    assertThat((double) receiver.busyNanos(Work.BYTES))
        .isCloseTo(4e8 * Costs.RENTED.wireByteNanos(), within(1e6));
  }

  private SimCpu cpu(int cores, double slowness, int stolenPercent) {
    return new SimCpu(sim, Costs.RENTED, cores, slowness, stolenPercent);
  }

  private SimProcess startOn(SimCpu cpu, String address) {
    sim.setCpus(any -> cpu);
    return sim.addMachine(address).start();
  }

  private void compute(SimProcess process, long workMs) {
    process
        .strand("lane")
        .execute(
            () -> {
              Simulation.charge(Work.STAGES, costs -> workMs * MS);
              process.loop().execute(() -> doneAtMs.add(sim.millis()));
            });
  }

  private static void send(SimProcess from, long afterMs, int sizeBytes) {
    from.loop()
        .schedule(
            afterMs,
            () -> from.network().send("a", from.allocator().buffer().writeZero(sizeBytes)));
  }
}
