package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.base.Messenger;
import takt.engine.meta.Scope;

/** The {@link LargeFrame}s that are on their way to this worker: one for each key and place. */
final class FrameAssemblies {
  private final Scope scope;
  private final Messenger messenger;
  private final int self;
  private final List<FrameAssembly> all = new ArrayList<>();

  FrameAssemblies(Scope scope, Messenger messenger, int self) {
    this.scope = scope;
    this.messenger = messenger;
    this.self = self;
  }

  /** Partners' bytes differ, so a stalled copy is replaced by the other's, and never completed. */
  void offered(Messenger.Route from, LargeFrame.Offer offer) {
    ShuffleFrame head = offer.head();
    for (FrameAssembly begun : all) {
      if (begun.head().key() == head.key() && begun.head().sender() == head.sender()) {
        if (begun.head().seat() == head.seat() && begun.head().sentAtMs() == head.sentAtMs()) {
          begun.offeredAgain(from);
          return;
        } else if (!begun.isStalled()) {
          return;
        }
      }
    }
    drop(begun -> begun.key() == head.key() && begun.sender() == head.sender());
    all.add(new FrameAssembly(scope, messenger, self, from, offer));
  }

  /**
   * @param whole is lent the frame, if this was its last piece
   */
  void add(Messenger.Route from, LargeFrame.Piece piece, Consumer<ShuffleFrame> whole) {
    FrameAssembly assembly =
        all.stream().filter(each -> piece.isOf(each.head())).findFirst().orElse(null);
    if (assembly != null && assembly.add(from, piece)) {
      all.remove(assembly);
      try {
        whole.accept(assembly.frame(from.via() != null));
      } finally {
        assembly.release();
      }
    }
  }

  /** Whether the pieces of a place's frame keep coming, so that it need not be asked for. */
  boolean isArriving(long key, int rank) {
    for (FrameAssembly assembly : all) {
      if (assembly.head().sender() == rank && assembly.head().has(key) && !assembly.isStalled()) {
        return true;
      }
    }
    return false;
  }

  /** Gives up those whose heads pass a test. */
  void drop(Predicate<ShuffleFrame> which) {
    all.stream().filter(assembly -> which.test(assembly.head())).forEach(FrameAssembly::release);
    all.removeIf(assembly -> which.test(assembly.head()));
  }
}
