package takt.engine.worker.replay;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Strand;
import takt.engine.meta.Scope;
import takt.engine.policy.RecoveryTuning;
import takt.engine.policy.StateTuning;
import takt.engine.worker.WorkerContext;
import takt.engine.worker.host.Lanes;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;
import takt.runtime.disk.Lender;
import takt.runtime.disk.StateDisk;
import takt.store.BlockId;
import takt.store.BlockPart;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * The chunks of a checkpoint that one lane uses without having loaded them. The lane waits while
 * the loop reads from their holders. Meanwhile they are copied to its own files, one at a time and
 * at the pace of repair.
 */
public final class BorrowedChunks implements Lender {
  private final WorkerContext node;
  private final EventLoop loop;
  private final Scope scope;
  private final Lanes lanes;
  private final int lane;
  private final Strand strand;

  /** By the numbers that the lane knows them by. Used on the loop. */
  private final Map<Long, BlockRef> blocks = new HashMap<>();

  private long nextNumber;
  private long lastCopied = -1;
  private int offers;
  private boolean isCopying;

  public BorrowedChunks(WorkerContext node, Scope scope, Lanes lanes, int lane) {
    this.node = node;
    this.scope = scope;
    this.lanes = lanes;
    this.lane = lane;
    loop = node.world().loop();
    strand = lanes.strand(lane);
  }

  /** Numbers some chunks, which the lane must be told to borrow in this turn of the loop. */
  long[] offer(List<BlockRef> chunks) {
    strand.allowWaits(true);
    offers++;
    long[] numbers = new long[chunks.size()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = nextNumber++;
      blocks.put(numbers[i], chunks.get(i));
    }
    return numbers;
  }

  /** Called once the lane has caught up with the commits. */
  public void startCopying() {
    if (!isCopying && !blocks.isEmpty()) {
      isCopying = true;
      scope.after(StateTuning.COPY_PAUSE_MS, this::copyNext);
    }
  }

  private void copyNext() {
    int offersThen = offers;
    lanes.run(
        lane,
        scope,
        List.of(),
        Lane::borrowedChunks,
        left -> copyOneOf(left, offersThen),
        left -> {});
  }

  private void copyOneOf(List<Long> left, int offersThen) {
    if (!left.isEmpty()) {
      // One that cannot be had must not hold up the others.
      long chunk = left.stream().filter(each -> each > lastCopied).findFirst().orElse(left.get(0));
      lastCopied = chunk;
      new Wait<ByteBuf>(List.of(chunk), found -> keep(chunk, found))
          .start(got -> node.blocks().get(block(chunk), got));
    } else if (offers != offersThen) {
      copyNext();
    } else {
      isCopying = false;
      blocks.clear();
      strand.allowWaits(false);
    }
  }

  private void keep(long chunk, @Nullable ByteBuf bytes) {
    if (bytes == null) {
      scope.after(StateTuning.COPY_PAUSE_MS, this::copyNext);
      return;
    }
    long pauseMs = lanes.count() * node.store().backgroundMsFor(bytes.readableBytes());
    scope.run(
        () ->
            lanes.run(
                lane,
                scope,
                List.of(new ShuffleBuffer(lane, bytes)),
                its -> its.keepBorrowed(chunk, bytes.duplicate()),
                kept -> scope.after(kept ? pauseMs : StateTuning.COPY_PAUSE_MS, this::copyNext),
                kept -> {}));
    bytes.release();
  }

  @Override
  public void read(List<StateDisk.Read> reads) throws IOException {
    List<byte[]> found =
        await(
            reads.stream().map(StateDisk.Read::file).toList(),
            got -> node.blocks().getParts(reads.stream().map(this::partOf).toList(), got));
    for (int i = 0; i < reads.size(); i++) {
      reads.get(i).into().writeBytes(found.get(i));
    }
  }

  @Override
  public byte[] fetch(long chunk) throws IOException {
    return await(
        List.of(chunk),
        got ->
            node.blocks()
                .get(
                    block(chunk),
                    bytes -> {
                      got.accept(ByteBufUtil.getBytes(bytes));
                      bytes.release();
                    }));
  }

  private BlockPart partOf(StateDisk.Read read) {
    return new BlockPart(block(read.file()), (int) read.position(), read.length());
  }

  private BlockRef block(long chunk) {
    return requireNonNull(blocks.get(chunk));
  }

  /** Called on the lane's thread, with a request to make on the loop. */
  private <T> T await(List<Long> chunks, Function<Consumer<T>, Blocks.Request> request)
      throws IOException {
    AtomicReference<@Nullable T> result = new AtomicReference<>();
    strand.await(
        over -> {
          Consumer<@Nullable T> done = result::set;
          loop.execute(() -> new Wait<T>(chunks, done.andThen(found -> over.run())).start(request));
        });
    return Optional.ofNullable(result.get())
        .orElseThrow(() -> new IOException("no worker serves a block of the checkpoint"));
  }

  /**
   * Ends with null if the chunks cannot be had. It outlasts the job's scope, since a lane waits.
   */
  private final class Wait<T> {
    private final List<Long> chunks;
    private final Consumer<@Nullable T> done;
    private final long untilMs;
    private Blocks.Request open = Blocks.Request.NONE;
    private EventLoop.Timer timer = EventLoop.Timer.NONE;

    Wait(List<Long> chunks, Consumer<@Nullable T> done) {
      this.chunks = chunks;
      this.done = done;
      untilMs =
          loop.millis()
              + StateTuning.BORROWED_PATIENCE_MS
              + StateTuning.SLOWEST_READ_MS * chunks.size();
    }

    void start(Function<Consumer<T>, Blocks.Request> request) {
      timer = loop.schedule(RecoveryTuning.LOST_AFTER_MS, () -> look(false));
      open =
          request.apply(
              found -> {
                timer.cancel();
                done.accept(found);
              });
    }

    private void look(boolean wasMissing) {
      List<BlockId> missing = node.blocks().missing();
      boolean isMissing = chunks.stream().anyMatch(chunk -> missing.contains(block(chunk).id()));
      if ((wasMissing && isMissing) || loop.millis() >= untilMs || !scope.isOpen()) {
        open.cancel();
        done.accept(null);
      } else {
        timer = loop.schedule(RecoveryTuning.LOST_AFTER_MS, () -> look(isMissing));
      }
    }
  }
}
