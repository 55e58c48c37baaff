package takt.store;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.store.StoreMessages.Follow;
import takt.store.StoreMessages.Pushed;
import takt.store.StoreMessages.Unfollow;

/**
 * Sends the output that this node stores to its job's followers, ahead of the commit. Nothing waits
 * for a push and none is repeated: a follower fetches what it has not got.
 */
public final class Pushes {
  /** A follower that has not confirmed this much gets no more. */
  public static final long WINDOW_BYTES = 1 << 20;

  public static final long LEASE_MS = 5000;

  private static final int MAX_BLOCK_BYTES = 8 << 20;

  /** A block goes out in slices, a millisecond apart, so that the job's messages pass between. */
  private static final int SLICE_FOLLOWERS = 4;

  private static final int SLICE_BYTES = 256 << 10;

  /**
   * A block is pushed for so many slices at most, since a later push would cross the follower's own
   * fetch. The newest followers may get none.
   */
  private static final int SLICES = 8;

  private static final class Follower {
    Route route;
    long sentBytes;
    long receivedBytes;
    long untilMs;

    Follower(Route route) {
      this.route = route;
    }

    boolean hasRoom() {
      return sentBytes - receivedBytes < WINDOW_BYTES;
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;

  /** By job and address, in the order in which they began to follow. */
  private final Map<Long, Map<String, Follower>> followers = new HashMap<>();

  public Pushes(EventLoop loop, Messenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
    messenger.on(Follow.class, this::follow);
    messenger.on(
        Unfollow.class,
        (from, m) -> followers.getOrDefault(m.job(), new HashMap<>()).remove(from.address()));
    messenger.onBroken(
        (address, refused) -> followers.values().forEach(all -> all.remove(address)));
  }

  /** The bytes are only lent. They leave after what the current task sends. */
  public void offer(BlockId id, ByteBuf bytes) {
    Map<String, Follower> all = followers.get(id.job());
    if (all != null
        && id.kind() == BlockId.Kind.OUTPUT
        && !id.isSubstitute()
        && bytes.readableBytes() <= MAX_BLOCK_BYTES) {
      List<Follower> ready = all.values().stream().filter(Follower::hasRoom).toList();
      ByteBuf kept = bytes.retainedSlice();
      loop.execute(() -> sendSlice(id, kept, ready.iterator(), SLICES));
    }
  }

  private void sendSlice(BlockId id, ByteBuf bytes, Iterator<Follower> rest, int slicesLeft) {
    long sizeBytes = bytes.readableBytes();
    for (int i = 0; i < SLICE_FOLLOWERS && i * sizeBytes < SLICE_BYTES && rest.hasNext(); i++) {
      Follower follower = rest.next();
      if (follower.hasRoom()) {
        follower.sentBytes += sizeBytes;
        messenger.send(follower.route, new Pushed(id, follower.sentBytes, bytes));
      }
    }
    if (rest.hasNext() && slicesLeft > 1) {
      loop.schedule(1, () -> sendSlice(id, bytes, rest, slicesLeft - 1));
    } else {
      bytes.release();
    }
  }

  private void follow(Route from, Follow message) {
    if (!followers.containsKey(message.job())) {
      loop.schedule(LEASE_MS, () -> dropLapsed(message.job()));
    }
    Follower follower =
        followers
            .computeIfAbsent(message.job(), job -> new LinkedHashMap<>())
            .computeIfAbsent(from.address(), address -> new Follower(from));
    long receivedBytes = message.receivedBytes();
    if (receivedBytes < follower.receivedBytes || receivedBytes > follower.sentBytes) {
      follower.sentBytes = receivedBytes; // The follower or this node has restarted its count.
    }
    follower.receivedBytes = receivedBytes;
    follower.route = from;
    // Lost pushes can keep the window shut. The lease is then not renewed, so the follower starts
    // afresh.
    if (follower.hasRoom()) {
      follower.untilMs = loop.millis() + LEASE_MS;
    }
  }

  private void dropLapsed(long job) {
    Map<String, Follower> all = followers.getOrDefault(job, new HashMap<>());
    all.values().removeIf(follower -> follower.untilMs <= loop.millis());
    if (all.isEmpty()) {
      followers.remove(job);
    } else {
      loop.schedule(LEASE_MS / 5, () -> dropLapsed(job));
    }
  }
}
