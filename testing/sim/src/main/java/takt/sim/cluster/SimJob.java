package takt.sim.cluster;

import org.jspecify.annotations.Nullable;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.sim.archive.SimBucket;
import takt.sim.input.SimLog;
import takt.sim.workload.Workload;

/**
 * A job that a simulated cluster can be asked to run.
 *
 * @param jarBytes the size of a stand-in for its jar, which workers must fetch; 0 for none
 */
public record SimJob(
    String name,
    Workload workload,
    SimLog log,
    Settings settings,
    int jarBytes,
    @Nullable SimBucket archive) {
  public SimJob(String name, Workload workload, SimLog log, Settings settings, int jarBytes) {
    this(name, workload, log, settings, jarBytes, null);
  }

  public SimJob with(SimBucket itsArchive) {
    return new SimJob(name, workload, log, settings, jarBytes, itsArchive);
  }

  public Submission submission() {
    return new Submission(name, name, jar(), workload.options(), "sim:" + name, "store", settings)
        .withArchive(archive == null ? "" : archive.toString());
  }

  public byte[] jar() {
    byte[] jar = new byte[jarBytes];
    for (int i = 0; i < jarBytes; i++) {
      jar[i] = (byte) (i * i + (i >> 20) + name.hashCode());
    }
    return jar;
  }

  @Override
  public String toString() {
    return name
        + ": "
        + workload
        + " on a "
        + log.kind()
        + " log of "
        + log.traffic().partitions()
        + " partitions, "
        + settings;
  }
}
