package takt.engine.coordinator.clock;

import java.util.Collection;
import java.util.List;
import takt.base.Roster;

/**
 * Where a node runs, as far as that tells whose clock it reads.
 *
 * @param host what fails together with it: its machine, or a rack, or the machine of its container
 */
record ClockOwner(String address, String host) {
  static ClockOwner of(Roster.Member worker) {
    return new ClockOwner(worker.address(), worker.host());
  }

  /** A coordinator names no host, and has that of the workers on its machine if they have one. */
  static ClockOwner ofCoordinator(String address, Collection<ClockOwner> workers) {
    String machine = machineOf(address);
    List<String> hosts =
        workers.stream()
            .filter(worker -> worker.machine().equals(machine))
            .map(ClockOwner::host)
            .distinct()
            .toList();
    return new ClockOwner(address, hosts.size() == 1 ? hosts.get(0) : machine);
  }

  String machine() {
    return machineOf(address);
  }

  /** The address without its port. */
  private static String machineOf(String address) {
    int colon = address.lastIndexOf(':');
    return colon < 0 ? address : address.substring(0, colon);
  }
}
