package takt.kafka.sink;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.kafka.Topics;

/**
 * The Kafka cluster that has a job's rows. Topics of the same names in another cluster would pass
 * for ones that were made anew, and get rows that the true ones then lack.
 *
 * @param cluster its id; null if any will do
 */
record SinkHome(@Nullable String cluster) {
  static final SinkHome ANY = new SinkHome(null);

  static SinkHome of(PinnedSink pinned, SinkPlan plan) {
    String accepted = pinned.acceptedOrNothing().cluster();
    return new SinkHome(accepted != null ? accepted : plan.cluster());
  }

  /** Null if the cluster that has answered is this one. */
  @Nullable LogException refusalOf(@Nullable String answering) {
    return cluster == null || cluster.equals(String.valueOf(answering))
        ? null
        : new LogException(
            LogException.Kind.REFUSED,
            "the sink's Kafka cluster %s, at whose address the cluster %s answers"
                .formatted(cluster, answering),
            "Lead the address back. "
                + Accepted.how(
                    "go on in that one without the earlier rows",
                    Accepted.CLUSTER,
                    String.valueOf(answering)));
  }

  /** Blocks. */
  void requireAt(Topics topics) throws IOException {
    LogException refusal = cluster == null ? null : refusalOf(topics.clusterId());
    if (refusal != null) {
      throw refusal;
    }
  }
}
