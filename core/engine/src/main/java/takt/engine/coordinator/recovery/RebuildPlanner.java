package takt.engine.coordinator.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.engine.protocol.Control;

/**
 * Works out, from what the workers hold, which key groups must be rebuilt.
 *
 * <p>It starts with those that nobody holds. Their replay needs all that the other key groups have
 * shuffled since the checkpoint, so it adds each key group whose shuffle buffers are not all kept.
 * A kept run that includes a rebuilt key group cannot be used, since that one makes its records
 * again. So the set may grow, at worst to all key groups.
 */
final class RebuildPlanner {
  /** Where a key group's state is. */
  record Holder(int seat, int lane) {}

  private record Offer(int seat, Control.KeptRun run) {}

  private final Collection<Control.Stopped> answers;
  private final @Nullable Holder[] holders;
  private final BitSet rebuilt = new BitSet();
  private final Map<Integer, List<Long>> keptRuns = new HashMap<>();

  RebuildPlanner(
      Collection<Control.Stopped> answers, int keyGroups, long checkpoint, long committed) {
    this.answers = answers;
    holders = new Holder[keyGroups];
    rebuilt.set(0, keyGroups);
    List<Offer> offers = new ArrayList<>();
    for (Control.Stopped answer : answers) {
      for (int i = 0; i < answer.groups().length; i++) {
        holders[answer.groups()[i]] = new Holder(answer.seat(), answer.lanes()[i]);
        rebuilt.clear(answer.groups()[i]);
      }
      answer.kept().stream()
          .filter(run -> run.lastBatch() > checkpoint)
          .forEach(run -> offers.add(new Offer(answer.seat(), run)));
    }
    offers.sort(
        Comparator.<Offer>comparingLong(offer -> Math.max(checkpoint + 1, offer.run().firstBatch()))
            .thenComparingLong(offer -> -offer.run().lastBatch()));
    boolean settled = rebuilt.isEmpty();
    while (!settled) {
      settled = !growByWhatIsNotKept(offers, checkpoint, committed);
    }
  }

  Collection<Control.Stopped> answers() {
    return answers;
  }

  BitSet rebuilt() {
    return rebuilt;
  }

  /** The seats that hold any key group. */
  static BitSet holdersAmong(Collection<Control.Stopped> answers) {
    BitSet seats = new BitSet();
    answers.stream().filter(a -> a.groups().length > 0).forEach(a -> seats.set(a.seat()));
    return seats;
  }

  /** Null for a key group that nobody holds. One that is held may still be rebuilt. */
  @Nullable Holder holderOf(int group) {
    return holders[group];
  }

  /** The runs that a worker sends again. */
  long[] keptRunsOf(int seat) {
    return keptRuns.getOrDefault(seat, List.of()).stream().mapToLong(id -> id).toArray();
  }

  /**
   * Picks kept runs that cover the batches of each key group that is not rebuilt exactly once. Key
   * groups that they do not cover become rebuilt. Returns whether there were any.
   */
  private boolean growByWhatIsNotKept(List<Offer> offers, long checkpoint, long committed) {
    keptRuns.clear();
    long[] coveredThrough = new long[holders.length];
    Arrays.fill(coveredThrough, checkpoint);
    for (Offer offer : offers) {
      Control.KeptRun run = offer.run();
      long after = Math.max(checkpoint, run.firstBatch() - 1);
      if (Arrays.stream(run.groups())
          .allMatch(group -> !rebuilt.get(group) && coveredThrough[group] == after)) {
        Arrays.stream(run.groups()).forEach(group -> coveredThrough[group] = run.lastBatch());
        keptRuns.computeIfAbsent(offer.seat(), seat -> new ArrayList<>()).add(run.id());
      }
    }
    int before = rebuilt.cardinality();
    IntStream.range(0, holders.length)
        .filter(group -> coveredThrough[group] != committed)
        .forEach(rebuilt::set);
    return rebuilt.cardinality() > before;
  }
}
