package takt.engine.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.engine.protocol.Control;
import takt.engine.protocol.Members;

/**
 * Sorts the answers of workers that may have been partners. One <em>holder</em> speaks for each
 * place, and the others count as holding nothing, unless they become its partner again.
 */
final class PlaceHolders {
  private static final int[] NONE = {};

  private final long checkpoint;
  private final Map<Integer, Control.Stopped> answers = new TreeMap<>();

  /** By holder, those that have the very same key groups on the same lanes. */
  private final Map<Integer, List<Control.Stopped>> alike = new HashMap<>();

  /**
   * @param earlier if it is known. Moves were planned and copied for its first members.
   */
  PlaceHolders(
      Collection<Control.Stopped> all, int keyGroups, long checkpoint, @Nullable Members earlier) {
    this.checkpoint = checkpoint;
    BitSet firsts = new BitSet();
    if (earlier != null) {
      IntStream.range(0, earlier.places()).map(earlier::first).forEach(firsts::set);
    }
    boolean rebuilds =
        all.stream().flatMapToInt(answer -> IntStream.of(answer.groups())).distinct().count()
            < keyGroups;
    List<Control.Stopped> bestFirst = new ArrayList<>(all);
    bestFirst.sort(
        Comparator.<Control.Stopped>comparingInt(answer -> -answer.groups().length)
            .thenComparingLong(answer -> rebuilds ? keptAfter(answer) : 0)
            .thenComparing(answer -> !firsts.get(answer.seat())));
    Control.@Nullable Stopped[] holders = new Control.Stopped[keyGroups];
    for (Control.Stopped answer : bestFirst) {
      Control.Stopped holder = answer.groups().length == 0 ? null : holders[answer.groups()[0]];
      if (IntStream.of(answer.groups()).allMatch(group -> holders[group] == null)) {
        IntStream.of(answer.groups()).forEach(group -> holders[group] = answer);
        answers.put(answer.seat(), answer);
        continue;
      }
      answers.put(answer.seat(), emptied(answer));
      if (holder != null
          && Arrays.equals(holder.groups(), answer.groups())
          && Arrays.equals(holder.lanes(), answer.lanes())) {
        alike.computeIfAbsent(holder.seat(), seat -> new ArrayList<>()).add(answer);
      }
    }
  }

  /** By seat. No two have a key group in common. */
  Collection<Control.Stopped> answers() {
    return answers.values();
  }

  /** The whole answers of those that have a holder's state too. */
  List<Control.Stopped> like(int holder) {
    return alike.getOrDefault(holder, List.of());
  }

  /**
   * The ids of a partner's kept runs that say the same as these of its holder, if it has them all.
   * One that has joined since the checkpoint has not.
   */
  Optional<long[]> sameRuns(Control.Stopped partner, int holder, long[] ids) {
    long[] same =
        requireNonNull(answers.get(holder)).kept().stream()
            .filter(run -> LongStream.of(ids).anyMatch(id -> id == run.id()))
            .flatMap(run -> partner.kept().stream().filter(its -> areAlike(its, run)).limit(1))
            .mapToLong(Control.KeptRun::id)
            .toArray();
    return same.length == ids.length ? Optional.of(same) : Optional.empty();
  }

  private boolean areAlike(Control.KeptRun one, Control.KeptRun other) {
    return after(one) == after(other)
        && one.lastBatch() == other.lastBatch()
        && Arrays.equals(one.groups(), other.groups());
  }

  private long keptAfter(Control.Stopped answer) {
    return answer.kept().stream().mapToLong(this::after).min().orElse(Long.MAX_VALUE);
  }

  private long after(Control.KeptRun run) {
    return Math.max(checkpoint, run.firstBatch() - 1);
  }

  private static Control.Stopped emptied(Control.Stopped answer) {
    return new Control.Stopped(
        answer.job(),
        answer.fence(),
        answer.seat(),
        answer.session(),
        answer.layoutOf(),
        NONE,
        NONE,
        List.of(),
        answer.copies(),
        null,
        answer.hotRecordsPerMs());
  }
}
