package takt.engine.job;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import takt.base.StoredFormat;
import takt.engine.meta.Scope;
import takt.runtime.Skip;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * A block of lineage with the parameters' values of some committed batches, which makes room in the
 * job's record. It has the last of those as its batch, and so is trimmed with that one's manifest.
 * The record keeps the values of all batches from its last checkpoint's on, and its archive's.
 *
 * @param values oldest first, and all that those batches had
 */
public record EarlierValues(List<Parameter> values) {
  public static final StoredFormat<EarlierValues> FORMAT =
      new StoredFormat<>("earlier values", 1, EarlierValues.class);

  /** A batch before which all values have been set. */
  public static final long ANY_BATCH = Long.MAX_VALUE - 2;

  /** The first batch whose values the record has itself. */
  public static long firstListed(JobRecord job) {
    List<BlockRef> blocks = job.earlierValues();
    return blocks.isEmpty() ? 0 : blocks.get(blocks.size() - 1).id().batch() + 1;
  }

  /** Those of the batches up to this one that no block has yet. */
  public static EarlierValues of(JobRecord job, long lastBatch) {
    return new EarlierValues(
        Parameter.neededFrom(job.parameters(), firstListed(job)).stream()
            .filter(value -> value.fromBatch() <= lastBatch)
            .toList());
  }

  /**
   * The values that leave the record once a block ends with this batch. Files and skips stay, since
   * they take little room, and trimming and trials go by the record.
   */
  private static List<Parameter> leaving(JobRecord job, long lastBatch) {
    Set<Parameter> needed = new HashSet<>(Parameter.neededFrom(job.parameters(), lastBatch + 1));
    return job.parameters().stream()
        .filter(value -> !needed.contains(value) && value.fromBatch() <= lastBatch)
        .filter(value -> !StoredFile.isReference(value.json()) && !Skip.isParameter(value.name()))
        .toList();
  }

  /** About the room that the record gains once a block ends with this batch. */
  public static long leavingChars(JobRecord job, long lastBatch) {
    return leaving(job, lastBatch).stream()
        .filter(value -> !value.drops())
        .mapToLong(value -> value.name().length() + value.json().length())
        .sum();
  }

  /** The record in which a stored block of {@link #of} stands for those values. */
  public static JobRecord movedTo(BlockRef block, JobRecord job) {
    Set<Parameter> gone = new HashSet<>(leaving(job, block.id().batch()));
    List<BlockRef> blocks = new ArrayList<>(job.earlierValues());
    blocks.add(block);
    // Without the drop that follows it, a file that stays would seem to be in force.
    return job.withEarlierValues(List.copyOf(blocks))
        .withParameters(
            job.parameters().stream().filter(one -> one.drops() || !gone.contains(one)).toList());
  }

  /** The record without the values and blocks that no batch from this one on needs. */
  public static JobRecord neededFrom(JobRecord job, long batch) {
    return job.withParameters(Parameter.neededFrom(job.parameters(), batch))
        .withEarlierValues(
            job.earlierValues().stream().filter(block -> block.id().batch() >= batch).toList());
  }

  /**
   * Gives a history that is right for a range of batches whose lineage is kept. It waits for the
   * blocks as long as it takes, and calls back at once if it needs none. Used on the loop.
   */
  public static void find(
      Scope scope,
      Blocks blocks,
      JobRecord job,
      long firstBatch,
      long lastBatch,
      Consumer<List<Parameter>> found) {
    if (firstBatch >= firstListed(job)) {
      found.accept(job.parameters());
      return;
    }
    List<BlockRef> needed = new ArrayList<>();
    long first = 0;
    for (BlockRef block : job.earlierValues()) {
      if (block.id().batch() >= firstBatch && first <= lastBatch) {
        needed.add(block);
      }
      first = block.id().batch() + 1;
    }
    List<Parameter> history = new ArrayList<>();
    Runnable done =
        () -> {
          job.parameters().stream()
              .filter(value -> value.fromBatch() >= firstListed(job))
              .forEach(history::add);
          found.accept(history.stream().distinct().toList());
        };
    fetch(scope, blocks, needed.iterator(), history, done);
  }

  private static void fetch(
      Scope scope, Blocks blocks, Iterator<BlockRef> left, List<Parameter> into, Runnable done) {
    if (!left.hasNext()) {
      done.run();
      return;
    }
    scope.fetch(
        blocks,
        left.next(),
        bytes -> {
          into.addAll(FORMAT.decode(ByteBufUtil.getBytes(bytes)).values);
          scope.execute(() -> fetch(scope, blocks, left, into, done));
        });
  }
}
