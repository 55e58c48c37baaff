package takt.store;

import java.util.List;
import takt.base.Post;
import takt.base.Roster;
import takt.base.World;

/** Signatures only: the implementation follows. */
public final class BlockServer {
  public record Health(long storedBytes, long freeBytes, long stalledMs, int blocksShort) {}

  public BlockServer(World world, Post post, String workerId, Runnable opened) {}

  public void use(Roster roster) {}

  public void trim(Floors floors) {}

  public List<Long> jobs() {
    return List.of();
  }

  public Health health() {
    return new Health(0, 0, 0, 0);
  }
}
