package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.Archiving;
import takt.engine.job.Code;
import takt.engine.job.Descent;
import takt.engine.job.EarlierValues;
import takt.engine.job.Export;
import takt.engine.job.Fingerprint;
import takt.engine.job.FormerSinks;
import takt.engine.job.Growth;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.Pack;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Scope;
import takt.store.BlockRef;
import takt.store.Blocks;

/** Works out an archive's next description, and has the packs stored that it needs. */
final class Drafter {
  /**
   * A description that may be written.
   *
   * @param asOf the last round in which its checkpoint was the job's latest; null if none is known,
   *     or one of its packs has been lost
   * @param isUpgrading whether it lacks code that is to run later batches
   */
  record Draft(Export description, @Nullable JobAtRoundStart asOf, boolean isUpgrading) {}

  /** A checkpoint's packs. The given code runs all later batches. */
  private record State(
      int revision, Export.Point point, List<Pack> packs, @Nullable JobAtRoundStart asOf) {
    long batch() {
      return point.batch();
    }

    State with(List<Pack> named, JobAtRoundStart now) {
      boolean isLatest = now.checkpoint().batch() <= batch();
      return new State(revision, point, named, isLatest ? now : asOf);
    }
  }

  /** A checkpoint whose landmarks are being read, which may take until after the next one. */
  private record Sought(JobAtRoundStart now, List<Checkpoint.Index> indexes) {}

  /** The connectors' facts are asked for again when any of this changes. */
  private record Occasion(int revision, int loginHash, int openedSinks, long stoppedAt) {}

  private final Probation probation;
  private final Blocks blocks;
  private final JobLoader loader;
  private final Uploads uploads;
  private final ArchiveOwner owner;
  private final Lookups<BlockRef, Checkpoint.Index> indexes;
  private final Lookups<Long, Export.Point> points;
  private final Lookups<List<BlockRef>, Code.Piece> sums;
  private final Lookups<List<BlockRef>, String> references;
  private final Lookups<Occasion, Export.Connectors> facts;
  private final Lookups<Map<String, String>, String> fingerprints;
  private final Lookups<Long, Export> taken;

  /** The state that was drafted last, and a later one that is on its way. */
  private @Nullable State kept;

  private @Nullable State coming;
  private @Nullable Sought sought;
  private String trouble = "";

  /** Whether the job has taken a further checkpoint before its sinks have the coming one's rows. */
  private boolean sinksAreBehind;

  Drafter(
      Scope scope,
      LeaderTerm term,
      Uploads uploads,
      ArchiveOwner owner,
      Probation probation,
      Runnable changed) {
    blocks = term.context().blocks();
    loader = term.context().loader();
    this.probation = probation;
    this.uploads = uploads;
    this.owner = owner;
    indexes = new Lookups<>(scope, changed);
    points = new Lookups<>(scope, changed);
    sums = new Lookups<>(scope, changed);
    references = new Lookups<>(scope, changed);
    facts = new Lookups<>(scope, changed);
    fingerprints = new Lookups<>(scope, changed);
    taken = new Lookups<>(scope, changed);
  }

  /** Starts from a description that was read, or from an empty archive. */
  void resetTo(@Nullable Export described, long job) {
    boolean isOwn = described != null && described.jobId() == job;
    uploads.resetTo(isOwn ? requireNonNull(described).packs() : List.of());
    coming = null;
    kept = isOwn ? stateOf(requireNonNull(described)) : null;
  }

  private static State stateOf(Export described) {
    int revision = requireNonNull(described.growth()).revision();
    return new State(revision, described.point(), described.packsOf(Pack.STATE), null);
  }

  /** How the job's connectors hold the archive up, or empty. */
  String trouble() {
    return trouble.isEmpty() && sinksAreBehind
        ? "its next checkpoint waits for the job's sinks to have the rows before it"
        : trouble;
  }

  /** Null while the archive lacks something without which the job cannot be described. */
  @Nullable Draft next(JobAtRoundStart now, @Nullable Export described, long serial) {
    JobRecord job = now.job();
    Pack.Origin origin = new Pack.Origin(job.id(), now.head().checkpoint().batch() + 1);
    advance(now, described, origin);
    List<Pack> wanted = new ArrayList<>();
    kept = kept == null ? null : kept.with(mended(kept.packs(), origin, wanted), now);
    State state = kept;
    long batch = state != null ? state.batch() : now.checkpoint().batch();

    List<BlockRef> jarBlocks = job.spec().code().jarBlocks();
    Code.Piece jar = sumOf(jarBlocks);
    List<Pack> unnamed = new ArrayList<>(Pack.of(Pack.JAR, jarBlocks));
    List<Parameter> parameters = parameters(now, batch, described, unnamed);
    List<Pack> files = uploads.name(unnamed, origin);
    List<Pack> pages =
        probation.lasts()
            ? inheritedPages(described, job)
            : uploads.name(pagesFrom(now.head(), batch), origin);
    String fingerprint = fingerprintOf(job.spec());
    Export.Connectors connectors = factsOf(now, batch);
    boolean inherits =
        probation.lasts()
            || (serial == 1 && requireNonNull(job.spec().archiving()).originalJob() != null);
    Export before = described == null && inherits ? takenBy(job.spec()) : described;

    wanted.addAll(files);
    wanted.addAll(pages);
    Stream.of(state, coming).filter(Objects::nonNull).forEach(its -> wanted.addAll(its.packs()));
    wanted.removeIf(pack -> !uploads.isStored(pack) && !pack.isMadeOf(job.spec()));
    uploads.want(wanted, described == null ? List.of() : described.packs());
    Stream.of(indexes, points, sums, references, facts, fingerprints, taken)
        .forEach(Lookups::endRound);
    Export outdated = described != null && hasOlderCode(described, job) ? described : null;
    if (state == null
        || jar == null
        || parameters == null
        || fingerprint == null
        || connectors == null
        || (inherits && before == null)
        || !files.stream().allMatch(uploads::isStored)
        || (outdated != null && (job.upgrade() != null || batch != now.head().committed()))) {
      return outdated == null ? null : withSinks(outdated, now, connectors, serial);
    }
    List<Pack> packs = new ArrayList<>(files);
    packs.addAll(state.packs());
    pages.stream().filter(uploads::isStored).forEach(packs::add);
    Export.Contents contents = new Export.Contents(jar, parameters, packs, connectors);
    Export description =
        Export.of(
                job,
                now.head(),
                state.point(),
                contents,
                isSettled(now, batch, described),
                now.atMs())
            .with(growth(now, before, serial))
            .withFingerprint(fingerprint);
    return new Draft(
        probation.lasts() ? onProbation(description, requireNonNull(before)) : description,
        state.packs().stream().allMatch(uploads::isStored) ? state.asOf() : null,
        job.upgrade() != null);
  }

  /**
   * A restored job that has committed nothing has left the sinks as its stopped original job did.
   */
  private static boolean isSettled(JobAtRoundStart now, long batch, @Nullable Export described) {
    Descent descent = now.job().spec().descent();
    return now.hasStoppedAt(batch)
        || (described != null
            && described.settled()
            && descent != null
            && now.head().committed() == descent.checkpointBatch());
  }

  /**
   * Keeps what the next restored job needs if this one is wrong: the sinks, and the code's shape.
   */
  private static Export onProbation(Export own, Export before) {
    return own.withCode(before.code())
        .with(
            requireNonNull(own.growth()).withFormerSinks(FormerSinks.besides(own.sink(), before)));
  }

  private static boolean hasOlderCode(Export described, JobRecord job) {
    return described.jobId() == job.id()
        && requireNonNull(described.growth()).revision() != job.latestCode().revision();
  }

  /**
   * New code is described only with the checkpoint just before its first batch. Until then the
   * description stays the old code's, and takes only the openings that sinks wait for. After the
   * job's last batch, that lasts for good.
   */
  private static @Nullable Draft withSinks(
      Export outdated, JobAtRoundStart now, Export.@Nullable Connectors connectors, long serial) {
    Growth growth = requireNonNull(outdated.growth());
    boolean isOpening = growth.sinks().size() != now.sinks().size();
    if (isOpening && connectors == null) {
      return null;
    }
    Export next =
        isOpening
            ? outdated.with(
                growth.withSinks(serial, now.progress(), now.job().traits().outputs()), connectors)
            : outdated.with(growth.withSinks(serial, growth.sinks(), growth.outputs()));
    return new Draft(next, now.head().ended() ? now : null, !now.head().ended());
  }

  /**
   * A restored job cannot write a lost pack again that has blocks which only its original had. A
   * pack without those is added to the wanted ones, and takes its place once it is stored.
   */
  private List<Pack> mended(List<Pack> packs, Pack.Origin origin, List<Pack> wanted) {
    List<Pack> all = new ArrayList<>();
    for (Pack pack : packs) {
      boolean isLost = !uploads.isStored(pack) && !pack.isMadeOf(owner.record().spec());
      List<Pack> own = isLost ? uploads.name(pack.repacked(), origin) : List.of();
      wanted.addAll(own);
      all.addAll(isLost && own.stream().allMatch(uploads::isStored) ? own : List.of(pack));
    }
    return all;
  }

  /** Keeps to one checkpoint until it is whole and published, however many come meanwhile. */
  private void advance(JobAtRoundStart now, @Nullable Export described, Pack.Origin origin) {
    int revision = now.job().spec().code().revision();
    kept = kept == null || kept.revision() != revision ? null : kept.with(kept.packs(), now);
    List<Checkpoint.Index> found = indexesOf(now);
    if (sought == null
        || sought.now().job().spec().code().revision() != revision
        || sought.now().checkpoint().batch() < now.head().firstLineage()) {
      sought = found.size() < now.checkpoint().layers().size() ? null : new Sought(now, found);
    }
    if (coming == null || coming.revision() != revision || isOvertaken(coming, now.head())) {
      coming = sought == null ? null : latest(sought.now(), sought.indexes(), described);
    }
    if (coming != null
        || (kept != null && sought != null && kept.batch() >= sought.now().checkpoint().batch())) {
      sought = null;
    }
    if (coming != null) {
      coming = coming.with(uploads.name(coming.packs(), origin), now);
      boolean isInDoubt =
          probation.lasts()
              && coming.batch() > requireNonNull(now.job().spec().descent()).checkpointBatch();
      if (isStored(coming) && now.isPublishedThrough(coming.batch()) && !isInDoubt) {
        kept = coming;
        coming = null;
      }
    }
    sinksAreBehind =
        coming != null && isStored(coming) && coming.batch() < now.checkpoint().batch();
  }

  private boolean isStored(State state) {
    return state.packs().stream().allMatch(uploads::isStored);
  }

  /** Whether it lacks a pack of a layer that the job has replaced, and may have lost. */
  private boolean isOvertaken(State state, Head head) {
    Set<Long> layers =
        head.checkpoint().layers().stream()
            .map(Checkpoint.Layer::batch)
            .collect(Collectors.toSet());
    return state.packs().stream()
        .filter(pack -> !uploads.isStored(pack))
        .map(pack -> pack.blocks().get(0).id().batch())
        .anyMatch(
            layer -> !layers.contains(layer) && (!head.keepsLayer(layer) || uploads.isStuck()));
  }

  /** Those of the latest checkpoint's that have come. */
  private List<Checkpoint.Index> indexesOf(JobAtRoundStart now) {
    JobRecord job = now.job();
    Checkpoint checkpoint = now.checkpoint();
    List<Checkpoint.Index> found = new ArrayList<>();
    for (Checkpoint.Layer layer : checkpoint.layers()) {
      Lookups.Fetch<Checkpoint.Index> fetch =
          (scope, done) ->
              new LogReader(scope, blocks, job.id())
                  .fetch(layer.index(), Checkpoint.Index.FORMAT, done);
      Optional.ofNullable(indexes.get(layer.index(), fetch)).ifPresent(found::add);
    }
    return found;
  }

  /** The job's latest checkpoint, if that is news and all about it is at hand. */
  private @Nullable State latest(
      JobAtRoundStart now, List<Checkpoint.Index> found, @Nullable Export described) {
    JobRecord job = now.job();
    Checkpoint checkpoint = now.checkpoint();
    if (kept != null && kept.batch() >= checkpoint.batch()) {
      return null;
    }
    Export.Point point = pointAfter(checkpoint.batch(), now);
    if (point == null) {
      return null;
    }
    List<Pack> packs = Pack.ofState(checkpoint.layers(), found);
    if (checkpoint.revision() == Checkpoint.IMPORTED
        && described != null
        && described.chunks().equals(Pack.chunksOf(packs))) {
      packs = inherited(described, checkpoint.layers().get(0).index(), found.get(0));
    }
    return new State(job.spec().code().revision(), point, packs, now);
  }

  /**
   * A restored job's first checkpoint is in the archive already, with other names for its blocks.
   */
  private List<Pack> inherited(Export described, BlockRef index, Checkpoint.Index imported) {
    Iterator<BlockRef> own = imported.chunks().iterator();
    List<Pack> packs = new ArrayList<>();
    for (Pack pack : described.packsOf(Pack.STATE)) {
      List<BlockRef> renamed = new ArrayList<>();
      for (BlockRef block : pack.blocks()) {
        renamed.add(pack.passedOver().get(renamed.size()) ? block : own.next());
      }
      packs.add(new Pack(pack.name(), Pack.STATE, renamed, pack.passedOver()));
    }
    packs.forEach(uploads::has);
    if (packs.stream().noneMatch(pack -> pack.blocks().contains(index))) {
      packs.addAll(Pack.of(Pack.STATE, List.of(index), chunk -> false));
    }
    return packs;
  }

  private Export.@Nullable Point pointAfter(long batch, JobAtRoundStart now) {
    return batch < 0
        ? Export.Point.START
        : points.get(
            batch,
            (scope, done) ->
                LogReader.ofLineage(scope, blocks, now.job().id())
                    .readAll(
                        now.head(),
                        batch,
                        batch,
                        read -> addLandmarks(scope, now.job(), batch, read.get(0), done)));
  }

  /** If the source is gone, the archive keeps the last checkpoint that can be found in a mirror. */
  private void addLandmarks(
      Scope scope, JobRecord job, long batch, Manifest its, Consumer<Export.Point> done) {
    StoreCall.run(
        scope,
        () -> Export.Point.after(batch, its, loader.landmarks(job.spec().source(), its.cuts())),
        point -> {
          trouble = "";
          done.accept(point);
        },
        why -> {
          trouble = "its source cannot be read: " + why;
          sought = null;
          scope.close();
        });
  }

  /**
   * The values of the batches after one; null until their files' sums are known. Adds those files'
   * packs to a list. The record forgets values with the lineage, and the archive may be older.
   */
  private @Nullable List<Parameter> parameters(
      JobAtRoundStart now, long batch, @Nullable Export described, List<Pack> packs) {
    List<Parameter> history = new ArrayList<>();
    Map<String, List<Pack>> files = new HashMap<>();
    long firstListed = Math.max(now.head().firstLineage(), EarlierValues.firstListed(now.job()));
    if (described != null && described.jobId() == now.job().id() && batch + 1 < firstListed) {
      for (Parameter value : described.parameters()) {
        if (value.fromBatch() < firstListed) {
          history.add(value);
          files.put(value.json(), described.packsOf(value.json()));
        }
      }
    }
    boolean isWhole = true;
    List<Parameter> dated = Parameter.dated(now.job().parameters(), now.head().committed() + 1);
    for (Parameter value : Parameter.neededFrom(dated, batch + 1)) {
      String json = value.json();
      List<BlockRef> pieces = StoredFile.blocksOf(value).toList();
      if (!pieces.isEmpty() || json.equals(StoredFile.EMPTY)) {
        String reference = referenceOf(pieces);
        isWhole &= reference != null;
        if (reference != null) {
          json = reference;
        }
        files.put(json, Pack.of(json, pieces));
      }
      history.add(new Parameter(value.name(), json, value.fromBatch()));
    }
    List<Parameter> needed = Parameter.neededFrom(history, batch + 1);
    needed.stream()
        .map(Parameter::json)
        .distinct()
        .forEach(json -> packs.addAll(files.getOrDefault(json, List.of())));
    return isWhole ? needed : null;
  }

  /** The original job's lineage, against which the next restored job is held if this one fails. */
  private List<Pack> inheritedPages(@Nullable Export described, JobRecord restoredJob) {
    List<Pack> pages = described == null ? List.of() : described.packsOf(Pack.LINEAGE);
    if (described != null && described.jobId() != restoredJob.id()) {
      pages.forEach(uploads::has);
    }
    return pages;
  }

  /** A new prefix has no description yet, so that of the old one is read. Null until then. */
  private @Nullable Export takenBy(JobSpec restoredJob) {
    return taken.get(
        restoredJob.id(),
        (scope, done) ->
            StoreCall.run(
                scope,
                () -> ArchiveOwnership.taken(loader, restoredJob),
                done,
                why -> scope.close()));
  }

  /** Null until it is worked out. */
  private @Nullable String fingerprintOf(JobSpec job) {
    Map<String, String> options = job.code().options();
    if (probation.lasts()) {
      return probation.fingerprint();
    }
    return options.isEmpty()
        ? ""
        : fingerprints.get(
            options,
            (scope, done) ->
                StoreCall.run(
                    scope,
                    () -> Fingerprint.of(job.firstId(), options),
                    done,
                    why -> scope.close()));
  }

  private static List<Pack> pagesFrom(Head head, long batch) {
    return head.pages().stream()
        .filter(page -> page.level() == 0 && page.lastBatch() >= batch)
        .flatMap(page -> Pack.of(Pack.LINEAGE, List.of(page.block())).stream())
        .toList();
  }

  private @Nullable String referenceOf(List<BlockRef> pieces) {
    return references.get(
        pieces,
        (scope, done) ->
            new JarBlocks(scope, blocks)
                .fetch(
                    pieces,
                    bytes ->
                        StoreCall.run(
                            scope, () -> Export.fileReference(bytes), done, why -> scope.close())));
  }

  private Code.@Nullable Piece sumOf(List<BlockRef> pieces) {
    return sums.get(
        pieces,
        (scope, done) ->
            new JarBlocks(scope, blocks).fetch(pieces, bytes -> done.accept(Export.sumOf(bytes))));
  }

  private Export.@Nullable Connectors factsOf(JobAtRoundStart now, long batch) {
    JobSpec spec = now.job().spec();
    long stoppedAt = now.hasStoppedAt(batch) ? batch : -1;
    return facts.get(
        new Occasion(spec.code().revision(), spec.loginHash(), now.sinks().size(), stoppedAt),
        (scope, done) -> {
          var unused =
              owner
                  .connectorFacts()
                  .whenComplete(
                      (found, refusal) -> {
                        trouble = refusal == null ? "" : String.valueOf(refusal.getMessage());
                        scope.run(refusal == null ? () -> done.accept(found) : scope::close);
                      });
        });
  }

  private static Growth growth(JobAtRoundStart now, @Nullable Export before, long serial) {
    JobRecord job = now.job();
    Archiving archiving = requireNonNull(job.spec().archiving());
    return new Growth(
        job.id(),
        archiving.generation(),
        serial,
        archiving.formerOwners(before == null ? null : before.growth()).toArray(),
        job.decisions(),
        job.spec().code().revision(),
        job.traits().repeatsBatches(),
        job.spec().code().semantics(),
        job.spec().settings(),
        now.progress(),
        job.traits().outputs(),
        "");
  }
}
