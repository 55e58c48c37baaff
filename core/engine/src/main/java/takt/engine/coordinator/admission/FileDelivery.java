package takt.engine.coordinator.admission;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import takt.base.Fence;
import takt.base.Roster;
import takt.engine.code.FileLoader;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.StoreWaits;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.StoredFile;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.WarmUpTuning;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Stores a parameter's file, and has the workers open it while the job runs on. Only then is it set
 * like any value.
 */
public record FileDelivery(LeaderTerm term, JobSupervisor job, String name) {
  /**
   * @param set takes the file's reference
   */
  void deliver(byte[] file, Consumer<String> set, Consumer<IllegalArgumentException> refused) {
    store(file, reference -> openEverywhere(reference, set), refused);
  }

  /** Only stores it, and gives its reference. */
  public void store(
      byte[] file, Consumer<String> done, Consumer<IllegalArgumentException> refused) {
    JobRecord seen = job.record();
    JarBlocks blocks = new JarBlocks(term.scope(), term.context().blocks());
    RandomGenerator random = term.scope().world().random();
    BlockId first =
        new BlockId(
            seen.id(),
            new Fence(term.epoch(), 0),
            BlockId.Kind.CODE,
            seen.latestCode().revision(),
            Shelves.wide(random.nextInt(256)),
            random.nextInt(1 << 30));
    Consumer<List<BlockRef>> open = stored -> done.accept(new StoredFile(stored).reference());
    StoreWaits.Wait wait = term.storeWaits().begin(seen.spec().name(), "its file");
    blocks.store(file, first, wait.stored(open), wait.dropped(refused));
  }

  private void openEverywhere(String reference, Consumer<String> set) {
    Set<String> ready = new HashSet<>();
    term.context().fileOpeners().put(reference, ready);
    Scope asking = term.scope().child();
    long endMs = asking.millis() + WarmUpTuning.FILE_PATIENCE_MS;
    asking.every(
        Intervals.FILE_ASK_MS,
        () -> {
          Roster roster = term.roster();
          List<Integer> awaited =
              Arrays.stream(roster.seats(Roster.Standing::answers))
                  .filter(seat -> !ready.contains(roster.member(seat).address()))
                  .boxed()
                  .toList();
          if (!awaited.isEmpty()
              && job.record().state() == JobState.RUNNING
              && asking.millis() < endMs) {
            awaited.forEach(
                seat -> term.send(seat, new FileLoader.Open(job.record().id(), name, reference)));
            return;
          }
          asking.close();
          term.context().fileOpeners().remove(reference);
          set.accept(reference);
        });
  }
}
