package takt.sim.check;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastorePaths;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;

/**
 * Holds each commit of a restored job against one plain loop, which has first run the batches of
 * the archived job up to the checkpoint.
 */
public final class RestoredJobJudge {
  /** A manifest of the archived job, and that job's record at its commit. */
  public record Past(Manifest manifest, JobRecord job) {}

  private final Oracle oracle;
  private long committed = -1;
  private int ownCommits;

  public RestoredJobJudge(SimCluster cluster, SimJob job, Export from, List<Past> history) {
    oracle = new Oracle(job);
    for (Past past : history) {
      if (committed < from.descent().checkpointBatch()) {
        judge(past.manifest, from.firstIteration(), past.job);
      }
    }
    committed = from.descent().checkpointBatch(); // It may lie within a run of empty batches.
    cluster
        .sim()
        .metastore()
        .observe(
            (writer, changes) ->
                applied(Writes.dataByPath(changes), requireNonNull(cluster.job(job.name()))));
  }

  public int ownCommits() {
    return ownCommits;
  }

  private void applied(Map<String, byte[]> written, JobRecord job) {
    byte[] head = written.get(MetastorePaths.head(job.id()));
    byte[] entry = written.get(MetastorePaths.tail(job.id(), committed + 1));
    if (head != null && entry != null) {
      for (Manifest manifest : LogSegment.FORMAT.decode(entry).manifests()) {
        judge(manifest, Head.FORMAT.decode(head).firstIteration(), job);
        ownCommits++;
      }
    }
  }

  private void judge(Manifest manifest, long firstIteration, JobRecord job) {
    var unused = oracle.check(manifest, firstIteration, job);
    committed = manifest.lastBatch();
  }
}
