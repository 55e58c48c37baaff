package takt.engine.publish;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Logs.Spread;
import takt.base.Messenger.Route;
import takt.engine.job.JobRecord;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.OpenLogs.Split;
import takt.engine.publish.Stage.Sections;
import takt.engine.worker.host.LogFollowers.Host;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Splits blocks by log, once for all of a sink's owners, and sends each its sections. It does so
 * unasked for the blocks of its group, as they are pushed here ahead of their commit, and for any
 * committed blocks that an owner asks about. It follows no log, and keeps nothing that cannot be
 * made again. Used on the loop.
 */
final class Gatherer {
  private static final Logger LOG = LoggerFactory.getLogger(Gatherer.class);

  private record Key(long batch, Spread spread, Set<BlockRef> refs) {}

  /** One set of blocks, and those who want its sections. */
  private final class Gathering {
    final Scope lifetime = scope.child();
    final Stage.Blocks of;
    final Map<Route, Integer> waiting = new LinkedHashMap<>();
    final Map<Route, Long> sentAtMs = new LinkedHashMap<>();
    long wantedAtMs;
    @Nullable Split split;

    Gathering(Stage.Blocks of) {
      this.of = of;
    }

    long sizeBytes() {
      return split == null ? of.sizeBytes() : split.sizeBytes();
    }

    void serve(Route to, int share) {
      wantedAtMs = scope.millis();
      Split made = split;
      Long sentAt = sentAtMs.get(to);
      if (made == null) {
        waiting.put(to, share);
      } else if (sentAt == null || scope.millis() - sentAt >= PublishTuning.CROSSING_MS) {
        sentAtMs.put(to, scope.millis());
        List<Stage.Section> own =
            made.sections().stream()
                .filter(each -> stage.slot().shareOf(each.log()) == share)
                .toList();
        host.messenger()
            .send(to, new Sections(stage.sink(), stage.terms(), share, of, made.counts(), own));
      }
    }

    void fetch() {
      List<byte[]> rows = new ArrayList<>();
      Runnable one = Countdown.of(of.refs().size(), () -> split(rows));
      for (BlockRef block : of.refs()) {
        lifetime.fetch(
            host.blocks(),
            block,
            bytes -> {
              rows.add(ByteBufUtil.getBytes(bytes));
              one.run();
            });
      }
    }

    /** What cannot be split is left to the owners, who report it if it is ever committed. */
    void split(List<byte[]> rows) {
      OpenLogs.Bench bench = openLogs.benches(1).get(0);
      bench.run(
          lifetime,
          () -> bench.split(of.spread(), rows),
          this::finish,
          cause -> {
            LOG.debug("Blocks of batch {} were not split", of.batch(), cause);
            finish(Split.NONE);
          });
    }

    void finish(Split made) {
      heldBytes -= sizeBytes();
      split = made;
      heldBytes += sizeBytes();
      waiting.forEach(this::serve);
      waiting.clear();
    }
  }

  private final Scope scope;
  private final Host host;
  private final OpenLogs openLogs;
  private final Stage stage;
  private final PushedGroups pushed;
  private final List<Blocks.Request> subscriptions = new ArrayList<>();

  /** The oldest first. */
  private final Map<Key, Gathering> gatherings = new LinkedHashMap<>();

  private long heldBytes;

  Gatherer(Scope parent, Host host, JobRecord job, OpenLogs openLogs, Stage stage) {
    scope = parent.child();
    this.host = host;
    this.openLogs = openLogs;
    this.stage = stage;
    pushed = new PushedGroups(openLogs.mostSplitBytes() / 2, this::gatherEarly);
    int group = stage.ownGroup();
    subscriptions.add(host.blocks().expect(job.id(), seat -> stage.groupOfSeat(seat) == group));
    // An iterative job's blocks number batches otherwise than its outputs do.
    if (!job.mode().iterates()) {
      subscriptions.add(
          host.blocks()
              .onPush(
                  job.id(),
                  (block, rows) -> {
                    if (stage.groupOf(block) == group) {
                      scope.run(() -> pushed.add(block, rows));
                    }
                  }));
    }
    scope.every(Intervals.SLOW_LOOK_MS, this::forgetUnwanted);
  }

  void heard(Route from, Stage.Ask ask) {
    if (ask.terms() != stage.terms()) {
      return;
    }
    if (stage.groupOf(ask.of().refs().get(0)) == stage.ownGroup()) {
      pushed.learn(ask);
    }
    Gathering gathering = gatherings.get(keyOf(ask.of()));
    if (gathering == null && (gathering = begin(ask.of())) != null) {
      gathering.fetch();
    }
    if (gathering != null) {
      gathering.serve(from, ask.share());
    }
  }

  void close() {
    scope.close();
    subscriptions.forEach(Blocks.Request::cancel);
  }

  private void gatherEarly(long batch, long records, Map<BlockRef, byte[]> blocks) {
    var of =
        new Stage.Blocks(batch, openLogs.usualSpread(batch, records), List.copyOf(blocks.keySet()));
    Gathering gathering = gatherings.get(keyOf(of));
    if (gathering == null && (gathering = begin(of)) != null) {
      gathering.split(List.copyOf(blocks.values()));
    }
    for (int share = 0; gathering != null && share < stage.slot().shares(); share++) {
      gathering.serve(Route.to(stage.workers().get(share)), share);
    }
  }

  /** Null if those under way take all the room. An owner then asks again. */
  private @Nullable Gathering begin(Stage.Blocks of) {
    long limitBytes = PublishTuning.SPLITS_HELD * openLogs.mostSplitBytes();
    for (var all = gatherings.values().iterator(); all.hasNext() && heldBytes > limitBytes; ) {
      Gathering oldest = all.next();
      if (oldest.split != null) {
        heldBytes -= oldest.sizeBytes();
        all.remove();
      }
    }
    if (heldBytes > limitBytes) {
      return null;
    }
    Gathering gathering = new Gathering(of);
    gatherings.put(keyOf(of), gathering);
    heldBytes += gathering.sizeBytes();
    return gathering;
  }

  private void forgetUnwanted() {
    for (var all = gatherings.values().iterator(); all.hasNext(); ) {
      Gathering each = all.next();
      if (scope.millis() - each.wantedAtMs >= PublishTuning.SPLIT_KEPT_MS) {
        each.lifetime.close();
        heldBytes -= each.sizeBytes();
        all.remove();
      }
    }
  }

  private static Key keyOf(Stage.Blocks blocks) {
    return new Key(blocks.batch(), blocks.spread(), new HashSet<>(blocks.refs()));
  }
}
