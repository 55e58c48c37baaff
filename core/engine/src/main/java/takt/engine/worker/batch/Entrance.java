package takt.engine.worker.batch;

import java.util.List;
import takt.engine.shuffle.Shuffle;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;

/** The shuffles into both rounds of a stage. */
public interface Entrance {
  /** Gets what they bring. */
  interface Receiver {
    /** This worker's {@link Partials} of some batches, if the stage's shuffle carries any. */
    List<Partials.Point> partials(long first, long last);

    /** Gets the first round's input of some batches, and all workers' partials of them. */
    void entered(long first, long last, Shuffle.Delivery<?> delivery, List<Partials.Point> all);

    void cameAside(long first, Shuffle.Delivery<?> delivery);

    /** Hears that a station may be able to go on. */
    void advanced();
  }

  /**
   * Takes what a lane made in the stage before. It must stay valid until its batch is committed.
   */
  void add(long batch, StageResult before);

  /** Likewise what a lane has handed out in the first round. */
  void addHandedOut(long batch, List<ShuffleBuffer> handedOut);

  /** The last batch whose first round's input has come from all workers. */
  long through();

  /** The same for the second round, or that has none. */
  long asideThrough();

  /** The last batch that no longer counts as unsent. */
  long sentThrough();

  /** Says that the stage before has made all that it has for batches up to this one. */
  void offer(long batch);

  /** Goes on with the second round, as far as the first has come. */
  void offerAside(Station owning);
}
