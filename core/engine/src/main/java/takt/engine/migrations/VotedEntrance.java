package takt.engine.migrations;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import takt.engine.shuffle.Shuffle;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.batch.Entrance;
import takt.engine.worker.batch.Partials;
import takt.engine.worker.batch.Station;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;

/**
 * The shuffles of protocol 5, for attempts that may have its workers. It and {@link Exchange} must
 * not change, and go once {@link takt.base.Protocol#OLDEST} is 6.
 */
public final class VotedEntrance implements Entrance {
  /** A delivered batch range, and the last of its batches that may have a second round. */
  private record Delivered(long through, long splitsThrough) {}

  private final Receiver receiver;
  private final Exchange first;
  private final Exchange aside;

  /** The unsent batches in which the stage before has set shuffle buffers aside here. */
  private final NavigableSet<Long> split = new TreeSet<>();

  private final Deque<Delivered> delivered = new ArrayDeque<>();
  private long splitsThrough = -1;

  public VotedEntrance(AttemptContext context, int stage, long afterBatch, Receiver receiver) {
    this.receiver = receiver;
    first = new Exchange(context, stage, false, afterBatch, this::entered);
    aside = new Exchange(context, stage, true, afterBatch, this::cameAside);
  }

  @Override
  public void add(long batch, StageResult before) {
    first.add(batch, before.shuffleBuffers());
    aside.add(batch, before.setAside());
    if (!before.setAside().isEmpty()) {
      split.add(batch);
    }
  }

  @Override
  public void addHandedOut(long batch, List<ShuffleBuffer> handedOut) {
    aside.add(batch, handedOut);
  }

  @Override
  public long through() {
    return first.through();
  }

  @Override
  public long asideThrough() {
    return aside.through();
  }

  @Override
  public long sentThrough() {
    return first.through();
  }

  @Override
  public void offer(long batch) {
    if (first.canTake(batch)) {
      Long lastSplit = split.floor(batch);
      split.headSet(batch, true).clear();
      List<Partials.Point> points = receiver.partials(first.through() + 1, batch);
      first.send(new Exchange.Note(batch, lastSplit == null ? -1 : lastSplit, points));
    }
  }

  @Override
  public void offerAside(Station owning) {
    while (aside.canTake(owning.through())) {
      while (delivered.element().through() <= aside.through()) {
        delivered.remove();
      }
      Delivered batchRange = delivered.element();
      long own = Math.min(owning.through(), batchRange.through());
      if (batchRange.splitsThrough() <= aside.through()) {
        aside.passOver(own);
      } else if (own == batchRange.through() || owning.ripeThrough(aside.through()) >= own) {
        aside.send(new Exchange.Note(own, -1, List.of()));
      } else {
        break;
      }
    }
  }

  private void entered(long from, Shuffle.Delivery<Exchange.Note> delivery) {
    Exchange.Note note = delivery.note();
    splitsThrough = Math.max(splitsThrough, note.splitsThrough());
    delivered.add(new Delivered(note.through(), splitsThrough));
    receiver.entered(from, note.through(), delivery, note.partials());
    receiver.advanced();
  }

  private void cameAside(long from, Shuffle.Delivery<Exchange.Note> delivery) {
    receiver.cameAside(from, delivery);
    receiver.advanced();
  }
}
