package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import takt.base.Messenger;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;
import takt.engine.shuffle.LargeFrame.Offer;
import takt.engine.shuffle.LargeFrame.Piece;
import takt.engine.shuffle.LargeFrame.Pull;
import takt.runtime.ShuffleBuffer;

/**
 * Pulls the pieces of one {@link LargeFrame}, a few at a time, and puts its shuffle buffers
 * together. It has no timer: once it stalls the frame is asked for like any other, and the offer
 * that comes back shows a way that works.
 */
final class FrameAssembly {
  private final Scope scope;
  private final Messenger messenger;
  private final int self;
  private final Offer offer;
  private final int pieces;
  private final List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
  private final Set<Integer> underWay = new TreeSet<>();
  private final long longestPatienceMs;
  private long patienceMs;
  private long movedAtMs;
  private int next;

  FrameAssembly(Scope scope, Messenger messenger, int self, Messenger.Route way, Offer offer) {
    this.scope = scope;
    this.messenger = messenger;
    this.self = self;
    this.offer = offer;
    pieces = offer.pieces();
    long windowBytes =
        (long) ShuffleTuning.PIECES_UNDER_WAY * offer.pieceBytes() * scope.world().recordScale();
    patienceMs = ShuffleTuning.WAY_MS + windowBytes / ShuffleTuning.SLOW_LINK_BYTES_A_MS;
    longestPatienceMs = ShuffleTuning.PIECE_PATIENCE_GROWTH * patienceMs;
    try {
      for (int i = 0; i < offer.lanes().length; i++) {
        int size = offer.sizesBytes()[i];
        ByteBuf bytes = scope.world().allocator().buffer(size, size).writerIndex(size);
        shuffleBuffers.add(new ShuffleBuffer(offer.lanes()[i], bytes));
      }
    } catch (OutOfMemoryError e) {
      release();
      throw e;
    }
    pullMore(way);
  }

  ShuffleFrame head() {
    return offer.head();
  }

  boolean isStalled() {
    return scope.millis() - movedAtMs >= patienceMs;
  }

  void offeredAgain(Messenger.Route way) {
    if (isStalled()) {
      movedAtMs = scope.millis();
      patienceMs = Math.min(2 * patienceMs, longestPatienceMs);
      underWay.forEach(index -> pull(way, index));
    }
  }

  /** Returns whether the frame is whole now. */
  boolean add(Messenger.Route way, Piece piece) {
    if (underWay.remove(piece.index())) {
      Iterator<ByteBuf> slices = piece.slices().iterator();
      offer.forEachSlice(
          piece.index(),
          (shuffleBuffer, offset, length) -> {
            ByteBuf slice = slices.next();
            shuffleBuffers
                .get(shuffleBuffer)
                .bytes()
                .setBytes(offset, slice, slice.readerIndex(), length);
          });
      pullMore(way);
    }
    return underWay.isEmpty();
  }

  /** Its shuffle buffers are valid until {@link #release}. */
  ShuffleFrame frame(boolean detoured) {
    return offer.head().with(detoured, shuffleBuffers);
  }

  void release() {
    ShuffleBuffers.release(shuffleBuffers);
  }

  private void pullMore(Messenger.Route way) {
    movedAtMs = scope.millis();
    while (next < pieces && underWay.size() < ShuffleTuning.PIECES_UNDER_WAY) {
      underWay.add(next);
      pull(way, next++);
    }
  }

  private void pull(Messenger.Route way, int index) {
    messenger.send(way, new Pull(offer.job(), offer.fence(), offer.head().key(), self, index));
  }
}
