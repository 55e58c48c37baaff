package takt.sim.cluster;

import java.util.function.Consumer;
import takt.base.World;
import takt.simworld.SimMachine;
import takt.simworld.SimProcess;

/**
 * A machine, and the program that it starts.
 *
 * @param host nodes with the same host fail together
 * @param main called on the loop of each new process
 */
public record SimNode(SimMachine machine, String host, Consumer<World> main) {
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
