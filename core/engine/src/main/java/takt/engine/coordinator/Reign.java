package takt.engine.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;

/** The right to lead under one epoch. All of a leader's writes go through it. */
public record Reign(CoordinatorContext context, long epoch, Scope scope, Runnable resign) {
  /** The version of the leader's entry in an epoch. Versions wrap around after 2^32 - 1. */
  public static int leaderVersion(long epoch) {
    return (int) ((epoch - 1) % 0xffff_ffffL);
  }

  /**
   * Writes on the condition that this is still the latest epoch, and resigns if it is not.
   *
   * @param witness an entry that the write leaves with these bytes, or deletes if they are null
   */
  public void write(List<Change> changes, String witness, byte @Nullable [] bytes, Runnable done) {
    write(changes, witness, bytes, done, resign);
  }

  /** Likewise for a write with a condition that others may break. */
  public void write(
      List<Change> changes,
      String witness,
      byte @Nullable [] bytes,
      Runnable done,
      Runnable refused) {
    List<Change> all = new ArrayList<>(changes);
    all.add(0, new Metastore.Check(MetastorePaths.LEADER, leaderVersion(epoch)));
    all.add(0, context.identity().stillThisCluster());
    new MetastoreCalls(scope)
        .write(
            () -> all,
            witness,
            found -> Arrays.equals(found == null ? null : found.data(), bytes),
            applied -> (applied ? done : refused).run());
  }
}
