package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import takt.base.MessageCodec;
import takt.engine.log.Holdup;

/**
 * Merges records up a tree to the committer, and spreads the committer's records down it. The tree
 * follows the shuffle's routes, so it has at most as many levels as a shuffle has hops: one with
 * direct delivery, and up to four in a grid.
 */
public final class MergeTree {
  private final FrameTransport transport;
  private final ShuffleRoutes routes;

  public MergeTree(FrameTransport transport) {
    this.transport = transport;
    routes = transport.routes();
  }

  /**
   * Merges this worker's record with its children's and passes it on.
   *
   * @param merge also gets the slowest of the children's frames
   * @param atRoot called on the committer alone, with the whole tree's record
   */
  public <M extends Record> void gather(
      long key, Class<M> type, M own, BiFunction<List<M>, Holdup, M> merge, Consumer<M> atRoot) {
    collect(
        key,
        type,
        List.of(own),
        (all, slowest) -> {
          M merged = merge.apply(all, slowest);
          if (routes.isRoot()) {
            atRoot.accept(merged);
          } else {
            passUp(key, merged);
          }
        });
  }

  /**
   * Waits for the children's records, and gives them after this worker's own, with the slowest
   * frame.
   */
  public <M extends Record> void collect(
      long key, Class<M> type, List<M> own, BiConsumer<List<M>, Holdup> done) {
    transport.expect(
        key,
        routes.children(),
        arrived -> {
          List<M> all = new ArrayList<>(own);
          arrived.frames().forEach(frame -> all.add(MessageCodec.decode(type, frame.body())));
          done.accept(all, arrived.slowest());
        });
  }

  /** Sends a record to this worker's parent. Not for the root. */
  public void passUp(long key, Record value) {
    transport.send(routes.parent(), key, List.of(), MessageCodec.encode(value));
  }

  /** Sends a record to this worker's children. */
  public void spread(long key, Record value) {
    if (routes.children().length > 0) {
      byte[] body = MessageCodec.encode(value);
      for (int child : routes.children()) {
        transport.send(child, key, List.of(), body);
      }
    }
  }

  /** Waits for what the root spreads, and passes it on. Not for the root. */
  public <M extends Record> void await(long key, Class<M> type, Consumer<M> done) {
    transport.expect(
        key,
        new int[] {routes.parent()},
        arrived -> {
          M value = MessageCodec.decode(type, arrived.frames().iterator().next().body());
          spread(key, value);
          done.accept(value);
        });
  }

  /** Sets the handler of news, which may come twice or out of order. */
  public <M extends Record> void onNews(Class<M> type, Consumer<M> handler) {
    transport.onNews(body -> handler.accept(MessageCodec.decode(type, body)));
  }

  /**
   * Passes on news that replaces all before it, and ends the wait for it. Partners each tell one
   * member of a child, and swap those from turn to turn. So one that stands still keeps only every
   * other piece of news from anybody.
   *
   * @param turn a number that partners agree on, and that mostly rises by one
   */
  public void spreadNews(Record news, long turn) {
    transport.stopExpectingNews();
    if (routes.children().length > 0) {
      byte[] body = MessageCodec.encode(news);
      for (int child : routes.children()) {
        transport.sendNews(child, body, turn % 2 == 0 ? Reach.OWN_SIDE : Reach.OTHER_SIDE);
      }
    }
  }

  /** Says that more news is due, so that this worker asks if none comes. */
  public void expectNews() {
    if (!routes.isRoot()) {
      transport.expectNews(routes.parent());
    }
  }
}
