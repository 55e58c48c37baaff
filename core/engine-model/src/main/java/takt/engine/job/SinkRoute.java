package takt.engine.job;

import java.util.ArrayList;
import java.util.List;
import takt.engine.meta.MetastorePaths;
import takt.runtime.OutputSchema;

/**
 * One of a job's outside sinks, and the outputs that go to it. Each has publishers and a stored
 * progress of its own.
 *
 * @param index its place among the job's outside sinks
 * @param outputs in the job's order
 */
public record SinkRoute(int index, Endpoint.Member sink, List<OutputSchema> outputs) {
  /** The option of an upgrade that lists, with commas, the new outputs that go to the store. */
  public static final String STORED_OPTION = "takt.store";

  /** A sink without a name takes the outputs that no other names. */
  public static List<SinkRoute> of(Endpoint sinks, List<OutputSchema> all) {
    List<String> names = sinks.parts().stream().map(Endpoint.Member::name).toList();
    List<SinkRoute> routes = new ArrayList<>();
    for (Endpoint.Member sink : sinks.outsideParts()) {
      routes.add(new SinkRoute(routes.size(), sink, outputsOf(sink.name(), names, all)));
    }
    return routes;
  }

  public static List<SinkRoute> of(JobRecord job) {
    return of(job.spec().sink(), job.traits().outputs());
  }

  /** The outputs of the sink with this name, in a job whose sinks have these. */
  public static List<OutputSchema> outputsOf(
      String name, List<String> names, List<OutputSchema> all) {
    return all.stream()
        .filter(output -> name.equals(names.contains(output.name()) ? output.name() : ""))
        .toList();
  }

  /**
   * The id by which the sink with this name knows a job. Sinks store their progress under it, so it
   * must never change, and two of a job's sinks can share a database or a topic.
   */
  public static long idOf(long jobId, String name) {
    long id = jobId;
    for (int i = 0; i < name.length(); i++) {
      id = ((id ^ (id >>> 31) ^ name.charAt(i)) * 0x9E3779B97F4A7C15L) >>> 1;
    }
    return id;
  }

  public long idOf(long jobId) {
    return idOf(jobId, sink.name());
  }

  /** Where its {@code AppendProgress} is stored. */
  public String appendedPath(long jobId) {
    return index == 0
        ? MetastorePaths.appended(jobId)
        : MetastorePaths.appended(jobId) + "-" + index;
  }

  /**
   * Where a sink's {@link takt.engine.log.Published} is stored. For all but a job's first sink,
   * that is beside its log, and is deleted with it.
   */
  public static String publishedPath(long jobId, int index) {
    return index == 0
        ? MetastorePaths.published(jobId)
        : MetastorePaths.head(jobId) + "/published-" + index;
  }

  public String publishedPath(long jobId) {
    return publishedPath(jobId, index);
  }

  /** Where the {@code ShardBound} of those shards is stored that have none of their own. */
  public String boundPath(long jobId) {
    return MetastorePaths.head(jobId) + "/bound-" + index;
  }

  public String boundPath(long jobId, int shard) {
    return boundPath(jobId) + "-" + shard;
  }

  /** Where its {@code SoundTerms} are stored. */
  public String soundPath(long jobId) {
    return MetastorePaths.head(jobId) + "/sound-" + index;
  }

  /** Where a shard's {@code ShardOwner} is stored. */
  public String ownerPath(long jobId, int shard) {
    return MetastorePaths.head(jobId) + "/owner-" + index + "-" + shard;
  }

  /** Has the batch from which on the sink's shards take whole batches in turn, if they do. */
  public String turnsPath(long jobId) {
    return MetastorePaths.head(jobId) + "/turns-" + index;
  }

  /** Has how far this cluster has committed shard 0, which the other shards do not pass. */
  public String leadPath(long jobId) {
    return MetastorePaths.head(jobId) + "/lead-" + index;
  }

  /** Where its {@code SinkWon} is stored. */
  public String wonPath(long jobId) {
    return MetastorePaths.head(jobId) + "/won-" + index;
  }

  /** Adds the output's name to a message about "the sink", if the sink has one. */
  public String about(String text) {
    return sink.name().isEmpty() ? text : text + " (output '" + sink.name() + "')";
  }
}
