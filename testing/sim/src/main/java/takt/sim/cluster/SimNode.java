package takt.sim.cluster;

import java.util.function.Consumer;
import takt.base.World;
import takt.simworld.SimMachine;
import takt.simworld.SimMetastore;
import takt.simworld.SimProcess;

/**
 * A machine, and the program that it starts.
 *
 * @param host nodes with the same host fail together
 * @param main called on the loop of each new process
 */
public record SimNode(SimMachine machine, String host, Consumer<World> main) {
  public String id() {
    return machine.name();
  }

  /** Does nothing if the node runs. */
  public void start() {
    if (!machine.isRunning()) {
      build(machine.start());
    }
  }

  /** Ends the process, if any, and starts one that finds another metastore. */
  public SimProcess restartWith(SimMetastore metastore) {
    machine.kill();
    return build(machine.start(metastore));
  }

  private SimProcess build(SimProcess process) {
    process.build(() -> main.accept(process));
    return process;
  }

  @Override
  public String toString() {
    return id();
  }
}
