package takt.server.publish;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.WholeBatch;

/**
 * One thread's calls into a shard, over all its claims. Other threads can see which call it is in,
 * and how the last one failed.
 */
final class WatchedWriter implements ShardWriter {
  /** A call that has lasted this long is worth a word. */
  private static final Duration SLOW = Duration.ofSeconds(2);

  /**
   * Why the shard stands still, as a noun phrase.
   *
   * @param outOfReach whether it cannot even be claimed
   */
  record Stall(String what, boolean outOfReach) {}

  private interface Call<T> {
    T run() throws IOException;
  }

  private record Open(long sinceNanos, boolean isClaim) {}

  private final Sink sink;
  private final int shard;
  private @Nullable ShardWriter claimed;
  private volatile @Nullable Open open;
  private volatile @Nullable Stall failure;

  /**
   * @param earlier how an earlier thread was left, which stands until this one knows better
   */
  WatchedWriter(Sink sink, int shard, @Nullable Stall earlier) {
    this.sink = sink;
    this.shard = shard;
    failure = earlier;
  }

  /** Claims the shard. The result is to be closed before the next claim. */
  ShardWriter claim() throws IOException {
    claimed = watch(true, () -> sink.claim(shard));
    Stall before = failure;
    failure = before != null && before.outOfReach() ? null : before;
    return this;
  }

  /** Says that there is nothing left to commit. */
  void isDone() {
    failure = null;
  }

  /** Says why the shard stands still between two calls. That holds until its next commit. */
  void waitsFor(String what) {
    failure = new Stall(what, false);
  }

  /** For any thread. */
  Optional<Stall> stall() {
    Open call = open;
    return call != null && hasLasted(call, SLOW)
        ? Optional.of(new Stall("the sink, which does not answer", call.isClaim()))
        : Optional.ofNullable(failure);
  }

  /** Whether a call to the writer has not returned for so long. For any thread. */
  boolean hangsInWriter(Duration patience) {
    Open call = open;
    return call != null && !call.isClaim() && hasLasted(call, patience);
  }

  @Override
  public ShardProgress claimedAt() {
    return writer().claimedAt();
  }

  @Override
  public OptionalLong lastWriter() {
    return writer().lastWriter();
  }

  @Override
  public void write(long batch, int output, Rows rows) throws IOException {
    watchWriter(writer -> writer.write(batch, output, rows));
  }

  @Override
  public void whole(WholeBatch batch) throws IOException {
    watchWriter(writer -> writer.whole(batch));
  }

  @Override
  public boolean wantsCommit() {
    return writer().wantsCommit();
  }

  @Override
  public void commit(ShardProgress progress) throws IOException {
    watchWriter(writer -> writer.commit(progress));
    failure = null;
  }

  @Override
  public long othersNextBatch(long wanted) throws IOException {
    return watch(false, () -> writer().othersNextBatch(wanted));
  }

  @Override
  public void close() throws IOException {
    watchWriter(ShardWriter::close);
  }

  private interface WriterCall {
    void run(ShardWriter writer) throws IOException;
  }

  private void watchWriter(WriterCall call) throws IOException {
    var unused =
        watch(
            false,
            () -> {
              call.run(writer());
              return true;
            });
  }

  private <T> T watch(boolean isClaim, Call<T> call) throws IOException {
    open = new Open(System.nanoTime(), isClaim);
    try {
      return call.run();
    } catch (Throwable e) {
      failure = new Stall("the sink, which fails with " + e, isClaim);
      throw e;
    } finally {
      open = null;
    }
  }

  private ShardWriter writer() {
    return Objects.requireNonNull(claimed);
  }

  private static boolean hasLasted(Open call, Duration time) {
    return System.nanoTime() - call.sinceNanos() >= time.toNanos();
  }
}
