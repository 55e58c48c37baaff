package takt.engine.migrations;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.base.Message;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.Shuffle;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.batch.Partials;
import takt.runtime.ShuffleBuffer;

/**
 * The shuffles of a {@link VotedEntrance} into one station, one at a time. Each carries all that
 * has been made since the last, so batches fuse exactly when they are made faster than they can be
 * shuffled.
 *
 * <p>Nobody picks where a batch range ends. Each worker says how far it has come, and the batch
 * range ends at the least of those. Shuffle buffers of later batches wait with their receivers. So
 * all workers agree on the next batch range's first batch, which names its frames.
 */
final class Exchange {
  /**
   * @param through all shuffle buffers up to this batch have been sent
   * @param splitsThrough no later batch that has been sent has shuffle buffers set aside for a hot
   *     key
   * @param partials see {@link Partials}; only into stage 1, and under a watermark
   */
  @Message(tag = 72)
  record Note(long through, long splitsThrough, List<Partials.Point> partials) {}

  /** Hears of a finished shuffle. */
  interface Receiver {
    void arrived(long firstBatch, Shuffle.Delivery<Note> delivery);
  }

  private final AttemptContext context;
  private final int stage;
  private final boolean secondRound;
  private final Receiver receiver;
  private final NavigableMap<Long, List<ShuffleBuffer>> unsent = new TreeMap<>();
  private long through;
  private boolean isUnderWay;

  Exchange(
      AttemptContext context, int stage, boolean secondRound, long afterBatch, Receiver receiver) {
    this.context = context;
    this.stage = stage;
    this.secondRound = secondRound;
    this.receiver = receiver;
    through = afterBatch;
  }

  /** The last batch whose shuffle buffers have come from all workers. */
  long through() {
    return through;
  }

  /** The shuffle buffers must stay valid until their batch is committed. */
  void add(long batch, List<ShuffleBuffer> shuffleBuffers) {
    if (!shuffleBuffers.isEmpty()) {
      unsent.computeIfAbsent(batch, unused -> new ArrayList<>()).addAll(shuffleBuffers);
    }
  }

  boolean canTake(long ownThrough) {
    return !isUnderWay && ownThrough > through;
  }

  /** Goes on without a shuffle, over batches of which all workers know that they need none. */
  void passOver(long lastBatch) {
    through = lastBatch;
  }

  /** Only if it {@link #canTake} the note's batches. */
  void send(Note own) {
    long first = through + 1;
    List<Shuffle.Dated> made = new ArrayList<>();
    Map<Long, List<ShuffleBuffer>> due = unsent.headMap(own.through(), true);
    due.forEach(
        (batch, its) ->
            its.forEach(shuffleBuffer -> made.add(new Shuffle.Dated(batch, shuffleBuffer))));
    due.clear();
    isUnderWay = true;
    Shuffle.exchange(
        context.transport,
        FrameKeys.shuffle(first, stage, secondRound),
        made,
        new Shuffle.Rider<>(Note.class, own, (a, b) -> merge(first, a, b)),
        delivery -> {
          isUnderWay = false;
          through = delivery.note().through();
          receiver.arrived(first, delivery);
        });
  }

  private Note merge(long first, Note a, Note b) {
    long least = Math.min(a.through(), b.through());
    return new Note(
        least,
        Math.max(a.splitsThrough(), b.splitsThrough()),
        Partials.merge(context.programAt(first), a.partials(), b.partials(), least));
  }
}
