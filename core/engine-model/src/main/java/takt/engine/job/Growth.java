package takt.engine.job;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.base.Since;
import takt.runtime.OutputSchema;

/**
 * What an archive's description has beyond that of any export.
 *
 * @param owner the only job that may write the archive. It is the described one, unless a restored
 *     job has just taken over.
 * @param generation the owner's; see {@link Archiving}
 * @param serial how many descriptions the owner has written. Before its first, it is minus the
 *     described job's, or 0 from an earlier release.
 * @param formerOwners the latest few, whose packs the owner may delete
 * @param decisions see {@link JobRecord#decisions}
 * @param revision of the described code
 * @param repeatable whether a job from this archive makes the described job's later batches again
 * @param sinks those sinks of logs that have been opened, each filled at least up to the checkpoint
 * @param outputs all that the job has had, in the order by which its sinks number their logs
 * @param movedTo where the owner keeps the archive, if that is elsewhere; or empty
 * @param earlier null if there are none
 * @param tentative null if the decisions are final
 */
public record Growth(
    long owner,
    int generation,
    long serial,
    long[] formerOwners,
    long decisions,
    int revision,
    boolean repeatable,
    Semantics semantics,
    Settings settings,
    List<Progress> sinks,
    List<OutputSchema> outputs,
    String movedTo,
    @Since(4) @Nullable EarlierCheckpoints earlier,
    @Since(4) List<FormerSinks> formerSinks,
    @Since(5) @Nullable TentativeChange tentative) {
  private static final int MOST_FORMER_OWNERS = 64;

  /**
   * How far a sink was filled.
   *
   * @param sink see {@link Endpoint.Member#name}
   * @param stored as in the metastore
   */
  public record Progress(String sink, byte[] stored) {}

  /** Without earlier checkpoints. */
  public Growth(
      long owner,
      int generation,
      long serial,
      long[] formerOwners,
      long decisions,
      int revision,
      boolean repeatable,
      Semantics semantics,
      Settings settings,
      List<Progress> sinks,
      List<OutputSchema> outputs,
      String movedTo) {
    this(
        owner,
        generation,
        serial,
        formerOwners,
        decisions,
        revision,
        repeatable,
        semantics,
        settings,
        sinks,
        outputs,
        movedTo,
        null,
        List.of(),
        null);
  }

  /**
   * Changes with all that a restored job must know. A later checkpoint alone does not change it.
   */
  public long terms() {
    return 31 * decisions + sinks.size();
  }

  public Optional<byte[]> progressOf(String sink) {
    return sinks.stream().filter(one -> one.sink.equals(sink)).map(Progress::stored).findAny();
  }

  public Growth takenOverBy(long restoredJob, String elsewhere) {
    long[] former =
        LongStream.concat(LongStream.of(owner), LongStream.of(formerOwners))
            .limit(MOST_FORMER_OWNERS)
            .toArray();
    return ownedBy(restoredJob, generation + 1, former, elsewhere);
  }

  /** As if the restored jobs that have taken another description over had taken this one. */
  public Growth takenOverLike(Growth other) {
    return ownedBy(other.owner, other.generation, other.formerOwners, other.movedTo);
  }

  private Growth ownedBy(long restoredJob, int itsGeneration, long[] former, String elsewhere) {
    return new Growth(
        restoredJob,
        itsGeneration,
        -Math.abs(serial),
        former,
        decisions,
        revision,
        repeatable,
        semantics,
        settings,
        sinks,
        outputs,
        elsewhere,
        earlier,
        formerSinks,
        tentative);
  }

  /** The next description's, in which only the sinks have changed. */
  public Growth withSinks(long nextSerial, List<Progress> opened, List<OutputSchema> all) {
    return new Growth(
        owner,
        generation,
        nextSerial,
        formerOwners,
        decisions,
        revision,
        repeatable,
        semantics,
        settings,
        opened,
        all,
        movedTo,
        earlier,
        formerSinks,
        tentative);
  }

  /** As the ownership record of a withdrawal has it, which no description matches in its serial. */
  public Growth withDecisions(long nextSerial, long standing) {
    return new Growth(
        owner,
        generation,
        nextSerial,
        formerOwners,
        standing,
        revision,
        repeatable,
        semantics,
        settings,
        sinks,
        outputs,
        movedTo,
        earlier,
        formerSinks,
        tentative);
  }

  Growth with(@Nullable EarlierCheckpoints next) {
    return with(next, formerSinks, tentative);
  }

  public Growth withFormerSinks(List<FormerSinks> former) {
    return with(earlier, former, tentative);
  }

  Growth withTentative(@Nullable TentativeChange mark) {
    return with(earlier, formerSinks, mark);
  }

  private Growth with(
      @Nullable EarlierCheckpoints next, List<FormerSinks> former, @Nullable TentativeChange mark) {
    return new Growth(
        owner,
        generation,
        serial,
        formerOwners,
        decisions,
        revision,
        repeatable,
        semantics,
        settings,
        sinks,
        outputs,
        movedTo,
        next,
        former,
        mark);
  }
}
