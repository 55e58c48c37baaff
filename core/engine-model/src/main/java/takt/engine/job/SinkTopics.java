package takt.engine.job;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.base.ClusterId;

/**
 * Knows the sinks that several jobs can fill without the sink noticing, which are Kafka's topics.
 * Refusals are {@link IllegalArgumentException}s.
 */
public interface SinkTopics {
  /** What a sink's address says to share its topics on purpose. */
  String SHARED = "accept=shared_topic";

  SinkTopics NONE = new SinkTopics() {};

  /** A name of a topic that two jobs' sinks have, and whether each says that it shares it. */
  record Namesake(
      String topic,
      Endpoint.Member ours,
      Endpoint.Member theirs,
      boolean weShare,
      boolean theyShare) {}

  /**
   * Another job of the cluster with such a name.
   *
   * @param nextBatch the first that it has not committed
   * @param cuts where it has ended; null if that is not known
   */
  record Neighbour(JobRecord job, long nextBatch, @Nullable List<Position> cuts) {}

  /**
   * A job that is being submitted.
   *
   * @param cuts where it begins, if it goes on from an export. In a mirror they are not the
   *     export's.
   * @param keepsTime whether it has watermarks, windows or timers, which give rows without input
   */
  record Newcomer(
      JobSpec spec,
      JobRecord.Traits traits,
      @Nullable Export from,
      List<Position> cuts,
      boolean keepsTime) {}

  /** Whether some of these sinks are topics. Does not block. */
  default boolean areAmong(Endpoint sinks) {
    return false;
  }

  /** Does not block. */
  default List<Namesake> namesakes(Endpoint ours, Endpoint theirs) {
    return List.of();
  }

  /**
   * Whether both mean one topic. Blocks.
   *
   * @param theirFirstId see {@link JobSpec#firstId}
   */
  default boolean isOneTopic(Namesake name, long theirFirstId) throws IOException {
    return false;
  }

  /**
   * Refuses a job whose topics a job of another cluster is filling. Refuses one from an export
   * unless it begins where their last job on the same input ended. Then notes the job's input in
   * the sinks, for those that come after it. Blocks.
   */
  default void takeTurn(ClusterId here, Newcomer job, List<Neighbour> neighbours)
      throws IOException {}

  /**
   * Refuses a resume if a job of another cluster is filling the job's topics, or one from its
   * export has gone on there. Likewise if another has since filled them from the same input, unless
   * that one ended where this one goes on. Blocks.
   */
  default void requireOwnPlace(ClusterId here, Neighbour resumed, List<Neighbour> neighbours)
      throws IOException {}

  /** Lets consumers have the rows that a job which is given up has left held. Blocks. */
  default void release(JobSpec job) throws IOException {}
}
