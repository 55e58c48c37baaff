package takt.sim.check;

import takt.base.Post;
import takt.base.World;
import takt.engine.meta.Rosters;
import takt.store.BlockClient;
import takt.store.Blocks;

/** Gives a client its way to the block store. */
public final class RosterFollower {
  private RosterFollower() {}

  /** Makes a block client that is told of every new roster. */
  public static Blocks blocks(World world) {
    Blocks blocks = new BlockClient(world, new Post(world));
    Rosters.follow(world, blocks::use);
    return blocks;
  }
}
