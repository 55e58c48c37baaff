package takt.engine.recompute;

import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import takt.base.MessageCodec;
import takt.engine.code.CodeLoading;
import takt.engine.commit.IndexParts;
import takt.engine.job.Code;
import takt.engine.job.CodeArchive;
import takt.engine.job.EarlierValues;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.log.CheckpointShards;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.migrations.LoneLosses;
import takt.engine.policy.RecomputeTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Members;
import takt.engine.protocol.PlaceMembers;
import takt.engine.recompute.RecomputeMessages.Invite;
import takt.engine.recompute.RecomputeMessages.Outcome;
import takt.engine.recompute.RecomputeMessages.Round;
import takt.engine.recompute.RecomputeMessages.Save;
import takt.engine.recompute.RecomputeMessages.Sum;
import takt.engine.recompute.RecomputeMessages.Trouble;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.MergeTree;
import takt.engine.shuffle.Shuffle;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.shuffle.ShuffleRoutes;
import takt.runtime.JobFailedException;
import takt.runtime.ShuffleBuffer;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.client.BlockClient;
import takt.store.placement.Shelves;

/**
 * One worker's part in a recomputation. It loads its key groups, and then runs the rounds that come
 * down the tree: a shuffle after each stage, and a last one that takes rows to the worker which
 * stores their block. Frames have the number of their round in the place of a batch.
 */
final class RecomputePart {
  private record Silence(long sinceMs, long lastMs) {}

  private final RecomputeContext recomputeContext;
  private final Scope scope;
  private final JobRecord job;
  private final FrameTransport transport;
  private final MergeTree tree;
  private final RecomputeThread thread;
  private final RecomputePuts puts;
  private final Consumer<Trouble> onTrouble;
  private final Set<BlockId> awaited = new HashSet<>();
  private final Map<Integer, Silence> silences = new HashMap<>();

  /** What this round has sent. Peers may ask for it again until the next one. */
  private final List<ShuffleBuffer> sent = new ArrayList<>();

  private final List<ShuffleBuffer> rows = new ArrayList<>();
  private final List<CodeLoading> codes = new ArrayList<>();
  private Consumer<Outcome> atRoot = outcome -> {};
  private Map<BlockId, byte[]> unconfirmed = Map.of();

  /** The history of the parameters for this round's batches. */
  private List<Parameter> values = List.of();

  private @Nullable Scope codeScope;
  private int revision = -1;
  private long round;
  private int stages;
  private TrialMessages.@Nullable Counts counts;
  private int chunksMade;

  /**
   * @param hasRoomFor hears how many bytes the state takes here
   */
  RecomputePart(
      RecomputeContext recomputeContext,
      Invite invite,
      int seat,
      LongPredicate hasRoomFor,
      Consumer<Trouble> onTrouble) {
    this.recomputeContext = recomputeContext;
    this.onTrouble = onTrouble;
    job = invite.job();
    scope =
        new Scope(recomputeContext.world())
            .containing(
                defect -> onTrouble.accept(RecomputeThread.broken(recomputeContext, defect)))
            .catching(
                e ->
                    onTrouble.accept(
                        new Trouble(Trouble.Kind.INPUT, "its replay fails: " + e.getMessage(), 0)));
    AttemptLayout layout = MessageCodec.unpack(AttemptLayout.class, invite.layout());
    ShuffleRoutes routes = new ShuffleRoutes(layout, seat);
    transport =
        new FrameTransport(
            new FrameTransport.Setting(
                scope,
                recomputeContext.messenger(),
                recomputeContext.clock(),
                job,
                recomputeContext.roster(),
                routes,
                new PlaceMembers(Members.single(layout.places()), seat),
                recomputeContext.wholeFrameBytes(),
                this::doubt));
    tree = new MergeTree(transport);
    puts = new RecomputePuts(scope, recomputeContext.blocks());
    RecomputeLanes lanes =
        new RecomputeLanes(
            invite,
            layout,
            seat,
            recomputeContext.world().allocator(),
            recomputeContext.stateRoom(),
            recomputeContext.clock()::millis,
            scope);
    thread =
        new RecomputeThread(
            scope, recomputeContext, job.spec().name(), lanes, hasRoomFor, onTrouble);
    new LossWatch(
        scope,
        recomputeContext.blocks(),
        id ->
            awaited.contains(id)
                || job.earlierValues().stream().anyMatch(block -> block.id().equals(id))
                || (id.job() == job.id() && id.kind() == BlockId.Kind.CODE),
        onTrouble);
    scope.execute(
        () -> {
          awaitRound();
          use(invite.revision(), invite.base().batch(), () -> load(invite.chunks()));
        });
  }

  FrameTransport transport() {
    return transport;
  }

  /** On the leader's worker: gets the whole team's outcome of each round. */
  void atRoot(Consumer<Outcome> listener) {
    atRoot = listener;
  }

  /** On the leader's worker: starts the next round, once the last has had its outcome. */
  void lead(Round next) {
    scope.run(
        () -> {
          tree.spread(FrameKeys.carry(round + 1), next);
          run(next);
        });
  }

  /** Runs a task unless this part has ended. */
  void guard(Runnable task) {
    scope.run(task);
  }

  void close() {
    if (scope.isOpen()) {
      scope.close();
      transport.close();
      puts.close();
      ShuffleBuffers.release(sent);
      unconfirmed = Map.of();
      List<CodeLoading> loaded = List.copyOf(codes);
      thread.close(() -> loaded.forEach(CodeLoading::close));
    }
  }

  private void doubt(int seat, boolean silent) {
    if (silent) {
      long nowMs = scope.millis();
      Silence before = silences.get(seat);
      long sinceMs =
          before == null || nowMs - before.lastMs() > RecomputeTuning.DOUBT_GAP_MS
              ? nowMs
              : before.sinceMs();
      silences.put(seat, new Silence(sinceMs, nowMs));
      if (nowMs - sinceMs >= RecomputeTuning.SILENT_MS) {
        String why = recomputeContext.roster().get().member(seat).id() + " does not answer";
        scope.execute(() -> onTrouble.accept(new Trouble(Trouble.Kind.OTHER_WORKERS, why, seat)));
      }
    }
  }

  /** Goes on after a batch with a revision of the code, which is loaded if it is another. */
  private void use(int number, long afterBatch, Runnable then) {
    if (number == revision) {
      then.run();
      return;
    }
    revision = number;
    CodeArchive.find(
        scope,
        recomputeContext.blocks(),
        job,
        number,
        found ->
            found.ifPresentOrElse(
                code -> loadCode(code, afterBatch, then),
                () ->
                    onTrouble.accept(new Trouble(Trouble.Kind.DISKS, Rerun.forgotten(number), 0))));
  }

  private void loadCode(Code code, long afterBatch, Runnable then) {
    if (codeScope != null) {
      codeScope.close();
    }
    codeScope = scope.child();
    codes.add(
        new CodeLoading(
            codeScope,
            recomputeContext.blocks(),
            recomputeContext.loader(),
            job.spec().with(code),
            loaded -> switchTo(loaded, afterBatch, then),
            why -> onTrouble.accept(new Trouble(Trouble.Kind.OTHER_WORKERS, why, -1))));
  }

  private void switchTo(LoadedJob code, long afterBatch, Runnable then) {
    thread.run(
        List.of(),
        lanes -> {
          lanes.use(code, afterBatch);
          return true;
        },
        switched -> {
          while (codes.size() > 1) {
            codes.remove(0).close();
          }
          then.run();
        });
  }

  private void load(List<BlockRef> chunks) {
    Map<Integer, Deque<BlockRef>> byFetcher = new TreeMap<>();
    Map<Integer, Integer> fetcherOfGroup = new HashMap<>();
    for (BlockRef chunk : chunks) {
      fetcherOfGroup.putIfAbsent(
          groupOf(chunk), fetcherOfGroup.size() % RecomputeTuning.OPEN_CHUNKS);
      byFetcher
          .computeIfAbsent(fetcherOfGroup.get(groupOf(chunk)), unused -> new ArrayDeque<>())
          .add(chunk);
    }
    Runnable one = Countdown.of(byFetcher.size(), () -> report(List.of()));
    byFetcher.values().forEach(some -> loadInOrder(some, one));
  }

  private void loadInOrder(Deque<BlockRef> chunks, Runnable done) {
    BlockRef chunk = chunks.poll();
    if (chunk == null) {
      done.run();
      return;
    }
    awaited.add(chunk.id());
    scope.fetch(
        recomputeContext.blocks(),
        chunk,
        bytes -> {
          awaited.remove(chunk.id());
          thread.run(
              List.of(new ShuffleBuffer(0, bytes)),
              lanes -> {
                lanes.state.restore(groupOf(chunk), bytes);
                return true;
              },
              restored -> loadInOrder(chunks, done));
        });
  }

  private static int groupOf(BlockRef chunk) {
    return Shelves.groupOf(chunk.id().shelf());
  }

  /** A worker always waits for its parent, so that it notices when the recomputation has gone. */
  private void awaitRound() {
    if (!transport.routes().isRoot()) {
      tree.await(FrameKeys.carry(round + 1), Round.class, this::run);
    }
  }

  private void run(Round next) {
    transport.forgetThrough(FrameKeys.receipt(round++));
    ShuffleBuffers.release(sent);
    sent.clear();
    rows.clear();
    if (unconfirmed.values().stream().anyMatch(rows -> rows.length > BlockClient.MAX_BLOCK_BYTES)) {
      throw new JobFailedException("the rows of one of its blocks no longer fit a block");
    }
    unconfirmed.forEach(
        (id, bytes) -> {
          if (id.batch() <= next.confirmedThrough()) {
            puts.put(id, Unpooled.wrappedBuffer(bytes));
          }
        });
    unconfirmed = Map.of();
    awaitRound();
    Save save = next.saveAfter();
    if (save != null) {
      thread.run(
          List.of(),
          lanes -> {
            lanes.state.beginCheckpoint(save.batch());
            return true;
          },
          begun -> save(save));
    } else if (next.batches().isEmpty()) {
      report(List.of());
    } else {
      Manifest first = next.batches().get(0);
      EarlierValues.find(
          scope,
          recomputeContext.blocks(),
          job,
          first.batch(),
          next.batches().get(next.batches().size() - 1).lastBatch(),
          found -> {
            values = found;
            Runnable begin = () -> runStage(next, 0, List.of());
            TrialMessages.Pass pass = next.pass();
            if (pass == null || pass.isFirst()) {
              use(first.revision(), first.batch() - 1, begin);
            } else {
              thread.run(
                  List.of(),
                  lanes -> lanes.undoFirstPass(),
                  afterBatch -> use(pass.variant().revision(), afterBatch, begin));
            }
          });
    }
  }

  private void runStage(Round its, int stage, List<ShuffleBuffer> input) {
    boolean splits =
        stage > 0
            && its.keepsRows()
            && its.batches().stream().anyMatch(manifest -> manifest.splitKeys().length > 0);
    List<Parameter> history = values;
    RecomputeThread.Task<RecomputeLanes.Made> task =
        lanes -> {
          if (stage == 0) {
            lanes.begin(its, history);
          }
          return lanes.run(stage, false, input);
        };
    compute(
        input,
        task,
        made -> {
          stages = made.stages();
          if (splits) {
            runSecondRound(its, stage, made);
          } else {
            stageDone(its, stage, made.forNext());
          }
        });
  }

  private void runSecondRound(Round its, int stage, RecomputeLanes.Made first) {
    Shuffle.exchangeBundles(
        transport,
        FrameKeys.shuffle(round, stage, true),
        first.handedOut(),
        false,
        shares ->
            compute(
                shares.shuffleBuffers(),
                lanes -> lanes.run(stage, true, shares.shuffleBuffers()),
                second -> {
                  List<ShuffleBuffer> both = new ArrayList<>(first.forNext());
                  both.addAll(second.forNext());
                  stageDone(its, stage, both);
                }));
  }

  private void compute(
      List<ShuffleBuffer> input,
      RecomputeThread.Task<RecomputeLanes.Made> task,
      Consumer<RecomputeLanes.Made> done) {
    thread.run(
        input,
        task,
        made -> {
          sent.addAll(made.all());
          rows.addAll(made.rows());
          done.accept(made);
        },
        made -> ShuffleBuffers.release(made.all()));
  }

  private void stageDone(Round its, int stage, List<ShuffleBuffer> forNext) {
    if (stage + 1 < stages) {
      shuffle(stage + 1, forNext, input -> runStage(its, stage + 1, input));
    } else if (its.keepsRows()) {
      shuffle(stage + 1, List.copyOf(rows), this::finish);
    } else {
      finish(List.of());
    }
  }

  private void shuffle(
      int toStage, List<ShuffleBuffer> bundles, Consumer<List<ShuffleBuffer>> done) {
    Shuffle.exchangeBundles(
        transport,
        FrameKeys.shuffle(round, toStage, false),
        bundles,
        false,
        got -> done.accept(got.shuffleBuffers()));
  }

  private void finish(List<ShuffleBuffer> ownRows) {
    thread.run(
        ownRows,
        lanes -> Map.entry(lanes.finish(ownRows), lanes.endPass()),
        ended -> {
          counts = ended.getValue().orElse(null);
          LoneLosses.settle(
              scope, recomputeContext.blocks(), thread, ended.getKey(), this::settled);
        });
  }

  private void settled(RecomputeLanes.Finished finished) {
    unconfirmed = finished.blocks();
    report(finished.sums());
  }

  private void save(Save save) {
    thread.run(
        List.of(),
        lanes -> lanes.state.continueCheckpoint(),
        chunks -> {
          for (ShuffleBuffer chunk : chunks) {
            int shelf = Shelves.ofGroup(chunk.lane(), save.side());
            puts.put(
                new BlockId(
                    job.id(),
                    job.fence(),
                    BlockId.Kind.CHECKPOINT,
                    save.batch(),
                    shelf,
                    chunksMade++),
                chunk.bytes());
          }
          if (chunks.isEmpty()) {
            report(List.of());
          } else {
            puts.whenAtMost(RecomputeTuning.OPEN_CHUNKS, () -> save(save));
          }
        },
        ShuffleBuffers::release);
  }

  private void report(List<Sum> sums) {
    puts.whenAtMost(
        0,
        () ->
            tree.gather(
                FrameKeys.receipt(round),
                Outcome.class,
                new Outcome(
                    sums,
                    chunksMade == 0
                        ? Outcome.NO_CHUNKS
                        : IndexParts.of(puts.chunks(), CheckpointShards.ALL),
                    counts),
                (all, slowest) -> Outcome.merge(all),
                outcome -> atRoot.accept(outcome)));
  }
}
