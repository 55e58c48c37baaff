package takt.engine.recompute;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.commit.CommitterBlocks;
import takt.engine.commit.IndexParts;
import takt.engine.commit.PendingPuts;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Scope;
import takt.engine.migrations.EarlierOwners;
import takt.engine.policy.RecomputeTuning;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.recompute.RecomputeMessages.Answer;
import takt.engine.recompute.RecomputeMessages.Outcome;
import takt.engine.recompute.RecomputeMessages.Round;
import takt.engine.recompute.RecomputeMessages.Save;
import takt.engine.recompute.RecomputeMessages.Sum;
import takt.engine.recompute.RecomputeMessages.Trouble;
import takt.store.BlockId;
import takt.store.BlockRef;

/**
 * Leads one recomputation: a replay beside the job that makes lost blocks again, from the nearest
 * checkpoint that is whole. It reads the lineage, hands it to a {@link RecomputeTeam} in rounds,
 * and compares the digests that come back. The team then stores a substitute for every block of
 * output from the first wanted batch on, or a checkpoint if that is what was lost. A holder that
 * still has the original of a block keeps only that.
 */
final class Recomputation {
  private static final Logger LOG = LoggerFactory.getLogger(Recomputation.class);
  private static final String DISKS_OR_SKIP =
      "Bring back workers that are down with their disks; or read on from a later batch, and submit"
          + " anew a job that publishes.";

  /** Why a range of batches cannot be made, as a clause, and what would help, as a sentence. */
  record Failure(long firstBatch, long lastBatch, String why, String remedy) {}

  /** Takes over the team once that has a state, in place of storing it. */
  interface Sequel {
    /** Is called again if the state has to be made anew. */
    void begin(Consumer<Round> team);

    void roundEnded(Outcome outcome);

    /** Hears that the team has ended, and whether no other will follow. */
    void troubled(Trouble trouble, boolean isFinal);
  }

  private final RecomputeContext recomputeContext;
  private final @Nullable Sequel sequel;
  private final RecomputeParts parts;
  private final JobRecord job;
  private final Head head;
  private final long firstBatch;

  /** The last that it can reach. */
  private final long lastBatch;

  /** Whether it makes the state before {@link #firstBatch}, and no output. */
  private final boolean makesState;

  private final List<Checkpoint> allBases;

  /** The checkpoints to start from that are not known to be lost, the nearest first. */
  private final Deque<Checkpoint> bases;

  private final Deque<Manifest> manifests = new ArrayDeque<>();
  private final Set<BlockId> awaited = new HashSet<>();
  private final RecomputeTakers takers;
  private final PendingPuts puts;

  /** Lasts as long as one try. */
  private Scope trying;

  private @Nullable RecomputeTeam team;
  private @Nullable EarlierOwners earlierOwners;

  /** The first batch whose owners this try knows. */
  private long ownedFrom;

  private boolean busy;
  private boolean hasState;

  /** The first batch that no round has had. */
  private long next;

  private List<Manifest> running = List.of();
  private long confirmedThrough;
  private long storingThrough;
  private long storedThrough;
  private long wantedThrough;

  /** How many more batches that are not empty to make, past the last that is wanted. */
  private long ahead;

  private long madeBatches;

  /** Ends the recomputation once the batches before it are stored. */
  private @Nullable Trouble mismatch;

  private @Nullable Failure failure;
  private @Nullable Checkpoint state;

  Recomputation(
      RecomputeContext recomputeContext,
      RecomputeParts parts,
      JobRecord job,
      Head head,
      long firstBatch,
      boolean makesState) {
    this(recomputeContext, parts, job, head, firstBatch, makesState, null);
  }

  /** Makes the state before a batch for a sequel. */
  Recomputation(
      RecomputeContext recomputeContext,
      RecomputeParts parts,
      JobRecord job,
      Head head,
      long firstBatch,
      Sequel sequel) {
    this(recomputeContext, parts, job, head, firstBatch, true, sequel);
  }

  private Recomputation(
      RecomputeContext recomputeContext,
      RecomputeParts parts,
      JobRecord job,
      Head head,
      long firstBatch,
      boolean makesState,
      @Nullable Sequel sequel) {
    this.sequel = sequel;
    this.recomputeContext = recomputeContext;
    this.parts = parts;
    this.job = job;
    this.head = head;
    this.firstBatch = firstBatch;
    this.makesState = makesState;
    takers = new RecomputeTakers(recomputeContext);
    puts = new PendingPuts(recomputeContext.blocks());
    trying = new Scope(recomputeContext.world());
    allBases = head.bases(job.spec().beganEmpty());
    long before = makesState && sequel == null ? firstBatch - 1 : firstBatch;
    long earliest = job.spec().earliestBaseOf(firstBatch);
    bases =
        new ArrayDeque<>(
            allBases.stream()
                .filter(base -> base.batch() >= earliest && base.batch() < before)
                .toList());
    lastBatch = Math.min(head.committed(), job.spec().lastReachableFrom(firstBatch));
    storedThrough = firstBatch - 1;
    wantedThrough = makesState ? firstBatch - 1 : firstBatch;
    ahead = makesState ? 0 : RecomputeTuning.BATCHES_AHEAD;
    begin("no checkpoint before it is kept, nor the lineage from the job's start");
  }

  JobRecord job() {
    return job;
  }

  long firstBatch() {
    return firstBatch;
  }

  boolean makesState() {
    return makesState;
  }

  boolean makesStateAfterCheckpoint() {
    return makesState && wantedThrough > head.checkpoint().batch();
  }

  @Nullable Failure failure() {
    return failure;
  }

  /** The checkpoint that was asked for, once it has all its copies. */
  @Nullable Checkpoint state() {
    return state;
  }

  /**
   * Whether this is the run to wait for. A later checkpoint may be lost as well, so it is worth a
   * new run only if it saves more batches than this one would have to repeat.
   */
  boolean makes(long batch) {
    long reached = Math.max(next, firstBatch);
    long covered = reached - (bases.isEmpty() ? 0 : bases.element().batch());
    return !makesState
        && batch >= firstBatch
        && batch <= lastBatch
        && allBases.stream()
            .noneMatch(
                b ->
                    b.batch() < batch
                        && b.batch() - reached > covered + RecomputeTuning.BATCHES_AHEAD);
  }

  boolean hasMade(long batch) {
    return batch >= firstBatch && batch <= storedThrough;
  }

  /** Whether it has stored the batch that it was started for. */
  boolean isStored() {
    return hasMade(firstBatch);
  }

  /** The more has turned out to be lost, the further it goes on unasked. */
  void want(long batch) {
    if (batch > wantedThrough) {
      wantedThrough = batch;
      ahead = Math.max(RecomputeTuning.BATCHES_AHEAD, madeBatches);
      trying.run(this::proceed);
    }
  }

  void heard(Answer answer) {
    takers.heard(answer);
    if (team != null) {
      team.heard(answer);
    }
  }

  void close() {
    trying.close();
    puts.cancelAfter(-1);
    if (team != null) {
      team.close();
      team = null;
    }
  }

  /** Starts a try from the nearest base. */
  private void begin(String otherwise) {
    close();
    trying =
        new Scope(recomputeContext.world())
            .containing(defect -> fail(RecomputeThread.broken(recomputeContext, defect)));
    Checkpoint base = bases.peek();
    if (base == null) {
      fail(new Trouble(Trouble.Kind.DISKS, otherwise, 0));
      return;
    }
    LOG.info(
        "Job {} makes {} again, starting at batch {}",
        job.spec().name(),
        makesState ? "its state after batch " + wantedThrough : "batch " + (storedThrough + 1),
        base.batch() + 1);
    busy = true;
    hasState = false;
    ownedFrom = Long.MAX_VALUE;
    earlierOwners = makesState ? null : new EarlierOwners(lineage());
    mismatch = null;
    running = List.of();
    next = base.batch() + 1;
    confirmedThrough = storedThrough;
    storingThrough = storedThrough;
    manifests.clear();
    awaited.clear();
    new LossWatch(
        trying,
        recomputeContext.blocks(),
        id -> awaited.contains(id) || (id.job() == job.id() && id.kind() == BlockId.Kind.LINEAGE),
        trouble -> troubled(trouble, -1));
    withPoint(
        base,
        point ->
            readMore(
                () -> withChunks(base.layers(), List.of(), chunks -> gatherTeam(point, chunks))));
  }

  private void withPoint(Checkpoint base, Consumer<AttemptStart.Point> then) {
    if (base.batch() < 0) {
      then.accept(new AttemptStart.Point(base.batch(), null, List.of()));
    } else {
      read(
          base.batch(),
          from ->
              then.accept(
                  new AttemptStart.Point(base.batch(), from.get(0).carry(), from.get(0).cuts())));
    }
  }

  private void withChunks(
      List<Checkpoint.Layer> layers, List<BlockRef> earlier, Consumer<List<BlockRef>> then) {
    if (layers.isEmpty()) {
      then.accept(earlier);
      return;
    }
    awaited.add(layers.get(0).index().id());
    lineage()
        .fetch(
            layers.get(0).index(),
            Checkpoint.Index.FORMAT,
            index -> {
              awaited.clear();
              List<BlockRef> chunks = new ArrayList<>(earlier);
              List<Checkpoint.Layer> later = layers.subList(1, layers.size());
              chunks.addAll(index.chunksUnder(later));
              withChunks(later, chunks, then);
            });
  }

  private void gatherTeam(AttemptStart.Point point, List<BlockRef> chunks) {
    byte[] owners =
        manifests.stream()
            .map(Manifest::owners)
            .filter(o -> o.length > 0)
            .findFirst()
            .orElse(new byte[0]);
    RecomputeTeam.Origin origin =
        new RecomputeTeam.Origin(point, manifests.element().revision(), chunks, owners);
    team =
        new RecomputeTeam(
            trying,
            recomputeContext,
            parts,
            job,
            takers.seatsOf(job.spec().settings().keyGroups()),
            origin,
            this::roundEnded,
            this::troubled);
  }

  private void troubled(Trouble trouble, int seat) {
    if (sequel != null) {
      sequel.troubled(trouble, false);
    }
    if (trouble.kind() == Trouble.Kind.EARLIER_STATE) {
      Checkpoint tried = bases.peek();
      bases.removeIf(
          base ->
              base.layers().stream().anyMatch(l -> l.index().id().batch() == trouble.subject()));
      // A promoted shadow's chunks have other batches than their layer.
      bases.removeIf(base -> base.equals(tried) && base.revision() == Checkpoint.IMPORTED);
      begin(trouble.why());
    } else if (takers.mayMend(trouble, seat)) {
      LOG.info("A replay of job {} begins anew, as {}", job.spec().name(), trouble.why());
      begin(trouble.why());
    } else {
      fail(trouble);
    }
  }

  private void fail(Trouble trouble) {
    long from = storedThrough + 1;
    // Later batches have a nearer state to start from.
    long last =
        allBases.stream()
            .mapToLong(Checkpoint::batch)
            .filter(b -> b >= from)
            .min()
            .orElse(lastBatch);
    String remedy =
        switch (trouble.kind()) {
          case MEMORY ->
              "Add workers or stop running jobs for a while, or bring back workers that are down"
                  + " with their disks.";
          case INPUT, OTHER_WORKERS -> "Restore the input, if that is the cause. " + DISKS_OR_SKIP;
          case EARLIER_STATE, DISKS -> DISKS_OR_SKIP;
        };
    failure = new Failure(from, Math.max(from, last), trouble.why(), remedy);
    close();
    if (sequel != null) {
      sequel.troubled(trouble, true);
    }
  }

  private void roundEnded(Outcome outcome) {
    storedThrough = storingThrough;
    if (hasState && sequel != null) {
      sequel.roundEnded(outcome);
      return;
    }
    if (hasState) {
      storeIndex(outcome.chunks());
      return;
    }
    long through = next - 1;
    for (int i = 0; i < running.size() && mismatch == null; i++) {
      mismatch = compare(running.get(i), outcome.batches().get(i)).orElse(null);
      through = mismatch == null ? through : running.get(i).batch() - 1;
    }
    if (!running.isEmpty()) {
      confirmedThrough = Math.max(confirmedThrough, through);
    }
    running = List.of();
    busy = false;
    proceed();
  }

  private Optional<Trouble> compare(Manifest manifest, Sum made) {
    String name = "batch " + manifest.batch();
    // The root's own rows are in the manifest, and their digest is not known apart.
    boolean rowsDiffer = manifest.rows().length == 0 && made.output() != manifest.digest();
    String why = "";
    if (made.replay().input() != manifest.replay().input()) {
      why = "the input of " + name + " has changed since it was committed";
    } else if (rowsDiffer || manifest.replay().firstStageUnlike(made.replay()) >= 0) {
      why = name + " came out differently from the same input, so the job is not deterministic";
    } else if (!made.fitsBlocks() && manifest.batch() < ownedFrom) {
      why =
          "an earlier release wrote "
              + name
              + " and did not record which rows were in which block, and its other blocks do not"
              + " tell";
      return Optional.of(new Trouble(Trouble.Kind.DISKS, why, 0));
    } else if (!made.fitsBlocks()) {
      why = "the rows of " + name + " came from other key groups than before";
    }
    return why.isEmpty() ? Optional.empty() : Optional.of(new Trouble(Trouble.Kind.INPUT, why, 0));
  }

  private void proceed() {
    if (busy || team == null) {
      return;
    }
    if (mismatch == null && isDue(next) && manifests.isEmpty()) {
      busy = true;
      readMore(
          () -> {
            busy = false;
            proceed();
          });
      return;
    }
    boolean keepsRows = !makesState && next > confirmedThrough;
    running = mismatch == null ? takeRound(team.size(), keepsRows) : List.of();
    if (running.isEmpty() && mismatch == null) {
      confirmedThrough = Math.max(confirmedThrough, next - 1);
    }
    if (!running.isEmpty() || (!makesState && storedThrough < confirmedThrough)) {
      lead(new Round(confirmedThrough, running, keepsRows, null, null));
    } else if (mismatch != null) {
      fail(mismatch);
    } else if (isDue(next)) {
      proceed();
    } else if (sequel != null) {
      hasState = true;
      sequel.begin(this::lead);
    } else if (makesState) {
      hasState = true;
      lead(
          new Round(-1, List.of(), false, new Save(wantedThrough, head.checkpoint().side()), null));
    }
  }

  private void lead(Round round) {
    busy = true;
    storingThrough = makesState ? storedThrough : confirmedThrough;
    requireNonNull(team).lead(round);
  }

  private boolean isDue(long batch) {
    return batch <= wantedThrough || (ahead > 0 && batch <= lastBatch);
  }

  /**
   * Batches that run the same stages of one revision, all of whose rows are kept or none.
   * Iterations may share a round, since the lineage has the model of each. Without owners one
   * worker gets all rows, so the round is shorter.
   */
  private List<Manifest> takeRound(int workers, boolean keepsRows) {
    List<Manifest> round = new ArrayList<>();
    long records = 0;
    double bytes = 0;
    while (!manifests.isEmpty()
        && isDue(next)
        && round.size() < RecomputeTuning.ROUND_BATCHES
        && (round.isEmpty() || next != head.firstIteration())
        && records
            < RecomputeTuning.ROUND_RECORDS_A_WORKER * (keepsRows && next < ownedFrom ? 1 : workers)
        && (keepsRows || makesState || next <= confirmedThrough)
        && (round.isEmpty() || round.get(0).revision() == manifests.element().revision())) {
      Manifest manifest = manifests.element();
      bytes += manifest.isSkipped() ? 0 : manifest.bytesOfAWorker(1.0 / workers);
      if (!round.isEmpty() && bytes > ShuffleTuning.JOINED_BYTES_A_WORKER) {
        break;
      }
      if (manifest.owners().length > 0) {
        ownedFrom = Math.min(ownedFrom, manifest.batch());
      }
      if (!manifests.remove().isSkipped()) {
        round.add(manifest);
        records += manifest.totals().records();
        madeBatches += keepsRows ? 1 : 0;
        ahead -= next > wantedThrough ? 1 : 0;
      }
      next = manifest.lastBatch() + 1;
    }
    return round;
  }

  private void storeIndex(IndexParts chunks) {
    Checkpoint lost = head.checkpoint();
    JobRecord own = job.withFence(requireNonNull(team).fence());
    new CommitterBlocks(trying, puts, own, recomputeContext.seat())
        .put(
            BlockId.Kind.CHECKPOINT,
            wantedThrough,
            Checkpoint.indexBlockOn(lost.side()),
            () -> Checkpoint.Index.FORMAT.encode(chunks.whole()),
            index -> {
              List<Checkpoint.Layer> layers =
                  List.of(new Checkpoint.Layer(index, chunks.sizeBytes()));
              state =
                  new Checkpoint(
                      wantedThrough,
                      lost.revision(),
                      lost.startedAtMs(),
                      layers,
                      lost.rosterVersion());
              close();
            });
  }

  private void readMore(Runnable then) {
    Consumer<List<Manifest>> take =
        some -> {
          manifests.addAll(some);
          then.run();
        };
    EarlierOwners earlier = earlierOwners;
    read(next, earlier == null ? take : some -> earlier.complete(some, head, take));
  }

  private LogReader lineage() {
    return LogReader.ofLineage(trying, recomputeContext.blocks(), job.id());
  }

  private void read(long batch, Consumer<List<Manifest>> found) {
    lineage()
        .read(
            batch,
            result -> {
              if (result instanceof LogReader.Batches batches) {
                found.accept(batches.manifests());
              } else {
                String why = "the lineage of batch " + batch + " is no longer kept";
                fail(new Trouble(Trouble.Kind.DISKS, why, 0));
              }
            });
  }
}
