package takt.engine.job;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogSink;
import takt.api.connector.Position;
import takt.api.connector.RestorableCuts;
import takt.api.connector.Semantics;
import takt.api.connector.TendedSinks;
import takt.api.connector.TendedSinks.Amendment;
import takt.api.connector.TendedSinks.Standing;
import takt.api.connector.WholeBatch;
import takt.runtime.OutputSchema;

/**
 * Turns names, jars and addresses into running code. Calls block, and come from several threads.
 * They throw {@link IllegalArgumentException} or {@link takt.runtime.JobFailedException} with a
 * message for the user if the job cannot run, and {@link IOException} if trying again may help.
 */
public interface JobLoader {
  /** Checks a submission's program, source and sink. */
  Pinned pin(long jobId, Submission submission) throws IOException;

  /** The same, in forms that every node with these semantics can read. */
  default Pinned pin(long jobId, Submission submission, Semantics semantics) throws IOException {
    return pin(jobId, submission);
  }

  /**
   * Gives a job's sources and sinks new logins. Those that are not named stay as they are.
   *
   * @param sources addresses by the names of {@link Endpoint#parts}, and so for {@code sinks}
   * @param standings by the names of the outside sinks
   */
  default Pinned repin(
      JobRecord job,
      byte[] jar,
      Map<String, String> sources,
      Map<String, String> sinks,
      Map<String, Standing> standings)
      throws IOException {
    throw new IllegalArgumentException("this job's connectors have no logins");
  }

  /**
   * Adds to the pinned sources what a job's next code needs. Earlier code reads them as before.
   *
   * @param before the rules of the code that it replaces
   * @param reached where the job stands; empty if that is not known
   * @throws MisreadInputException if the job has been misreading a source
   */
  default Endpoint fitSources(JobSpec next, byte[] jar, Semantics before, List<Position> reached)
      throws IOException {
    return next.source();
  }

  /** Whether a sink is of {@link TendedSinks}. This call does not block. */
  default boolean isTended(SinkRoute sink) {
    return false;
  }

  /** For how long a job's sinks may put a commit off. This call does not block. */
  default long gatheringMs(Endpoint sink) {
    return 0;
  }

  default SinkTopics sinkTopics() {
    return SinkTopics.NONE;
  }

  /** See {@link TendedSinks#review}. */
  default Optional<Amendment> review(JobRecord job, SinkRoute sink, LogSink.Opening reached)
      throws IOException {
    return Optional.empty();
  }

  /** Prepares one of a job's sinks for more columns or outputs, and gives its pinned form. */
  default String widen(JobSpec spec, byte[] jar, SinkRoute before, SinkRoute after)
      throws IOException {
    throw new IllegalArgumentException("this job's sink takes no new columns");
  }

  /** Throws unless the code has a connector for each of these sinks, and can open it. */
  default void checkSinks(JobSpec spec, byte[] jar, List<SinkRoute> sinks) throws IOException {}

  /**
   * Asks the job's connectors what a job from its export must keep.
   *
   * @param reached by {@link SinkRoute#index}, how far each sink of logs that has begun is filled
   */
  default Export.Connectors facts(JobRecord job, byte[] jar, Map<Integer, LogSink.Opening> reached)
      throws IOException {
    throw new IllegalArgumentException("this job's connectors cannot be asked");
  }

  /**
   * Whether new code can be checked against these sources' records only by the {@link
   * Code#inputFields} of the code before it. This call does not block.
   *
   * @param isAsSubmitted whether that code is the one for which the sources were pinned
   */
  default boolean needsFieldsOfCode(List<Endpoint.Member> sources, boolean isAsSubmitted) {
    return false;
  }

  /** The {@link Code#inputFields} of code that was stored without them. */
  default List<String> fieldsOfCode(JobSpec spec, byte[] jar) throws IOException {
    return List.of();
  }

  /** Loads a job. The jar is empty for a built-in one. */
  LoadedJob load(JobSpec spec, byte[] jar) throws IOException;

  /** Asks sinks of logs for the first batch that none of them lists, whichever job wrote it. */
  default long firstUnlisted(JobSpec spec, byte[] jar, List<SinkRoute> sinks) throws IOException {
    throw new IllegalArgumentException("this job's sinks cannot be asked");
  }

  /** What a sink that a restored job has inherited lists from the restored job's first batch on. */
  default List<WholeBatch> listed(
      JobSpec restoredJob, byte[] jar, SinkRoute sink, LogSink.Opening reached) throws IOException {
    throw new IllegalArgumentException("this job's sinks cannot be asked");
  }

  /** Null unless one of the sources has such cuts. It connects to nothing. */
  default @Nullable InputCuts cutsOf(Endpoint source) throws IOException {
    return null;
  }

  /** Whether {@link #pinCuts} has something to add. This call does not block. */
  default boolean lacksPinOfCuts(Endpoint source) {
    return false;
  }

  /** Ties sources of an earlier release to the stored cuts that they use now. */
  default Endpoint pinCuts(Endpoint source) throws IOException {
    return source;
  }

  /**
   * Lets a submission's sources know of the cuts that other jobs' sources have had, so that a loss
   * of those shows. It comes before {@link #pin}.
   */
  default void recallCuts(Submission submission, List<Endpoint> others) throws IOException {}

  /** The first heritable cuts of a job's sources, and the job's number for their partition. */
  record InputCuts(RestorableCuts cuts, int partition) {}

  /** See {@link Export#landmarks}. It reads the sources. */
  default List<String> landmarks(Endpoint source, List<Position> cuts) throws IOException {
    return List.of();
  }

  /** What takes the place of an {@link Export}'s own in a mirror, and what the user should know. */
  record Moved(
      List<Position> cuts,
      Map<String, String> identity,
      List<Parameter> parameters,
      List<String> notices) {}

  /** Opens the store at an address, without waiting for it. */
  default ArchiveStore archive(String address) throws IOException {
    throw new IllegalArgumentException("this cluster keeps no archives");
  }

  /**
   * A job's connectors.
   *
   * @param continuesASink whether it goes on in a sink of the job that it descends from
   * @param bequeathed how far an archived job filled those sinks of logs that this one takes over
   * @param moved present if it goes on from an export in a mirror
   * @param outputs those for which its sinks are pinned; none if they are its code's
   */
  record Pinned(
      Endpoint source,
      Endpoint sink,
      boolean continuesASink,
      List<Growth.Progress> bequeathed,
      @Nullable Moved moved,
      List<OutputSchema> outputs) {
    public Pinned(Endpoint source, Endpoint sink) {
      this(source, sink, false, List.of(), null, List.of());
    }
  }
}
