package takt.engine.publish;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import takt.base.Added;
import takt.base.Detour;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * The first of a sink's publishers hears how far each other one is, and tells them how far the sink
 * is whole. So a batch takes two messages for each, however many they are. News that is late is
 * asked for, directly and through another worker.
 */
final class PublisherPeers {
  /**
   * The rows that one of {@code shares} publishers has in the batches before {@code nextBatch} are
   * durable. From the first publisher, so are all others'.
   *
   * @param tips of its logs; only publisher 0 is told, since it stores them
   * @param asks whether the sender wants news in return
   * @param losses the most {@link AppendProgress#losses} that the sender has read
   * @param listedBefore the first batch that the sender does not know to be listed
   * @param logs how many the sink has for the sender; 0 from 0.4.0, whose sinks get no more
   */
  @Message(tag = 200)
  record News(
      long sink,
      int shares,
      int share,
      long nextBatch,
      List<LogAppender.End> tips,
      boolean asks,
      long losses,
      long listedBefore,
      @Added(5) int logs) {}

  private final Scope scope;
  private final Messenger messenger;
  private final long sink;
  private final int self;
  private final int logs;
  private final long[] nextBatches;
  private final Supplier<GatherPlan> stage;
  private final Supplier<List<LogAppender.End>> ownTips;
  private final Map<Integer, Detour> detours = new TreeMap<>();
  private final Relays relays;
  private long losses;
  private long listedBefore;

  PublisherPeers(
      Scope scope,
      Messenger messenger,
      long sink,
      PublisherSlot slot,
      Supplier<GatherPlan> stage,
      Supplier<List<LogAppender.End>> ownTips) {
    this.scope = scope;
    this.messenger = messenger;
    this.sink = sink;
    this.stage = stage;
    this.ownTips = ownTips;
    relays = new Relays(scope, messenger);
    self = slot.share();
    logs = slot.logs();
    nextBatches = new long[slot.shares()];
  }

  long nextBatch(int share) {
    return nextBatches[share];
  }

  /** Notes this publisher's progress, without a word to the others. */
  void reached(long nextBatch) {
    nextBatches[self] = nextBatch;
  }

  long listedBefore() {
    return listedBefore;
  }

  void listedBefore(long batch) {
    listedBefore = Math.max(listedBefore, batch);
  }

  void tellAll() {
    for (int share = 0; share < nextBatches.length; share++) {
      if (isPartner(share)) {
        News news = news(share, false);
        send(share, news);
        Route detour = detours.getOrDefault(share, Detour.NONE).at(scope.millis());
        if (detour != null) {
          messenger.send(detour, news);
        }
      }
    }
  }

  /** Asks its partners at its start, since they may have told all that they have to tell. */
  void greet() {
    for (int share = 0; share < nextBatches.length; share++) {
      if (isPartner(share)) {
        send(share, news(share, true));
      }
    }
  }

  /** Asks all others how their logs stand after so many losses. */
  void askAfter(long lossesSoFar) {
    losses = lossesSoFar;
    for (int share = 0; share < nextBatches.length; share++) {
      if (share != self) {
        ask(share);
      }
    }
  }

  void ask(int share) {
    News news = news(share, true);
    relays.sendBothWays(stage.get().workers().get(share), news);
    stage.get().partnerAt(share).ifPresent(other -> messenger.send(other, news));
  }

  /** False if the sender splits the logs otherwise, so that its news says nothing here. */
  boolean heard(Route from, News news) {
    if (news.shares() != nextBatches.length
        || news.share() == self
        || (news.logs() != 0 && news.logs() != logs)) {
      return false;
    }
    nextBatches[news.share()] = Math.max(nextBatches[news.share()], news.nextBatch());
    listedBefore(news.listedBefore());
    if (news.asks()) {
      messenger.send(from, news(news.share(), false));
      if (from.via() != null) {
        detours.put(news.share(), new Detour(from, scope.millis() + PublishTuning.DETOUR_MS));
      }
    }
    return true;
  }

  /** With pairs, a share has two publishers, and either one's word will do. */
  private void send(int share, News news) {
    messenger.send(stage.get().workers().get(share), news);
    stage.get().partnerAt(share).ifPresent(other -> messenger.send(other, news));
  }

  private boolean isPartner(int share) {
    return (share == 0) != (self == 0);
  }

  private News news(int to, boolean asks) {
    return new News(
        sink,
        nextBatches.length,
        self,
        nextBatches[self],
        to == 0 ? ownTips.get() : List.of(),
        asks,
        losses,
        listedBefore,
        logs);
  }
}
