package takt.server.node;

import java.io.IOException;
import java.nio.file.Path;
import takt.platform.Access;
import takt.platform.Endpoint;
import takt.platform.RealWorld;

/**
 * Starts workers and coordinators on the real world. They go on after the call, on daemon threads,
 * and have no orderly end: stopping one is the same as a crash.
 */
public final class Nodes {

  /** Who a node is, and where. */
  public record Place(Access access, String id, Path dir, Endpoint listen, Endpoint advertised) {
    private RealWorld open() {
      return RealWorld.node(access, dir, listen, advertised, RealWorld::halt);
    }
  }

  private Nodes() {}

  /** The file in which a worker's process tells its incarnation, as the roster will show it. */
  public static Path incarnationFile(Path dir) {
    return dir.resolve("incarnation");
  }

  public static void startWorker(Place place, String host, int lanes) throws IOException {
    place.open().close();
    throw new IOException("this build has no worker yet");
  }

  public static void startCoordinator(Place place) throws IOException {
    place.open().close();
    throw new IOException("this build has no coordinator yet");
  }
}
