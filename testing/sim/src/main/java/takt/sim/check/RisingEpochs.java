package takt.sim.check;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.meta.Leader;
import takt.engine.meta.MetastorePaths;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;

/** Checks that epochs rise, and that only the latest leader changes the roster or a job. */
public final class RisingEpochs {
  private @Nullable SimProcess leader;
  private long epoch;

  private RisingEpochs() {}

  public static void watch(Simulation sim) {
    sim.metastore().observe(new RisingEpochs()::applied);
  }

  private void applied(SimProcess writer, List<Metastore.Change> changes) {
    Map<String, byte[]> written = Writes.dataByPath(changes);
    byte[] elected = written.get(MetastorePaths.LEADER);
    if (elected != null) {
      long next = Leader.FORMAT.decode(elected).epoch();
      Violation.unless(next > epoch, () -> "epoch " + next + " followed epoch " + epoch);
      epoch = next;
      leader = writer;
    }
    for (String path : written.keySet()) {
      Violation.unless(
          writer == leader
              || !(path.equals(MetastorePaths.ROSTER)
                  || path.startsWith(MetastorePaths.JOBS + "/")),
          () -> writer.machine() + " wrote " + path + " under a stale epoch; it is " + epoch);
    }
  }
}
