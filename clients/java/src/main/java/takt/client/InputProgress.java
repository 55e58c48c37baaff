package takt.client;

import java.util.List;
import java.util.function.Consumer;
import takt.api.connector.Position;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.runtime.input.PartitionSet;
import takt.store.Blocks;

/**
 * How far a job has done its input, by its commit log. A record is done once its output is in every
 * outside sink.
 *
 * @param batch the last that is done, as the log counts them
 * @param positions where the partitions of all sources stood after it
 */
public record InputProgress(long batch, List<Position> positions) {
  public static final InputProgress NONE = new InputProgress(-1, List.of());

  /** The positions in one of so many sources, as that numbers its partitions. */
  public List<Position> in(int source, int sources) {
    return positions.stream()
        .filter(at -> PartitionSet.sourceOf(at.partition(), sources) == source)
        .map(
            at ->
                new Position(
                    at.partition() - PartitionSet.number(source, 0), at.offset(), at.mark()))
        .toList();
  }

  /** Answers with the job's progress now, or with this one if it has made none. On the loop. */
  void renew(Scope scope, Blocks blocks, JobRecord job, Consumer<InputProgress> answer) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    Published.readSettled(
        meta,
        job,
        published ->
            meta.recent(
                MetastorePaths.head(job.id()),
                found -> {
                  Head head = found == null ? Head.EMPTY : Head.FORMAT.decode(found.data());
                  // The log of a job from an export begins with a batch that it does not publish.
                  long first = head.firstLineage() > 0 ? head.firstLineage() : -1;
                  long done = Math.min(head.committed(), Math.max(first, published));
                  if (done <= batch) {
                    answer.accept(this);
                  } else {
                    LogReader.ofLineage(scope, blocks, job.id())
                        .read(done, result -> answer.accept(after(done, result)));
                  }
                }));
  }

  private InputProgress after(long done, LogReader.Result result) {
    List<Position> cuts =
        result instanceof LogReader.Batches found ? found.manifests().get(0).cuts() : List.of();
    return cuts.isEmpty() ? this : new InputProgress(done, cuts);
  }
}
