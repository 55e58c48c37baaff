package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import takt.engine.commit.Committer;
import takt.runtime.Advance;
import takt.runtime.Program;
import takt.runtime.Step;

/**
 * The carries of an attempt's live batches, as far as this worker knows them, and the
 * <em>agenda</em>: the batches that every lane must run in every stage, whether or not it has
 * input. Those are the first of the attempt and of each revision, and those in which the carry
 * changes.
 */
final class CarryChain {
  /** How a batch's result gives the next one's carry. */
  enum Way {
    /** It does not. */
    NONE,
    /** Every worker works it out, from {@link Partials} that come with the first shuffle. */
    WITH_SHUFFLE,
    /** The next batch waits for a {@link CarryExchange}. */
    THROUGH_ROOT
  }

  private final AttemptContext context;
  private final @Nullable Committer committer;

  /** Each holds from its batch on. Lanes read it too. */
  private final NavigableMap<Long, byte[]> carries = new ConcurrentSkipListMap<>();

  private final NavigableSet<Long> agenda = new TreeSet<>();
  private volatile long knownThrough;
  private long lastBatch = Long.MAX_VALUE;

  CarryChain(AttemptContext context, @Nullable Committer committer) {
    this.context = context;
    this.committer = committer;
    long first = context.start.committed().batch() + 1;
    carries.put(first, context.carryAfter(context.start.committed()));
    knownThrough = context.program.feedsBack() ? first : Long.MAX_VALUE;
  }

  /** Only for a batch whose carry is known. */
  Way wayAt(long batch) {
    Program program = context.programAt(batch);
    if (!program.feedsBack()) {
      return Way.NONE;
    }
    return program.runsAhead() && stagesAt(batch) > 1 ? Way.WITH_SHUFFLE : Way.THROUGH_ROOT;
  }

  int stagesAt(long batch) {
    return context.program.stages(carryOf(batch)).size();
  }

  /** Any thread may call this. */
  Step step(long batch) {
    return context.step(batch, batch <= knownThrough ? carryOf(batch) : Step.UNKNOWN_CARRY);
  }

  /** Only for a batch whose effect on the carry is known. */
  byte[] after(long batch) {
    return carryOf(batch + 1);
  }

  boolean readsSource(long batch) {
    return !context.program.iterates() || context.program.readsSource(carryOf(batch));
  }

  /** The last batch whose carry is known. None follows the job's last. */
  long knownThrough() {
    return Math.min(knownThrough, lastBatch);
  }

  /** The last batch whose effect on the carry is known. */
  long endedThrough() {
    return knownThrough - 1;
  }

  NavigableSet<Long> agenda() {
    return agenda;
  }

  /** Begins anew with a batch, since only its own code knows what there is to do after it. */
  void restartAt(long batch) {
    agenda.tailSet(batch).clear();
    agenda.add(batch);
    knownThrough = context.program.feedsBack() ? batch : Long.MAX_VALUE;
  }

  /** Hears that the batches through this one all run, with the same carry. */
  void lastsThrough(long batch) {
    for (long next = knownThrough + 1; next <= batch; next++) {
      agenda.add(next);
      knownThrough = next;
    }
  }

  /** Works out the carries that follow from all lanes' partials up to a batch. */
  void fold(List<Partials.Point> points, long last) {
    int at = 0;
    while (knownThrough <= Math.min(last, lastBatch)) {
      long batch = knownThrough;
      while (Partials.batchAt(points, at + 1) <= batch) {
        at++;
      }
      Partials.Point point = points.get(at);
      ended(
          batch,
          context.programAt(batch).advance(step(batch), point.value(), point.inputEnded()),
          Math.min(last + 1, Partials.batchAt(points, at + 1)));
    }
  }

  /**
   * Takes the result of the last batch whose carry is known.
   *
   * @param busyBatch the first later batch that may change the carry, if this one has not
   */
  void ended(long batch, Advance advance, long busyBatch) {
    boolean changes = advance.last() || !Arrays.equals(carryOf(batch), advance.carry());
    if (changes) {
      carries.put(batch + 1, advance.carry());
      agenda.add(batch);
      agenda.add(batch + 1);
      if (committer != null) {
        committer.advanced(batch, advance);
      }
    }
    lastBatch = advance.last() ? batch : lastBatch;
    knownThrough = changes ? batch + 1 : busyBatch;
  }

  void forgetBefore(long batch) {
    agenda.headSet(batch).clear();
    Long inForce = carries.floorKey(batch);
    if (inForce != null) {
      carries.headMap(inForce).clear();
    }
  }

  private byte[] carryOf(long batch) {
    return requireNonNull(carries.floorEntry(batch)).getValue();
  }
}
