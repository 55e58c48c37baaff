package takt.platform;

import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.base.LoopWitness;

/** Runs a {@link LoopWitness} on a second loop, which has its own links. */
final class BusySignal {
  private final NettyLoop own;
  private final NettyNetwork links;
  private final LoopWitness witness;
  private @Nullable Runnable send;

  /** Make it on the loop that it watches. */
  BusySignal(NettyLoop watched, Function<NettyLoop, NettyNetwork> linksOn) {
    own = new NettyLoop(watched::fail);
    links = linksOn.apply(own);
    long thread = Thread.currentThread().getId();
    witness =
        new LoopWitness(
            watched, () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread));
    own.execute(
        () -> {
          Thread.currentThread().setName("witness");
          look();
        });
  }

  void aim(String address, byte[] message) {
    own.execute(
        () -> {
          links.connect(address);
          send = () -> links.send(address, Unpooled.wrappedBuffer(message));
        });
  }

  void close() {
    own.close(links::close);
  }

  private void look() {
    if (witness.findsLoopBusy() && send != null) {
      send.run();
    }
    own.schedule(LoopWitness.LOOK_MS, this::look);
  }
}
