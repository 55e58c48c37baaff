package takt.sim.check;

import takt.base.Post;
import takt.base.World;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;
import takt.engine.meta.Scope;
import takt.store.BlockClient;
import takt.store.Blocks;

/** Gives a client its way to the block store. */
final class RosterFollower {
  private RosterFollower() {}

  /** Makes a block client that is told of every new roster. */
  static Blocks blocks(World world) {
    Blocks blocks = new BlockClient(world, new Post(world));
    Meta meta = new Meta(new Scope(world));
    Runnable read =
        () ->
            meta.recent(
                Paths.ROSTER,
                found -> {
                  if (found != null) {
                    blocks.use(Paths.ROSTER_FORMAT.decode(found.data()));
                  }
                });
    world.metastore().watch(Paths.ROSTER, read);
    read.run();
    return blocks;
  }
}
