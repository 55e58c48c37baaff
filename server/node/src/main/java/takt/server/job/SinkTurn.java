package takt.server.job;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.ClusterId;
import takt.engine.job.Archiving;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.ExportedSinks;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.job.SinkTopics;
import takt.engine.job.SinkTopics.Neighbour;
import takt.engine.job.SinkTopics.Newcomer;
import takt.kafka.KafkaAddress;
import takt.kafka.sink.SinkHistory;
import takt.kafka.sink.SinkHistory.Filler;
import takt.kafka.sink.Succession;
import takt.runtime.OutputSchema;

/**
 * Checks that it is a new or resumed job's turn in one Kafka sink. {@link SinkSeam} covers the jobs
 * that it descends from, and this all others. Blocks.
 */
record SinkTurn(
    ClusterId here,
    Newcomer job,
    Endpoint.Member sink,
    SinkHistory history,
    List<Neighbour> neighbours) {

  /** A cancelled job first opens the rows that it holds. */
  private static final Duration ENDING = Duration.ofSeconds(4);

  void check() throws IOException {
    if (history.isShared()) {
      return;
    }
    List<Filler> fillers = fillers();
    for (Filler filler : fillers) {
      if (!isOwn(filler)) {
        requireAtRest(filler);
      }
    }
    if (!fillers.isEmpty() && !isRestored()) {
      requireNothingHeld(null);
    }
    if (job.from() == null) {
      return;
    }
    for (Filler filler : fillers) {
      if (isOwn(filler)) {
        return;
      }
      if (!shares(filler) && mayHaveTheInput(filler)) {
        requireSeam(filler);
        return;
      }
    }
  }

  void resumeAt(long nextBatch) throws IOException {
    List<Filler> fillers = fillers();
    requireNoSuccessor(nextBatch);
    if (!history.isShared()) {
      Filler own = fillers.stream().filter(this::isOwn).findFirst().orElse(null);
      for (Filler later : fillers.stream().takeWhile(one -> !isOwn(one)).toList()) {
        if (!shares(later) && !hasRunBeside(own, later)) {
          requireAtRest(later);
          requireOwnPlace(own, nextBatch, later);
          requireNothingHeld(name());
        }
      }
    }
    history.noteReturn(id());
  }

  private void requireAtRest(Filler other) throws IOException {
    String way =
        " Stop that job first, or use another topic. To share it, add %s to the sink's address"
            .formatted(SinkTopics.SHARED);
    SinkHistory.Note note = other.note();
    boolean isOfThisCluster = note != null && note.cluster() == here.bits();
    if (history.isAtWork(other, isOfThisCluster ? ENDING : Duration.ZERO)) {
      throw new IllegalArgumentException(
          "the running job '%s' of another cluster fills %s, which would get the rows of both jobs.%s"
              .formatted(other.job(), sink.label(), way));
    }
    Duration doubt = SinkHistory.mayBeSilentFor(other);
    if (note != null && !isOfThisCluster && !doubt.isZero()) {
      throw new IllegalArgumentException(
          "job '%s' of another cluster fills %s in batches of %d ms, and may be running. If it is not, try again in %d s.%s"
              .formatted(other.job(), sink.label(), note.intervalMs(), doubt.toSeconds() + 1, way));
    }
  }

  /** This job's rows would wait behind another's held ones. */
  private void requireNothingHeld(@Nullable String ownName) throws IOException {
    SinkHistory.Holder holder = history.holder(id(), ownName, ENDING).orElse(null);
    if (holder != null) {
      throw new IllegalArgumentException(
          ("%s holds rows back in topic '%s' until their earlier batches are whole, and new rows would"
                  + " wait behind them. If it still runs, on another cluster, mend its sink and stop it."
                  + " If it has ended, resume it and stop it, or delete it with --drop-unpublished."
                  + " Only if it is lost, use 'takt release', which opens the rows out of order")
              .formatted(
                  holder.job().isEmpty() ? "a job" : "job '" + holder.job() + "'", holder.topic()));
    }
  }

  private boolean isRestored() {
    Archiving archiving = job.spec().archiving();
    return archiving != null && archiving.generation() > 0;
  }

  private String name() {
    return Endpoint.partName(job.spec().name(), sink.name());
  }

  /** A restored job has the claims of its original, whatever its name. */
  private void requireNoSuccessor(long nextBatch) throws IOException {
    String claimant = isRestored() ? name() : history.claimantOf(id(), nextBatch).orElse(name());
    if (!claimant.equals(name())) {
      throw new IllegalArgumentException(
          ("another job, '%s', has taken over %s from batch %d, by the same export. Go on with that job,"
                  + " or submit this job's export with another sink. If that job is gone and has"
                  + " published nothing, delete the topic '%s._claims' and resume this one")
              .formatted(claimant, sink.label(), nextBatch, history.base()));
    }
  }

  /** Jobs of an earlier release could not say that they share a topic. */
  private boolean hasRunBeside(@Nullable Filler own, Filler other) throws IOException {
    return other.note() == null
        && (recordsOf(other).anyMatch(one -> one.job().state().isActive())
            || (own != null && history.successionOf(own, other) == Succession.BESIDE_OR_BEFORE));
  }

  /** A job that has written nothing has no place to lose. */
  private void requireOwnPlace(@Nullable Filler own, long nextBatch, Filler later)
      throws IOException {
    if (own != null
        && mayHaveTheInput(later)
        && (!doubtAbout(later).isEmpty() || history.nextBatchOf(own) < nextBatch)) {
      throw new IllegalArgumentException(
          ("job '%s' has taken this job's place in %s, on the same input, so a resume could repeat its rows."
                  + " Go on with that job, or submit this job's export with another sink."
                  + " To have the rows of both, give 'takt reconnect' the sink's address with %s")
              .formatted(later.job(), sink.label(), SinkTopics.SHARED));
    }
  }

  private List<Filler> fillers() throws IOException {
    return history.fillers().stream().filter(one -> one.hasATopic() || fillsATopic(one)).toList();
  }

  void note() throws IOException {
    long intervalMs = job.traits().paced() ? job.spec().settings().intervalMs() : 0;
    history.note(id(), List.copyOf(start().inputs()), here.bits(), intervalMs);
  }

  private long id() {
    return SinkRoute.idOf(job.spec().firstId(), sink.name());
  }

  private void requireSeam(Filler last) throws IOException {
    String doubt = doubtAbout(last);
    if (!doubt.isEmpty()) {
      throw new IllegalArgumentException(
          ("%s was last filled by job '%s', %s, so rows could be repeated or lost."
                  + " Stop that job and go on from its export, or give another sink."
                  + " If the two jobs' rows have nothing to do with each other, add %s to the sink's address")
              .formatted(sink.label(), last.job(), doubt, SinkTopics.SHARED));
    }
  }

  /** Empty if the job begins just where that one ended. */
  private String doubtAbout(Filler last) throws IOException {
    List<Neighbour> known = recordsOf(last).toList();
    if (known.isEmpty()) {
      return last.note() == null
          ? "of an earlier release, whose input this cluster does not know"
          : "from the same input, and this cluster does not know where it ended";
    }
    long listed = history.nextBatchOf(last);
    Neighbour ended =
        known.stream()
            .filter(one -> one.cuts() != null && one.nextBatch() == listed)
            .findFirst()
            .orElse(null);
    if (ended == null) {
      return "from the same input, and the sink does not show that it has all of that job's batches and no others";
    }
    String difference = start().differenceFrom(placeOf(ended));
    if (!difference.isEmpty()) {
      return "from the same input. " + difference;
    }
    return job.keepsTime()
        ? "from the same input. The export begins at the same records, but at another time, and its windows or timers give rows without records"
        : "";
  }

  /** A job of which nothing is known may have it. */
  private boolean mayHaveTheInput(Filler filler) {
    Set<String> inputs = new HashSet<>();
    if (filler.note() != null) {
      inputs.addAll(filler.note().inputs());
    }
    recordsOf(filler).forEach(one -> inputs.addAll(placeOf(one).inputs()));
    return inputs.isEmpty() || !Collections.disjoint(inputs, start().inputs());
  }

  /** A job that shares the topic has no place there that another could take. */
  private boolean shares(Filler filler) {
    return filler.shares() || sinksOf(filler).anyMatch(SinkHistory::isShared);
  }

  private boolean fillsATopic(Filler filler) {
    return sinksOf(filler).anyMatch(its -> !Collections.disjoint(its.topics(), history.topics()));
  }

  /** Its sink may have had any output's name. */
  private boolean isOwn(Filler filler) {
    Stream<String> exported =
        Stream.ofNullable(job.from())
            .flatMap(from -> new ExportedSinks(from).notes().stream())
            .map(Export.ConnectorNote::name);
    return Stream.of(
            Stream.of(""), job.traits().outputs().stream().map(OutputSchema::name), exported)
        .flatMap(names -> names)
        .anyMatch(name -> SinkRoute.idOf(job.spec().firstId(), name) == filler.id());
  }

  private Stream<Neighbour> recordsOf(Filler filler) {
    return neighbours.stream().filter(one -> partsOf(one.job(), filler).findAny().isPresent());
  }

  private Stream<SinkHistory> sinksOf(Filler filler) {
    return neighbours.stream()
        .flatMap(one -> partsOf(one.job(), filler))
        .map(KafkaSinkTopics::historyOf);
  }

  private static Stream<Endpoint.Member> partsOf(JobRecord other, Filler filler) {
    return other.spec().sink().partsOf(KafkaAddress.SCHEME).stream()
        .filter(part -> SinkRoute.idOf(other.spec().firstId(), part.name()) == filler.id());
  }

  private InputPlace start() {
    Endpoint source = job.spec().source();
    InputPlace here = InputPlace.of(source, job.traits().input(), job.cuts());
    Export from = job.from();
    return from == null
        ? here
        : here.and(InputPlace.of(source, from.source().identity(), from.cuts()));
  }

  private static InputPlace placeOf(Neighbour other) {
    JobRecord record = other.job();
    return InputPlace.of(
        record.spec().source(),
        record.traits().input(),
        requireNonNullElse(other.cuts(), List.of()));
  }
}
