package takt.engine.commit;

import takt.engine.log.Checkpoint;

/**
 * The last time that such workers were lost that a block may have lost all its copies.
 *
 * @param rosterVersion of the roster that showed it
 * @param atMs when this worker heard of it, by its loop's clock
 */
public record PossibleLoss(long rosterVersion, long atMs) {
  /** Goes by rosters, since the cluster's time may have been set back in between. */
  boolean concerns(Checkpoint checkpoint) {
    return checkpoint.batch() >= 0 && checkpoint.rosterVersion() < rosterVersion;
  }
}
