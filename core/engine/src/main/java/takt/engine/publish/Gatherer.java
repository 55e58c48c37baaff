package takt.engine.publish;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Messenger.Route;
import takt.engine.job.JobRecord;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.GatherPlan.Sections;
import takt.engine.publish.SectionDealer.Part;
import takt.engine.publish.SectionDealer.Split;
import takt.engine.worker.host.LogFollowers.Host;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Splits blocks by log, once for all of a sink's owners, and sends each its sections. It does so
 * unasked for the blocks of its group, if it has one, as they are pushed here ahead of their
 * commit, and for any committed blocks that an owner asks about. It follows no log, and keeps
 * nothing that cannot be made again. Used on the loop.
 */
final class Gatherer {
  private static final Logger LOG = LoggerFactory.getLogger(Gatherer.class);

  private record Key(GatherPlan.Blocks of, long from) {}

  /** Blocks that take several instalments, and their checksum. */
  private record Large(GatherPlan.Blocks of, List<byte[]> rows, long content) {}

  private record Made(Split split, GatherPlan.Instalment part) {}

  /** One instalment of a set of blocks, and those who want its sections. */
  private final class Gathering {
    final Scope lifetime = scope.child();
    final GatherPlan.Blocks of;
    final long from;
    final Map<Route, Integer> waiting = new LinkedHashMap<>();
    final Map<Route, Long> sentAtMs = new LinkedHashMap<>();
    final Map<Route, Long> passes = new LinkedHashMap<>();
    long wantedAtMs;
    @Nullable Made result;

    Gathering(Key key) {
      of = key.of();
      from = key.from();
    }

    long sizeBytes() {
      if (result != null) {
        return result.split().sizeBytes();
      }
      return from == 0 ? of.sizeBytes() : openLogs.mostSplitBytes();
    }

    /** An ask of a further pass has not crossed the answer to the one before. */
    void askedInPass(Route by, long pass) {
      Long before = passes.put(by, pass);
      if (before != null && before != pass) {
        sentAtMs.remove(by);
      }
    }

    void serve(Route to, int share) {
      wantedAtMs = scope.millis();
      Made made = result;
      Long sentAt = sentAtMs.get(to);
      if (made == null) {
        waiting.put(to, share);
      } else if (sentAt == null || scope.millis() - sentAt >= PublishTuning.CROSSING_MS) {
        sentAtMs.put(to, scope.millis());
        List<GatherPlan.Section> own =
            made.split().sections().stream()
                .filter(each -> stage.slot().shareOf(each.log()) == share)
                .toList();
        host.messenger()
            .send(
                to,
                new Sections(
                    stage.sink(),
                    stage.terms(),
                    share,
                    of,
                    made.part(),
                    made.split().counts(),
                    own));
      }
    }

    void fetch() {
      Large held = large;
      if (held != null && held.of().equals(of)) {
        split(held.rows(), held::content);
        return;
      }
      byte[][] rows = new byte[of.refs().size()][];
      Runnable one = Countdown.of(rows.length, () -> split(List.of(rows)));
      for (int i = 0; i < rows.length; i++) {
        int index = i;
        lifetime.fetch(
            host.blocks(),
            of.refs().get(i),
            bytes -> {
              rows[index] = ByteBufUtil.getBytes(bytes);
              one.run();
            });
      }
    }

    void split(List<byte[]> rows) {
      split(rows, () -> checksum(rows));
    }

    void split(List<byte[]> rows, LongSupplier content) {
      int parts = from == 0 ? openLogs.threadsToSplit(of.sizeBytes()) : 1;
      if (parts == 1) {
        make(rows, content, thread -> thread.split(of.batch(), of.spread(), rows, from));
        return;
      }
      Part[] made = new Part[parts];
      Runnable one =
          Countdown.of(
              parts,
              () -> {
                Split all = Part.join(List.of(made));
                if (all.next() == GatherPlan.END) {
                  finish(new Made(all, new GatherPlan.Instalment(0, GatherPlan.END, 0)));
                } else {
                  make(rows, content, thread -> all);
                }
              });
      for (int i = 0; i < parts; i++) {
        int index = i;
        SinkThread thread = openLogs.nextThread();
        thread.run(
            lifetime,
            () -> thread.dealer(of.batch(), of.spread()).splitPart(rows, index, parts),
            part -> {
              made[index] = part;
              one.run();
            },
            this::refuse);
      }
    }

    void make(List<byte[]> rows, LongSupplier content, Function<SinkThread, Split> splitting) {
      SinkThread thread = openLogs.nextThread();
      thread.run(
          lifetime,
          () -> {
            Split split = splitting.apply(thread);
            boolean isAll = from == 0 && split.next() == GatherPlan.END;
            return new Made(
                split,
                new GatherPlan.Instalment(from, split.next(), isAll ? 0 : content.getAsLong()));
          },
          made -> {
            if (!made.part().isAll()) {
              hold(new Large(of, rows, made.part().content()));
            }
            finish(made);
          },
          this::refuse);
    }

    /**
     * What cannot be split is left to the owners, who report it if it is ever committed. The
     * refusal is not kept, since the next try may succeed.
     */
    void refuse(Throwable cause) {
      LOG.debug("Blocks of batch {} were not split", of.batch(), cause);
      finish(new Made(Split.NONE, new GatherPlan.Instalment(from, GatherPlan.END, 0)));
      forgetIf(this::equals);
    }

    void finish(Made made) {
      heldBytes -= sizeBytes();
      result = made;
      heldBytes += sizeBytes();
      waiting.forEach(this::serve);
      waiting.clear();
    }
  }

  private final Scope scope;
  private final Host host;
  private final OpenLogs openLogs;
  private final GatherPlan stage;
  private final PushedGroups pushed;
  private final List<Blocks.Request> subscriptions = new ArrayList<>();

  /** The oldest first. */
  private final Map<Key, Gathering> gatherings = new LinkedHashMap<>();

  private long heldBytes;

  /** The last such blocks, so that they are fetched once. */
  private @Nullable Large large;

  /** The batch that an owner last asked about, and when. */
  private long askedBatch = Long.MAX_VALUE;

  private long askedAtMs;

  Gatherer(Scope parent, Host host, JobRecord job, OpenLogs openLogs, GatherPlan stage) {
    scope = parent.child();
    this.host = host;
    this.openLogs = openLogs;
    this.stage = stage;
    pushed = new PushedGroups(openLogs.mostSplitBytes() / 2, this::gatherEarly);
    scope.every(Intervals.SLOW_LOOK_MS, this::forgetUnwanted);
    int group = stage.ownGroup();
    if (group < 0) {
      return;
    }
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
  }

  void heard(Route from, GatherPlan.Ask ask) {
    if (ask.terms() != stage.terms()) {
      return;
    }
    if (stage.groupOf(ask.of().refs().get(0)) == stage.ownGroup()) {
      pushed.learn(ask);
    }
    askedBatch = ask.of().batch();
    askedAtMs = scope.millis();
    Key key = new Key(ask.of(), ask.from());
    Gathering gathering = gatherings.get(key);
    if (gathering == null && (gathering = begin(key)) != null) {
      gathering.fetch();
    }
    if (gathering != null) {
      gathering.askedInPass(from, ask.pass());
      gathering.serve(from, ask.share());
    }
  }

  void close() {
    scope.close();
    subscriptions.forEach(Blocks.Request::cancel);
  }

  private void gatherEarly(long batch, long records, Map<BlockRef, byte[]> blocks) {
    if (batch - PublishTuning.MOST_STEPS > askedBatch
        && scope.millis() - askedAtMs < PublishTuning.SPLIT_KEPT_MS) {
      return; // The owners are too far behind to keep these sections until their turn.
    }
    var of =
        new GatherPlan.Blocks(
            batch, openLogs.usualSpread(batch, records), List.copyOf(blocks.keySet()));
    Key key = new Key(of, 0);
    Gathering gathering = gatherings.get(key);
    if (gathering == null && (gathering = begin(key)) != null) {
      gathering.split(of.refs().stream().map(blocks::get).toList());
    }
    for (int share = 0; gathering != null && share < stage.slot().shares(); share++) {
      gathering.serve(Route.to(stage.workers().get(share)), share);
      Optional<String> partner = stage.partnerAt(share);
      if (partner.isPresent() && stage.partnerAt(stage.slot().share()).isEmpty()) {
        gathering.serve(Route.to(partner.get()), share);
      }
    }
  }

  /** Null if those under way take all the room. An owner then asks again. */
  private @Nullable Gathering begin(Key key) {
    long limitBytes = PublishTuning.SPLITS_HELD * openLogs.mostSplitBytes();
    for (var all = gatherings.values().iterator(); all.hasNext() && heldBytes > limitBytes; ) {
      Gathering oldest = all.next();
      if (oldest.result != null) {
        heldBytes -= oldest.sizeBytes();
        all.remove();
      }
    }
    if (heldBytes > limitBytes) {
      return null;
    }
    Gathering gathering = new Gathering(key);
    gatherings.put(key, gathering);
    heldBytes += gathering.sizeBytes();
    return gathering;
  }

  /** Instalments of the blocks as they were before would have an owner start again and again. */
  private void hold(Large blocks) {
    large = blocks;
    forgetIf(
        each ->
            each.result != null
                && each.result.part().content() != blocks.content()
                && each.of.equals(blocks.of()));
  }

  private void forgetIf(Predicate<Gathering> isOver) {
    for (var all = gatherings.values().iterator(); all.hasNext(); ) {
      Gathering each = all.next();
      if (isOver.test(each)) {
        each.lifetime.close();
        heldBytes -= each.sizeBytes();
        all.remove();
      }
    }
  }

  private void forgetUnwanted() {
    forgetIf(each -> scope.millis() - each.wantedAtMs >= PublishTuning.SPLIT_KEPT_MS);
    Large held = large;
    if (held != null && gatherings.keySet().stream().noneMatch(key -> key.of().equals(held.of()))) {
      large = null;
    }
  }

  private static long checksum(List<byte[]> blocks) {
    CRC32C crc = new CRC32C();
    blocks.forEach(crc::update);
    return crc.getValue();
  }
}
