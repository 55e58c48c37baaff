package takt.sim.check;

import java.util.Collection;
import takt.engine.log.Manifest;

/**
 * Checks that a recomputation which starts from a checkpoint finds the owners in its first batch.
 */
final class OwnersCheck {
  private OwnersCheck() {}

  /**
   * @param later the commits after the checkpoint's batch
   */
  static void require(Collection<CommitJudge.Commit> later) {
    later.stream()
        .map(CommitJudge.Commit::manifest)
        .filter(manifest -> !manifest.isSkipped())
        .findFirst()
        .ifPresent(OwnersCheck::requireNote);
  }

  private static void requireNote(Manifest first) {
    Violation.unless(
        first.owners().length > 0,
        () -> "batch " + first.batch() + " is the first after a checkpoint, and names no owners");
  }
}
