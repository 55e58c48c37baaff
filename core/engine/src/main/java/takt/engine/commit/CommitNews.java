package takt.engine.commit;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.Message;
import takt.engine.migrations.Twins;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Members;
import takt.store.TrimMarks;

/**
 * What the committer tells all workers. Each message has its whole status, so only the newest
 * matters.
 *
 * @param done the last batch that is committed or, in a replay, confirmed
 * @param limit the last batch that may be run; it may be lower than before
 * @param order a checkpoint that is to be taken
 * @param checkpointed the batch of the checkpoint that counts, or that a replay started from
 * @param firmBatch see {@link takt.engine.log.Checkpoint#firmBatch}
 * @param basis a paired attempt's, at {@code done}
 * @param term present in the news of a paired attempt's first committer
 */
@Message(tag = 14)
public record CommitNews(
    long sequence,
    long done,
    long limit,
    boolean ended,
    @Nullable CheckpointOrder order,
    long checkpointed,
    long firmBatch,
    TrimMarks trimMarks,
    Twins.News twin,
    @Added(6) long basis,
    @Added(6) @Nullable Term term) {
  /** The version of the {@link Members} by which a paired attempt's committer is the first. */
  public record Term(long epoch, long version) {}

  private static final Comparator<CommitNews> AMONG_PARTNERS =
      Comparator.comparingLong(CommitNews::done)
          .thenComparing(
              CommitNews::term,
              Comparator.nullsFirst(
                  Comparator.comparingLong(Term::epoch).thenComparingLong(Term::version)))
          .thenComparingLong(CommitNews::sequence);

  /**
   * Whether it takes the place of other news. Of a paired attempt's two committers, the one that
   * knows of the later commit is right, and otherwise the first.
   */
  public boolean supersedes(CommitNews other, boolean isPaired) {
    return isPaired ? AMONG_PARTNERS.compare(this, other) > 0 : sequence > other.sequence;
  }
}
