package takt.engine.coordinator.admission;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.engine.coordinator.JobStates;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.StoreWaits;
import takt.engine.coordinator.admission.CodeTrial.Tried;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.job.ChangeToken;
import takt.engine.job.Code;
import takt.engine.job.CodeArchive;
import takt.engine.job.Endpoint;
import takt.engine.job.Fingerprint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.LoadedJob;
import takt.engine.job.MisreadInputException;
import takt.engine.job.Parameter;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.migrations.EarlierFields;
import takt.engine.recompute.TrialMessages.Variant;
import takt.runtime.OutputSchema;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.store.BlockRef;

/**
 * One request for an upgrade. It checks the new code against the job's latest code, parameters and
 * sinks, and changes the record only if those are still the same by then.
 */
public final class JobUpgrade {
  /**
   * What makes an upgrade a promotion.
   *
   * @param code the shadow's, which has written the state
   * @param ownValues of the parameters that only the shadow has set
   * @param ready gets the change of the record, which the upgrade itself then does not store
   */
  public record FromShadow(
      Code code, List<Parameter> ownValues, Consumer<UnaryOperator<JobRecord>> ready) {}

  private final LeaderTerm term;
  private final JobSupervisor job;
  private final ChangeToken token;
  private final CompletableFuture<Void> done;
  private final JobRecord old;
  private final Code from;
  private final @Nullable FromShadow shadow;

  /** The code whose state the new code takes, and the shape that it must be able to follow. */
  private final Code stateOf;

  private final String olderShape;

  // The trial's thread writes these two before it calls back.
  private boolean sharesState;

  /** If so, the job must not begin its load while the new code is tried. */
  private boolean isBeforeBatchZero;

  private boolean hasEnded;
  private boolean triesAllStages;

  private Set<String> storedOutputs = Set.of();
  private List<String> earlierFields = List.of();
  private List<String> inputFields = List.of();
  private List<String> droppedParameters = List.of();

  private @Nullable BlockRef archive;

  public JobUpgrade(
      LeaderTerm term, JobSupervisor job, ChangeToken token, CompletableFuture<Void> done) {
    this(term, job, token, null, done);
  }

  /**
   * @param done for a promotion, it gets only a refusal
   */
  public JobUpgrade(
      LeaderTerm term,
      JobSupervisor job,
      ChangeToken token,
      @Nullable FromShadow shadow,
      CompletableFuture<Void> done) {
    this.shadow = shadow;
    this.term = term;
    this.job = job;
    this.token = token;
    this.done = done;
    old = job.record();
    from = old.latestCode();
    stateOf = shadow == null ? from : shadow.code();
    olderShape =
        shadow == null ? from.shape() : Programs.shapeAtPromotion(stateOf.shape(), from.shape());
  }

  public void apply(String name, byte[] jar, Map<String, String> given) {
    apply(name, jar, given, false);
  }

  /**
   * @param tries see {@link takt.engine.coordinator.Admin#trying}
   */
  public void apply(String name, byte[] jar, Map<String, String> given, boolean tries) {
    triesAllStages = tries;
    requireUpgradable(old);
    Map<String, String> options = new TreeMap<>(given);
    String toStore = options.remove(SinkRoute.STORED_OPTION);
    storedOutputs = toStore == null ? Set.of() : new TreeSet<>(List.of(toStore.split(",", -1)));
    JobSpec next =
        old.spec()
            .with(
                Code.following(olderShape, name, options, from.revision() + 1)
                    .forLevelOf(term.roster()));
    // A rollback gives an earlier revision's options as they were.
    Set<String> earlier = new TreeSet<>(stateOf.options().keySet());
    old.listedCode().forEach(had -> earlier.addAll(had.options().keySet()));
    Fingerprint.requireMarks(next, earlier);
    requireRoom(old.withCode(next.code(), null).withoutSurplusCode(from.revision()));
    EarlierFields.find(
        term,
        job.scope(),
        old.spec().with(stateOf),
        next.code(),
        fields -> {
          earlierFields = fields;
          tryOutAtHead(next, jar);
        },
        done::completeExceptionally);
  }

  private void tryOutAtHead(JobSpec next, byte[] jar) {
    new MetastoreCalls(job.scope())
        .latest(
            MetastorePaths.head(old.id()),
            found -> {
              // Without a head the job has been deleted, which has answered the request.
              if (found != null) {
                tryOutAt(Head.FORMAT.decode(found.data()), next, jar);
              }
            });
  }

  private void tryOutAt(Head head, JobSpec next, byte[] jar) {
    hasEnded = head.ended();
    isBeforeBatchZero = head.isLoading(old.mode());
    if (isBeforeBatchZero && (head.committed() >= 0 || old.state().isActive())) {
      done.completeExceptionally(
          new IllegalArgumentException(
              "the job's load is part of batch 0, which would run with two revisions; upgrade it"
                  + " once that batch is committed, or submit the new code as a new job"));
    } else {
      RecentInput.find(
          term,
          job.scope(),
          old,
          next.code(),
          jar,
          input -> {
            UpgradeTrial onInput = new UpgradeTrial(term, withShadowsValues(old), input);
            onInput.fetchFiles(
                job.scope(),
                term.context().blocks(),
                () -> tryOut(next, jar, head, onInput, input.reached()));
          });
    }
  }

  private void tryOut(
      JobSpec next, byte[] jar, Head head, UpgradeTrial onInput, List<Position> reached) {
    CodeTrial trial = new CodeTrial(term, jar);
    trial.run(
        () -> {
          Endpoint source =
              term.context().loader().fitSources(next, jar, from.semantics(), reached);
          Tried tried =
              trial.tryOut(
                  next.with(new JobLoader.Pinned(source, next.sink())),
                  old.traits().token(),
                  loaded -> {
                    check(loaded, next.code(), head);
                    onInput.check(loaded);
                  });
          return fitOutputs(
              tried.with(
                  tried.spec().code().replacing(stateOf.shape(), stateOf.dropped(), inputFields)),
              jar);
        },
        onInput::activity,
        tried ->
            new SinkTurns(term, done::completeExceptionally)
                .beforeUpgrade(old.spec(), tried.spec(), () -> tryAllStages(tried, reached)),
        this::refuse);
  }

  /**
   * @param reached empty if there is no input to try the code on, or if the job has had it before
   */
  private void tryAllStages(Tried tried, List<Position> reached) {
    Code code = tried.spec().code();
    Runnable passed = () -> maybeArchive(code, () -> preload(tried));
    // Recent batches have no cuts of a new source.
    if (!triesAllStages
        || reached.isEmpty()
        || !tried.spec().source().equals(old.spec().source())) {
      passed.run();
      return;
    }
    List<Parameter> drops =
        droppedParameters.stream().map(name -> new Parameter(name, "", 0)).toList();
    new TrialRequest(term, job)
        .before(
            old.withCode(old.spec().code(), code),
            new Variant(code.revision(), drops),
            passed,
            why -> done.completeExceptionally(UpgradeTrial.refusal(why)));
  }

  /** A job that is found to misread its input must not go on with its old code either. */
  private void refuse(IllegalArgumentException refusal) {
    if (!(refusal.getCause() instanceof MisreadInputException misread)) {
      done.completeExceptionally(refusal);
      return;
    }
    CompletableFuture<Void> failed = new CompletableFuture<>();
    var unused = failed.whenComplete((nothing, why) -> done.completeExceptionally(refusal));
    job.change(
        ChangeToken.NONE,
        now ->
            now.state() == JobState.RUNNING
                ? now.withState(JobState.FAILED, String.valueOf(misread.getMessage()))
                : now,
        failed);
  }

  /** Blocks. */
  private void check(LoadedJob loaded, Code code, Head head) {
    Program program = loaded.program();
    program.checkUpgrade(olderShape);
    program.checkOptionsAfter(stateOf.options());
    program.checkCountersAfter(head.counts());
    inputFields = loaded.inputFieldsAfter(earlierFields);
    var unused = OutputSchema.afterUpgrade(old.traits().outputs(), program.outputs());
    List<Parameter> coming =
        Parameter.notDropped(Parameter.neededFrom(old.parameters(), head.committed() + 1));
    List<String> kept =
        ParameterChange.keptBy(program, olderShape, coming).stream().map(Parameter::name).toList();
    droppedParameters =
        coming.stream().map(Parameter::name).distinct().filter(p -> !kept.contains(p)).toList();
    // Workers learn of a parameter's end only from a new attempt.
    sharesState =
        program.sharesStateWith(from.shape(), from.stages())
            && from.semantics() == code.semantics()
            && droppedParameters.isEmpty()
            && !loaded.bringsConnectors();
  }

  /** Blocks. It comes after all checks, since it may change the sinks. */
  private Tried fitOutputs(Tried tried, byte[] jar) throws IOException {
    JobSpec spec = tried.spec();
    JobLoader loader = term.context().loader();
    loader.checkSinks(spec, jar, SinkRoute.of(old));
    UpgradedOutputs next =
        UpgradedOutputs.of(old, tried.traits().outputs(), storedOutputs, loader, spec, jar);
    return new Tried(
        spec.with(new JobLoader.Pinned(spec.source(), next.sink())),
        old.withOutputs(next.outputs()).traits(),
        tried.lanes());
  }

  /** Stores the revisions that the new one will push out of the record. */
  private void maybeArchive(Code next, Runnable then) {
    if (!old.withCode(next, null).needsArchive()) {
      then.run();
      return;
    }
    Consumer<BlockRef> stored =
        block -> {
          archive = block;
          then.run();
        };
    StoreWaits.Wait wait = term.storeWaits().begin(old.spec().name(), "its earlier code");
    term.context()
        .blocks()
        .put(
            CodeTrial.newBlock(term, old.id(), from.revision()),
            Unpooled.wrappedBuffer(CodeArchive.FORMAT.encode(CodeArchive.of(old))),
            wait.stored(stored),
            () -> {})
        .ifDropped(wait.dropped(done::completeExceptionally));
  }

  private void preload(Tried tried) {
    Preloading.run(
        term, withShadowsValues(job.record()), tried.spec(), preload -> install(tried, preload));
  }

  /** The record that the new code is tried and warmed up with. */
  private JobRecord withShadowsValues(JobRecord live) {
    return shadow == null
        ? live
        : live.withParameters(
            Stream.concat(live.parameters().stream(), shadow.ownValues().stream()).toList());
  }

  private JobRecord withArchive(JobRecord now) {
    return archive == null ? now : now.withArchive(archive);
  }

  private void install(Tried tried, long preload) {
    Code code = tried.spec().code();
    Runnable withAStop = () -> job.change(token, now -> replaced(now, tried), done);
    // An archive has one revision, which must run every batch after its checkpoint.
    if (shadow != null) {
      shadow.ready().accept(now -> replaced(now, tried));
    } else if (sharesState
        && keepsSink(tried)
        && tried.spec().source().equals(old.spec().source())
        && old.spec().archiving() == null) {
      job.upgrades()
          .begin(
              new LiveUpgrade.Request(
                  code,
                  preload,
                  now -> isAsChecked(now) && hasRoom(withArchive(now).succeededBy(code, 0)),
                  now ->
                      token.addedTo(
                          withArchive(now).withOutputs(tried.traits().outputs()), code.revision()),
                  () -> done.complete(null),
                  withAStop));
    } else {
      withAStop.run();
    }
  }

  private JobRecord replaced(JobRecord now, Tried tried) {
    requireUpgradable(now);
    if (!isAsChecked(now)) {
      throw new IllegalArgumentException(
          "the job was upgraded, resumed or reconnected meanwhile, or a parameter was set; try again");
    }
    Code code = tried.spec().code();
    List<Parameter> parameters = now.parameters();
    for (String name : droppedParameters) {
      parameters = Parameter.drop(name).addedTo(parameters);
    }
    JobRecord next =
        token
            .addedTo(withArchive(now), code.revision())
            .withSpec(
                now.spec().with(new JobLoader.Pinned(tried.spec().source(), tried.spec().sink())))
            .withOutputs(tried.traits().outputs())
            .withParameters(parameters);
    // Unless it is settled, the old code still has batches to replay and a checkpoint to take.
    boolean settled =
        shadow != null || now.state() == JobState.STOPPED || now.originMs() == JobRecord.NO_ORIGIN;
    next = settled ? next.withCode(code, null) : next.withCode(now.spec().code(), code);
    if (!settled && hasRoom(next.displacing(now.upgrade()))) {
      next = next.displacing(now.upgrade());
    }
    requireRoom(next);
    if (settled) {
      return next;
    }
    if (now.state() == JobState.RUNNING) {
      return next.withState(JobState.STOPPING, "");
    }
    // An archive takes new code only with that checkpoint, so it cannot wait for a resume.
    boolean archiveNeedsIt = now.spec().archiving() != null && !hasEnded;
    return archiveNeedsIt ? next.stoppingAfterUpgrade() : next;
  }

  private boolean isAsChecked(JobRecord now) {
    return now.latestCode().equals(from)
        && now.spec().loginHash() == old.spec().loginHash()
        && now.parameters().equals(old.parameters())
        && (!isBeforeBatchZero || (!now.state().isActive() && now.fence().equals(old.fence())));
  }

  /**
   * Whether the sinks stay as they are. Only then can the upgrade be live, since running publishers
   * cannot take other columns.
   */
  private boolean keepsSink(Tried tried) {
    return !old.spec().sink().isOutside()
        || (tried.spec().sink().equals(old.spec().sink())
            && tried.traits().outputs().equals(old.traits().outputs()));
  }

  private static boolean hasRoom(JobRecord next) {
    return next.fitsAsARemedy();
  }

  private static void requireRoom(JobRecord next) {
    if (!hasRoom(next)) {
      throw new IllegalArgumentException(
          "with the new code's options, the job's options and parameters would take %d bytes; the limit is %d"
              .formatted(next.sizeBytes(), JobRecord.MAX_BYTES));
    }
  }

  private static void requireUpgradable(JobRecord record) {
    JobStates.requireState(
        record, JobState.RUNNING, JobState.STOPPED, JobState.FAILED, JobState.CANCELLED);
  }
}
