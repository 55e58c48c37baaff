package takt.sim.cluster;

import java.util.function.Consumer;
import takt.base.World;
import takt.sim.world.SimMachine;
import takt.sim.world.SimProcess;

/**
 * A machine, and the program that it starts.
 *
 * @param host nodes with the same host fail together
 * @param main called on the loop of each new process
 */
public record Node(SimMachine machine, String host, Consumer<World> main) {
  public String id() {
    return machine.address();
  }

  /** Does nothing if the node runs. */
  public void start() {
    if (!machine.isRunning()) {
      SimProcess process = machine.start();
      process.build(() -> main.accept(process));
    }
  }

  @Override
  public String toString() {
    return id();
  }
}
