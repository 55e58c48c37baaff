package takt.sim.check;

import takt.base.Messenger;
import takt.base.World;
import takt.engine.meta.Rosters;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/** Gives a client its way to the block store. */
public final class RosterFollower {
  private RosterFollower() {}

  /** Makes a block client that is told of every new roster. */
  public static Blocks blocks(World world) {
    Blocks blocks = new BlockClient(world, new Messenger(world));
    Rosters.follow(world, blocks::use);
    return blocks;
  }
}
