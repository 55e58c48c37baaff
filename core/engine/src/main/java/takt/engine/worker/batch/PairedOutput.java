package takt.engine.worker.batch;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Message;
import takt.engine.commit.Hedge;
import takt.engine.commit.PartnerNews;
import takt.engine.log.Holdup;
import takt.engine.policy.LagTuning;
import takt.engine.policy.PairTuning;
import takt.engine.protocol.Milestone;
import takt.runtime.codec.Hashes;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Gets a durable block for each batch of a paired place. The member that has the rows first stores
 * them, and its partner only if that is late. The one that stored the last block has a head start,
 * so that both seldom begin together. A put that is late is made again on other holders, so no
 * stall of a few machines holds up a batch.
 */
final class PairedOutput {
  /** Tells the partner that this member has begun to store a batch's rows. */
  @Message(tag = 640)
  record Storing(long batch) {}

  /** A batch whose rows this member has, and no block. */
  private final class Rows {
    final BatchSums sums;
    final Consumer<List<BlockRef>> done;
    final List<BlockId> puts = new ArrayList<>();
    final long turn;
    final long digest;
    @Nullable ByteBuf bytes;
    EventLoop.Timer next = EventLoop.Timer.NONE;

    Rows(BatchSums sums, long turn, Consumer<List<BlockRef>> done) {
      this.sums = sums;
      this.turn = turn;
      this.done = done;
      // A job of one stage has no levels, but there a place's rows follow from its own input.
      long[] words = {context.basis.at(sums.batch), sums.made.digests().input()};
      digest = Hashes.of(sums.outputDigest(), words, 0, words.length);
    }

    /** Stores them, or waits for the partner if that has begun to. */
    void claim() {
      if (sums.batch <= partnerStores || context.members.isJoining(context.seat)) {
        next = context.scope.after(waitMs(), this::put);
      } else {
        context.transport.toPartner(new Storing(sums.batch));
        put();
      }
    }

    void put() {
      ByteBuf all = bytes != null ? bytes : sums.takeRows(context.scope.world().allocator());
      bytes = all;
      int shelf = shelfBeside(puts, turn);
      if (puts.stream().anyMatch(earlier -> earlier.shelf() == shelf)) {
        return;
      }
      int index = BlockId.indexOfMember(context.place, context.seat);
      BlockId id = context.blockId(BlockId.Kind.OUTPUT, sums.batch, shelf, index);
      long startedMs = context.scope.millis();
      puts.add(id);
      if (puts.size() < PairTuning.MOST_PUTS) {
        next = context.scope.after(waitMs(), this::put);
      }
      context.puts.put(
          id,
          all.retainedDuplicate(),
          context.scope.guarded(block -> stored(block, context.scope.millis() - startedMs)),
          block -> {});
    }

    void stored(BlockRef block, long tookMs) {
      if (open.containsKey(sums.batch)) {
        hedge.took(tookMs);
        leads = true;
        lastStored = Math.max(lastStored, sums.batch);
        context.partner.stored(new PartnerNews.Stored(block, digest, tookMs));
        sums.took(context.holdup(Holdup.Kind.STORE, tookMs, sums.stages() - 1));
        finish(List.of(block));
      }
    }

    void finish(List<BlockRef> blocks) {
      open.remove(sums.batch);
      release();
      puts.forEach(context.puts::cancelUnlessDurable);
      sums.passed(Milestone.STORED, context.sinceCloseMs(sums.batch));
      done.accept(blocks);
    }

    void release() {
      next.cancel();
      sums.releaseRows();
      if (bytes != null) {
        bytes.release();
        bytes = null;
      }
    }
  }

  private final AttemptContext context;
  private final Hedge hedge = new Hedge();

  /** These two hold only batches that are not committed, so the window bounds them. */
  private final NavigableMap<Long, Rows> open = new TreeMap<>();

  private final NavigableMap<Long, PartnerNews.Stored> ofPartner = new TreeMap<>();
  private long committed;

  /** Whether this member has the head start. */
  private boolean leads;

  private long lastStored = Long.MIN_VALUE;
  private long partnerStores = Long.MIN_VALUE;

  PairedOutput(AttemptContext context) {
    this.context = context;
    committed = context.start.committed().batch();
    leads = context.members.isFirst();
    context.transport.onPartner(
        Storing.class, its -> partnerStores = Math.max(partnerStores, its.batch()));
  }

  /**
   * Calls back, perhaps at once, with the batch's block, or with none if it is committed already.
   *
   * @param turn the same for the batches that should share their holders
   */
  void store(BatchSums sums, long turn, Consumer<List<BlockRef>> done) {
    Rows rows = new Rows(sums, turn, done);
    open.put(sums.batch, rows);
    PartnerNews.Stored theirs = ofPartner.remove(sums.batch);
    if (sums.batch <= committed) {
      rows.finish(List.of());
    } else if (theirs != null && theirs.digest() == rows.digest) {
      rows.finish(List.of(theirs.block()));
    } else if (leads || sums.batch <= partnerStores) {
      rows.claim();
    } else {
      rows.next = context.scope.after(hedge.headStartMs(), rows::claim);
    }
  }

  void heard(PartnerNews.Stored theirs) {
    long batch = theirs.block().id().batch();
    if (batch <= committed || theirs.block().id().place() != context.place) {
      return;
    }
    hedge.took(theirs.tookMs());
    leads = batch <= lastStored && context.members.isFirst();
    Rows rows = open.get(batch);
    if (rows == null) {
      ofPartner.put(batch, theirs);
    } else if (theirs.digest() == rows.digest) {
      rows.finish(List.of(theirs.block()));
    }
  }

  void committed(long batch) {
    committed = Math.max(committed, batch);
    ofPartner.headMap(batch, true).clear();
    List.copyOf(open.headMap(batch, true).values()).forEach(rows -> rows.finish(List.of()));
  }

  void close() {
    open.values().forEach(Rows::release);
    open.clear();
  }

  private long waitMs() {
    long sinceMs = context.node.clock().millis() - LagTuning.BEHIND_MS;
    return hedge.waitMs(context.job.isBehind(committed, sinceMs));
  }

  /**
   * The shelf that shares the fewest holders with earlier puts. The partner counts among them,
   * since this member's block matters most while that one stands still.
   */
  private int shelfBeside(List<BlockId> earlier, long turn) {
    Blocks blocks = context.node.blocks();
    Set<Integer> shunned = new HashSet<>(List.of(context.members.partner()));
    earlier.forEach(id -> IntStream.of(blocks.holders(id.shelf())).forEach(shunned::add));
    shunned.remove(context.seat);
    int best = 0;
    long fewest = Long.MAX_VALUE;
    for (int ahead = 0; ahead < PairTuning.SHELVES_TRIED && fewest > 0; ahead++) {
      int shelf = blocks.shelfOf(context.seat, turn + ahead);
      long shared = IntStream.of(blocks.holders(shelf)).filter(shunned::contains).count();
      if (shared < fewest) {
        best = shelf;
        fewest = shared;
      }
    }
    return best;
  }
}
