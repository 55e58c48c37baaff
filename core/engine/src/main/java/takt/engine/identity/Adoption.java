package takt.engine.identity;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import takt.base.ClusterId;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Tombstone;
import takt.store.disk.SegmentFiles;

/**
 * A worker whose folder names no cluster. One without blocks may join any. One with blocks needs
 * evidence: a random number, a job's id or a worker's incarnation, that both it and the metastore
 * have.
 *
 * @param formerIncarnation of the last process that ran on the folder, or 0
 */
public record Adoption(long formerIncarnation) implements Identity.Newcomer {
  @Override
  public void decide(Identity identity, ClusterId stored, List<String> files) {
    Set<Long> jobs = SegmentFiles.jobsIn(files);
    findEvidence(
        new MetastoreCalls(identity.scope()),
        jobs,
        belongs -> {
          if (!belongs) {
            identity.refuse(
                "this worker's folder names no cluster, and the metastore knows none of the jobs whose blocks it holds."
                    + " Check this node's --dir and --cluster, and that the metastore runs on its own folders: are they mounted?"
                    + " If those jobs were all deleted, give this worker an empty --dir");
          } else if (stored.isKnown()) {
            identity.join(stored);
          } else {
            identity.awaitFounding();
          }
        });
  }

  private void findEvidence(MetastoreCalls meta, Set<Long> jobs, Consumer<Boolean> found) {
    if (jobs.isEmpty()) {
      found.accept(true);
      return;
    }
    // In this order, a job that is deleted meanwhile is in one of the lists.
    meta.list(
        MetastorePaths.LOGS,
        live ->
            meta.list(
                MetastorePaths.DELETED,
                deleted -> {
                  if (live.stream().map(Long::valueOf).anyMatch(jobs::contains)
                      || Tombstone.parseAll(deleted).stream()
                          .anyMatch(one -> jobs.contains(one.job()))) {
                    found.accept(true);
                  } else {
                    findInRoster(meta, found);
                  }
                }));
  }

  private void findInRoster(MetastoreCalls meta, Consumer<Boolean> found) {
    meta.latest(
        MetastorePaths.ROSTER,
        roster ->
            found.accept(
                roster != null
                    && MetastorePaths.ROSTER_FORMAT.decode(roster.data()).members().stream()
                        .anyMatch(member -> member.incarnation() == formerIncarnation)));
  }
}
