package takt.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster at one moment.
 *
 * @param epoch of the latest leader; 0 if there has been none, or the metastore does not answer
 * @param kafka the brokers that were started with a local cluster, or empty
 * @param http the URL of the latest leader's HTTP API, or empty
 * @param gateways the URLs of the coordinators that answer, each of which takes calls for decisions
 * @param problem why the epoch and the jobs are unknown, if they are
 */
public record ClusterStatus(
    long epoch,
    String kafka,
    String http,
    List<String> gateways,
    List<Node> nodes,
    List<JobStatus> jobs,
    @Nullable String problem) {

  /**
   * One node.
   *
   * @param alive whether it answered just now
   * @param leader whether it leads the coordinators, or the metastore
   * @param standing what the roster says of a worker
   */
  public record Node(
      String id,
      String role,
      String address,
      @Nullable Long pid,
      @Nullable String dir,
      boolean alive,
      boolean leader,
      @Nullable String standing) {}
}
