package takt.engine.meta;

import java.util.function.Consumer;
import takt.base.Roster;
import takt.base.World;

/** How a client learns the roster. Workers get it from the leader instead. */
public final class Rosters {
  private Rosters() {}

  /**
   * Tells of the stored roster, and of every later one, as long as the world lasts. On the loop.
   */
  public static void follow(World world, Consumer<Roster> listener) {
    MetastoreCalls meta = new MetastoreCalls(new Scope(world));
    Runnable read =
        () ->
            meta.recent(
                MetastorePaths.ROSTER,
                found -> {
                  if (found != null) {
                    listener.accept(MetastorePaths.ROSTER_FORMAT.decode(found.data()));
                  }
                });
    world.metastore().watch(MetastorePaths.ROSTER, read);
    read.run();
  }
}
