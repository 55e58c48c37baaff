package takt.runtime.exec;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import takt.api.Context;
import takt.api.Parameter;
import takt.runtime.JobFailedException;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * Passes shuffled records to a function in blocks, and its results on one by one. Blocks depend on
 * the placement, so one that throws is run again a record at a time, and only those outcomes count.
 */
public final class BlockLoop implements Operator.Task {
  /** A block has no one origin. */
  private record BatchContext(Frame frame) implements Context {
    @Override
    public long batch() {
      return frame.batch();
    }

    @Override
    public long clockMs() {
      return frame.clockMs();
    }

    @Override
    public <P> P get(Parameter<P> parameter) {
      return frame.get(parameter);
    }

    @Override
    public int partition() {
      throw noOrigin();
    }

    @Override
    public long offset() {
      throw noOrigin();
    }

    private static JobFailedException noOrigin() {
      return new JobFailedException(
          "A block has no partition or offset; put them in its records before mapBlocks");
    }
  }

  private final Stage stage;
  private final Edge edge;
  private final Codec codec;
  private final int maxRecords;
  private final BiFunction<List<Object>, Context, List<?>> function;
  private final Receiver next;
  private final Context context;

  public BlockLoop(
      Stage stage,
      Edge edge,
      Codec codec,
      int maxRecords,
      BiFunction<List<Object>, Context, List<?>> function,
      Receiver next) {
    this.stage = stage;
    this.edge = edge;
    this.codec = codec;
    this.maxRecords = maxRecords;
    this.function = function;
    this.next = next;
    context = new BatchContext(stage.frame);
  }

  @Override
  public void run(Arrivals arrivals) {
    while (arrivals.next()) {
      for (int from = 0; from < arrivals.count(); from += maxRecords) {
        runBlock(arrivals, from, Math.min(arrivals.count(), from + maxRecords));
        stage.drainFullTapes();
      }
    }
  }

  private void runBlock(Arrivals arrivals, int from, int to) {
    long[] words = arrivals.words();
    stage.frame.enter(words, arrivals.start(from));
    List<?> results = tryBlock(arrivals, from, to);
    for (int i = from; i < to; i++) {
      int start = arrivals.start(i);
      stage.admit(Hashes.ofKey(words, edge.keyAt(start, words[start + 1]), 1));
      passOn(arrivals, i, results, from, 0);
    }
  }

  /**
   * @param results those of the block that begins at {@code from}, or null to apply the function to
   *     this record alone
   */
  private void passOn(
      Arrivals arrivals, int index, @Nullable List<?> results, int from, int retries) {
    int start = arrivals.start(index);
    stage.frame.enter(arrivals.words(), start);
    try {
      next.accept(
          UserCode.result(
              results != null
                  ? results.get(index - from)
                  : apply(arrivals, index, index + 1).get(0)));
    } catch (Throwable failure) {
      if (stage.retryOrReject(failure, retries, codec.type, value(arrivals.words(), start))) {
        passOn(arrivals, index, null, from, retries + 1);
      }
    }
  }

  private @Nullable List<?> tryBlock(Arrivals arrivals, int from, int to) {
    stage.blockRecords = to - from;
    try {
      return apply(arrivals, from, to);
    } catch (JobFailedException e) {
      throw e;
    } catch (Throwable thrownAgainByItsRecord) {
      return null;
    } finally {
      stage.blockRecords = 0;
    }
  }

  private List<?> apply(Arrivals arrivals, int from, int to) {
    List<Object> block = new ArrayList<>(to - from);
    for (int i = from; i < to; i++) {
      block.add(codec.read(value(arrivals.words(), arrivals.start(i))));
    }
    List<?> results = (List<?>) UserCode.result(function.apply(block, context));
    if (results.size() != to - from) {
      throw new JobFailedException(
          "mapBlocks gave %d results for %d records; give one for each"
              .formatted(results.size(), to - from));
    }
    return results;
  }

  private Words value(long[] words, int start) {
    long header = words[start + 1];
    return new Words(words, edge.keyAt(start, header) + 1, start + Envelope.words(header));
  }
}
