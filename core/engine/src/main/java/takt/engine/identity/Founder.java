package takt.engine.identity;

import java.util.List;
import java.util.stream.Stream;
import takt.base.ClusterId;
import takt.base.Metastore;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.store.disk.SegmentFiles;

/**
 * A coordinator whose folder names no cluster. It gives the metastore an id, unless that has one.
 *
 * @param hasServed whether an earlier release used the folder, so that its metastore cannot be
 *     empty
 */
public record Founder(boolean hasServed) implements Identity.Newcomer {
  @Override
  public void decide(Identity identity, ClusterId stored, List<String> files) {
    if (!SegmentFiles.jobsIn(files).isEmpty()) {
      identity.refuse("this coordinator's folder holds a worker's blocks. Check its --dir");
      return;
    }
    if (stored.isKnown()) {
      identity.join(stored);
      return;
    }
    MetastoreCalls meta = new MetastoreCalls(identity.scope());
    meta.latest(
        MetastorePaths.COORDINATORS,
        registered -> {
          if (registered == null && hasServed) {
            identity.refuse(
                "an earlier release ran a coordinator on this folder, and the metastore is empty."
                    + " Start the metastore on its own folders: are they mounted? To begin a new cluster, give this node an empty --dir");
            return;
          }
          ClusterId id = ClusterId.draw(identity.scope().world().random());
          List<Metastore.Change> founding =
              Stream.of(MetastorePaths.CLUSTER, MetastorePaths.cluster(id), MetastorePaths.DELETED)
                  .<Metastore.Change>map(path -> new Metastore.Create(path, new byte[0]))
                  .toList();
          meta.write(() -> founding, applied -> identity.look());
        });
  }
}
