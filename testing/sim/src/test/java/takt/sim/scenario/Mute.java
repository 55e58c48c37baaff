package takt.sim.scenario;

import java.util.List;
import takt.sim.workload.Workload;

/** A job that reads bare keys and should give no rows. */
interface Mute extends Workload {
  record Key(long value) {}

  @Override
  default Record decode(long bits) {
    return new Key(bits);
  }

  @Override
  default PlainLoop newLoop(long intervalMs) {
    return (batch, records, parameters) -> List.of();
  }
}
