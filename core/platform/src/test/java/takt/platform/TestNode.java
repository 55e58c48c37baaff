package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import takt.base.Network;

/** A real world that records what its network hears. */
final class TestNode implements Network.Receiver, AutoCloseable {
  record Message(String from, byte[] bytes) {}

  record Break(String address, boolean refused) {}

  final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  final BlockingQueue<Break> breaks = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final RealWorld world;

  /** A client. */
  TestNode(Access access) {
    world = RealWorld.client(access, failures::add);
    onLoop(() -> world.network().listen(this));
  }

  TestNode(Access access, Path dir, HostAndPort endpoint) {
    world = RealWorld.node(access, dir, endpoint, endpoint, failures::add);
    onLoop(() -> world.network().listen(this));
  }

  String address() {
    return world.network().address();
  }

  void onLoop(Runnable task) {
    world.call(
        () -> {
          task.run();
          return true;
        });
  }

  void send(String to, byte[] bytes) {
    onLoop(() -> world.network().send(to, Unpooled.wrappedBuffer(bytes)));
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T next = queue.poll(60, TimeUnit.SECONDS);
    assertThat(next).as("what was waited for").isNotNull();
    return next;
  }

  @Override
  public void receive(String from, ByteBuf message) {
    messages.add(new Message(from, ByteBufUtil.getBytes(message)));
  }

  @Override
  public void broken(String address, boolean refused) {
    breaks.add(new Break(address, refused));
  }

  @Override
  public void close() {
    world.close();
  }
}
