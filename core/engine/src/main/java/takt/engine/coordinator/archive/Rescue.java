package takt.engine.coordinator.archive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobSpec;
import takt.engine.job.Pack;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.RetirementTuning;
import takt.store.BlockId;
import takt.store.BlockRef;

/** Has blocks of which no worker in reach has a copy taken from the archive. */
final class Rescue {
  private final LeaderTerm term;
  private final Scope scope;
  private final JobSpec job;
  private final Errands errands;
  private List<Pack> packs = List.of();
  private Scope searching;
  private long rosterVersion;
  private boolean isMissed;
  private long nextSearchMs;

  Rescue(LeaderTerm term, Scope scope, JobSpec job, Errands errands) {
    this.term = term;
    this.scope = scope;
    this.job = job;
    this.errands = errands;
    searching = scope.child();
    nextSearchMs = scope.millis();
    scope.every(Intervals.REVIEW_MS, this::review);
  }

  void archiveHas(List<Pack> described) {
    packs = described;
    errands.keepTo(packs);
  }

  /** Hears of the blocks that a node waits for. */
  void missed(List<BlockId> blocks) {
    isMissed |=
        blocks.stream().anyMatch(id -> id.job() == job.id() && id.kind() != BlockId.Kind.OUTPUT);
  }

  /** A worker that goes down, or returns without its disk, changes the roster. */
  private void review() {
    missed(term.context().blocks().missing());
    if (packs.isEmpty()
        || scope.millis() < nextSearchMs
        || (!isMissed && rosterVersion == term.roster().version())) {
      return;
    }
    isMissed = false;
    rosterVersion = term.roster().version();
    searching.close();
    searching = scope.child();
    search(packs.iterator());
  }

  private void search(Iterator<Pack> rest) {
    nextSearchMs = scope.millis() + ArchiveTuning.SEARCH_MS;
    List<Pack> some = new ArrayList<>();
    List<BlockRef> blocks = new ArrayList<>();
    while (rest.hasNext() && blocks.size() < RetirementTuning.BLOCKS_AT_ONCE) {
      Pack pack = rest.next();
      some.add(pack);
      pack.blocks().stream().filter(block -> block.id().job() == job.id()).forEach(blocks::add);
    }
    if (!blocks.isEmpty()) {
      Consumer<List<BlockRef>> found =
          lacking -> {
            bringBack(some, new HashSet<>(lacking));
            search(rest);
          };
      term.context().blocks().search(blocks, searching.guarded(found));
    }
  }

  private void bringBack(List<Pack> some, Set<BlockRef> lacking) {
    if (lacking.isEmpty()) {
      return;
    }
    String event = "takes " + lacking.size() + " lost blocks from its archive";
    term.context().events().add(ClusterView.Kind.RECOVERY, job.name(), event);
    for (Pack pack : some) {
      BitSet lost = new BitSet();
      for (int place = 0; place < pack.blocks().size(); place++) {
        lost.set(place, lacking.contains(pack.blocks().get(place)));
      }
      if (!lost.isEmpty()) {
        errands.add(pack, lost, () -> {});
      }
    }
    errands.keepTo(packs);
  }
}
