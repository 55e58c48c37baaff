package takt.engine.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.ClusterId;
import takt.base.Metastore;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;

/**
 * Which cluster a node belongs to. The node does nothing until its folder and the metastore agree
 * on that, and ends if they ever differ.
 */
public final class Identity {
  private static final Logger LOG = LoggerFactory.getLogger(Identity.class);

  /** What a role does with a folder that names no cluster: a new one, or an earlier release's. */
  public interface Newcomer {
    /**
     * Calls {@link #join} or {@link #refuse}, or has the node look again.
     *
     * @param stored the metastore's id, if it has one
     * @param files the names in the folder
     */
    void decide(Identity identity, ClusterId stored, List<String> files);
  }

  private final Scope scope;
  private final MetastoreCalls meta;
  private final FolderMark mark;
  private final LeaseNote lease;
  private final Newcomer newcomer;
  private List<String> files = List.of();
  private Runnable onJoined = () -> {};
  private ClusterId id = ClusterId.NONE;
  private boolean marked;

  public Identity(Scope scope, Newcomer newcomer) {
    this.scope = scope;
    this.newcomer = newcomer;
    meta = new MetastoreCalls(scope);
    mark = new FolderMark(scope);
    lease = new LeaseNote(mark);
  }

  /** Calls back once the node may run, if ever. */
  public void establish(Runnable joined) {
    onJoined = joined;
    mark.list(
        names -> {
          files = names;
          lease.load(names);
          look();
        });
  }

  public boolean hasJoined() {
    return id.isKnown();
  }

  public ClusterId id() {
    return id;
  }

  /** The condition that keeps a write out of a metastore that was replaced under this node. */
  public Metastore.Change stillThisCluster() {
    return new Metastore.Exists(MetastorePaths.cluster(id));
  }

  /** Makes the folder name the cluster that was joined, unless it does. */
  public void markFolder(Runnable done) {
    if (marked || !hasJoined()) {
      done.run();
    } else {
      marked = true;
      mark.write(id, done);
    }
  }

  /**
   * Takes the lease as it was just read, and goes on unless the metastore has gone back in time.
   */
  public void sawLease(Metastore.@Nullable Found found, Runnable goOn) {
    if (found == null ? lease.isEmpty() : lease.raise(found)) {
      if (marked && found != null) {
        lease.maybeStore(scope.millis());
      }
      goOn.run();
    } else {
      // A metastore that is empty or foreign gets its own message.
      read(
          stored -> {
            if (agrees(id, stored)) {
              requireCurrent(() -> meta.recent(MetastorePaths.LEASE, next -> sawLease(next, goOn)));
            }
          });
    }
  }

  /** Looks at the lease now and then, for a node that has no other reason to. */
  public void followLease() {
    scope.after(
        Intervals.WORKER_LEASE_MS,
        () -> meta.recent(MetastorePaths.LEASE, found -> sawLease(found, this::followLease)));
  }

  private void requireCurrent(Runnable goOn) {
    if (lease.isEmpty()) {
      goOn.run();
      return;
    }
    meta.latest(
        MetastorePaths.LEASE,
        found -> {
          if (found != null && lease.raise(found)) {
            goOn.run();
          } else if (LeaseNote.isForgotten(found, lease.latest())) {
            refuse(
                "this node has been away for too many leaders to tell whether the metastore was put back from a copy meanwhile."
                    + " If it was not, remove the file data/lease-* in this node's folder");
          } else {
            refuseOldCopy("this node");
          }
        });
  }

  void refuseOldCopy(String witness) {
    refuse(
        "the metastore is older than "
            + witness
            + " has seen it, so it lacks commits that were confirmed."
            + " Start its members on their latest folders. To go on from the old copy and lose all since,"
            + " stop all nodes and remove the file data/lease-* in each worker's and coordinator's folder");
  }

  public LeaseNote lease() {
    return lease;
  }

  Scope scope() {
    return scope;
  }

  void look() {
    read(
        stored -> {
          List<ClusterId> own = FolderMark.among(files);
          marked = !own.isEmpty();
          if (!marked) {
            newcomer.decide(this, stored, files);
          } else if (own.stream().allMatch(one -> agrees(one, stored))) {
            requireCurrent(() -> join(stored));
          }
        });
  }

  /** Looks again once the metastore has an id. */
  void awaitFounding() {
    Scope waiting = scope.child();
    List<Metastore.Watch> watch = new ArrayList<>();
    Runnable read =
        () ->
            new MetastoreCalls(waiting)
                .recent(
                    MetastorePaths.CLUSTER,
                    found -> {
                      if (found != null) {
                        waiting.close();
                        watch.forEach(Metastore.Watch::cancel);
                        look();
                      }
                    });
    watch.add(scope.world().metastore().watch(MetastorePaths.CLUSTER, waiting.guard(read)));
    read.run();
  }

  void join(ClusterId cluster) {
    id = cluster;
    LOG.info("This node belongs to cluster {}", id);
    scope.world().joined(id);
    scope.world().metastore().watch(MetastorePaths.cluster(id), scope.guard(this::check));
    onJoined.run();
  }

  void refuse(String reason) {
    scope.close();
    scope.world().refuseToRun(reason + ". No data was changed");
  }

  /** The first read needs no quorum, which every node would else ask for after each election. */
  private void check() {
    meta.recent(
        MetastorePaths.cluster(id),
        found -> {
          if (found == null) {
            read(stored -> agrees(id, stored));
          }
        });
  }

  private boolean agrees(ClusterId own, ClusterId stored) {
    if (!stored.isKnown()) {
      refuse(
          ("this node's folder belongs to cluster %s, and the metastore is empty, or older than that cluster's id."
                  + " Start the metastore on its own folders: are they mounted? To begin a new cluster, give this node an empty --dir")
              .formatted(own));
    } else if (!stored.equals(own)) {
      refuse(
          ("this node's folder belongs to cluster %s, and the metastore to cluster %s."
                  + " Check this node's --dir and --cluster, and the metastore's folders. To move this node, give it an empty --dir")
              .formatted(own, stored));
    }
    return stored.equals(own);
  }

  private void read(Consumer<ClusterId> answer) {
    meta.list(
        MetastorePaths.CLUSTER,
        names ->
            answer.accept(
                names.stream().findFirst().flatMap(ClusterId::parse).orElse(ClusterId.NONE)));
  }
}
