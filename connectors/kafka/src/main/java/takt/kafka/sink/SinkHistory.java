package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;

/**
 * Which jobs have filled a sink's topics, as its {@linkplain SinkClaims claims} and its list of
 * batches tell. These outlast the jobs, and include those of other clusters. Calls block, unless
 * they say otherwise.
 */
public final class SinkHistory {
  /** A running job lists a batch at least this often, unless its batches are longer. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /**
   * A job, with all that descend from it.
   *
   * @param id see {@link takt.api.connector.SinkContext#jobId}
   * @param base the topic in its sink's address
   * @param note null for a job of an earlier release
   * @param hasATopic whether its notes name one of this sink's topics
   * @param activeMs when it last claimed the sink, or listed its last batch
   */
  public record Filler(
      long id,
      String job,
      String base,
      @Nullable Note note,
      boolean hasATopic,
      boolean shares,
      long activeMs) {}

  /**
   * What a submit leaves among the claims. It claims nothing.
   *
   * @param seen how many of the topic's records its checks had read
   * @param cluster the id of the job's cluster
   */
  public record Note(
      List<String> inputs,
      List<String> topics,
      boolean shared,
      int seen,
      long cluster,
      long intervalMs) {
    /** A job that has moved to a mirror has read both copies. */
    Note then(Note later) {
      List<String> all = Stream.concat(inputs.stream(), later.inputs.stream()).distinct().toList();
      return new Note(all, later.topics, later.shared, later.seen, later.cluster, later.intervalMs);
    }
  }

  /**
   * @param job empty if no claim names it
   */
  public record Holder(String topic, String job) {}

  /** The end of a list of batches, or a claim. */
  private record Listed(long id, String job, long timeMs, long end) {}

  private final PinnedSink pinned;

  /** This sink's, as {@link #fillers} has last read them. */
  private List<SinkClaims.Written> seen = List.of();

  /** Does not block. */
  public SinkHistory(String sink) throws IOException {
    pinned = PinnedSink.read(sink);
  }

  /** Does not block. */
  public List<String> topics() {
    return pinned.topics();
  }

  /** Does not block. */
  public String base() {
    return pinned.base();
  }

  /** Does not block. */
  public boolean isShared() {
    return pinned.isShared();
  }

  /**
   * If the other's brokers do not answer, they are others as long as these have no trace of its
   * job. So an outage of one Kafka cluster holds up no job on another.
   */
  public boolean hasTheBrokersOf(SinkHistory other, long itsId) throws IOException {
    if (pinned.connection().bootstrap().equals(other.pinned.connection().bootstrap())) {
      return true;
    }
    try (Topics ours = new Topics(pinned.connection())) {
      String here = ours.clusterId();
      try (Topics theirs = new Topics(other.pinned.connection())) {
        return here.equals(theirs.tryingOnce().clusterId());
      } catch (IOException e) {
        if (mayHaveATraceOf(ours, other.pinned.claims(), itsId)) {
          throw e;
        }
        return false;
      }
    }
  }

  private static boolean mayHaveATraceOf(Topics topics, String claims, long id) throws IOException {
    return topics.describeAtOnce(claims).isPresent()
        && SinkClaims.readAll(topics.connection(), claims).stream()
            .anyMatch(written -> List.of(written.key().split("/", -1)).contains("" + id));
  }

  /** Gives a new job its {@linkplain Turns turn}, after the jobs that {@link #fillers} gave. */
  public void note(long id, List<String> inputs, long cluster, long intervalMs) throws IOException {
    Note note = new Note(inputs, topics(), isShared(), seen.size(), cluster, intervalMs);
    new SinkClaims(pinned, SinkHome.ANY, id).note(SinkClaims.INPUT, note);
  }

  /** Likewise for a job that is resumed. It writes only if another job has claimed the sink. */
  public void noteReturn(long id) throws IOException {
    Turns turns = new Turns(seen);
    if (turns.all().stream().anyMatch(turn -> turn.id() != id)) {
      var note = new Turns.Return(seen.size(), isShared());
      new SinkClaims(pinned, SinkHome.ANY, id).note(SinkClaims.RETURN, note);
    }
  }

  /** The name of the job that has first claimed this sink from a batch, under this id. */
  public Optional<String> claimantOf(long id, long batch) throws IOException {
    try (Topics topics = new Topics(pinned.connection())) {
      String markersId = topics.describe(pinned.markers()).map(t -> "" + t.topicId()).orElse("");
      return new Turns(seen)
          .all().stream()
              .filter(turn -> turn.id() == id && turn.batch() == batch)
              .filter(turn -> turn.markersId().equals(markersId))
              .map(Turns.Turn::job)
              .findFirst();
    }
  }

  /** When the other has filled the sink that both have. */
  public Succession successionOf(Filler own, Filler other) throws IOException {
    return own.base().equals(other.base())
        ? Succession.of(pinned.connection(), own.base() + "._batches", own.id(), other.id())
        : Succession.UNKNOWN;
  }

  /**
   * Those of this sink, latest first. Then those of each other sink that may have given an output
   * one of its topics, as far as the login sees them.
   */
  public List<Filler> fillers() throws IOException {
    Set<String> bases = new LinkedHashSet<>(List.of(base()));
    bases.addAll(topics());
    bases.add(base().replaceFirst("\\.[^.]*$", ""));
    List<Filler> all = new ArrayList<>();
    try (Topics topics = new Topics(pinned.connection())) {
      Set<String> names = topics.names();
      for (String base : bases) {
        if (names.contains(base + "._batches") && (base.equals(base()) || mayRead(topics, base))) {
          all.addAll(fillersOf(topics, base, names.contains(base + "._claims")));
        }
      }
    }
    return all;
  }

  private static boolean mayRead(Topics topics, String base) throws IOException {
    Set<AclOperation> read = Set.of(AclOperation.READ);
    return topics.lacking(base + "._batches", read).isEmpty()
        && (!topics.exists(base + "._claims") || topics.lacking(base + "._claims", read).isEmpty());
  }

  /**
   * Whether a job was just active in the filler's sink, and still lists batches after a while.
   *
   * @param ending how long a job that has ended may go on
   */
  public boolean isAtWork(Filler filler, Duration ending) throws IOException {
    if (ageMs(filler) >= QUIET.toMillis()) {
      return false;
    }
    long startNanos = System.nanoTime();
    long quietAtNanos = startNanos + QUIET.minusMillis(ageMs(filler)).toNanos();
    long end = endOf(filler.base() + "._batches");
    for (; System.nanoTime() - quietAtNanos < 0; LockSupport.parkNanos(LOOK_EVERY.toNanos())) {
      Listed last = lastListed(filler.base()).orElse(null);
      if (last != null && last.id() == filler.id() && last.end() > end) {
        if (System.nanoTime() - startNanos >= ending.toNanos()) {
          return true;
        }
        end = last.end();
        quietAtNanos = System.nanoTime() + QUIET.toNanos();
      }
    }
    return false;
  }

  /**
   * Names a topic in which a job holds rows back, and that job, unless this soon ends. Jobs whose
   * producer has a claim under this id and name do not count.
   */
  public Optional<Holder> holder(long id, @Nullable String job, Duration patience)
      throws IOException {
    long startNanos = System.nanoTime();
    try (Topics topics = new Topics(pinned.connection())) {
      for (String topic : topics()) {
        for (Holder holder = holderIn(topics, topic, id, job);
            holder != null;
            holder = holderIn(topics, topic, id, job)) {
          if (System.nanoTime() - startNanos >= patience.toNanos()) {
            return Optional.of(holder);
          }
          LockSupport.parkNanos(LOOK_EVERY.toNanos());
        }
      }
    }
    return Optional.empty();
  }

  private @Nullable Holder holderIn(Topics topics, String topic, long id, @Nullable String job)
      throws IOException {
    List<Turns.Turn> turns = new Turns(seen).all();
    for (long producer : HeldRows.holders(topics, topic).values()) {
      if (job == null || isAnothers(turns, producer, id, job)) {
        Stream<Turns.Turn> its = turns.stream().filter(turn -> turn.producerId() == producer);
        return new Holder(topic, its.map(Turns.Turn::job).reduce("", (first, last) -> last));
      }
    }
    return null;
  }

  /** The ids that a job takes after an accepted loss are in no claim. */
  private static boolean isAnothers(List<Turns.Turn> turns, long producer, long id, String job) {
    List<Turns.Turn> its = turns.stream().filter(turn -> turn.producerId() == producer).toList();
    return !its.isEmpty()
        && its.stream().noneMatch(turn -> turn.id() == id && turn.job().equals(job));
  }

  /**
   * Opens the rows that a job has left held. Those of a restored job that has taken its place stay,
   * as that one opens them in their turn.
   */
  public void release(long id, String job, int generation) throws IOException {
    List<SinkClaims.Written> claims = SinkClaims.readAll(pinned.connection(), pinned.claims());
    List<Turns.Turn> turns = new Turns(claims).all();
    Set<Long> own = new HashSet<>(pinned.acceptedOrNothing().producerIds());
    for (Turns.Turn turn : turns) {
      if (turn.id() == id && turn.job().equals(job)) {
        String successor = SuccessorWatch.keyOf(turn.producerId(), generation + 1);
        if (claims.stream().anyMatch(claim -> claim.key().equals(successor))) {
          return;
        }
        own.add(turn.producerId());
      }
    }
    for (String topic : topics()) {
      HeldRows.release(pinned.connection(), topic, (partition, producer) -> own.contains(producer));
    }
  }

  /** How long a job with long batches may yet be silent though it runs. Does not block. */
  public static Duration mayBeSilentFor(Filler filler) {
    long intervalMs = filler.note() == null ? 0 : filler.note().intervalMs();
    long leftMs = intervalMs + QUIET.toMillis() - ageMs(filler);
    return Duration.ofMillis(2 * intervalMs <= QUIET.toMillis() ? 0 : Math.max(0, leftMs));
  }

  private static long ageMs(Filler filler) {
    return Math.max(0, System.currentTimeMillis() - filler.activeMs());
  }

  /** The batch after the last that it has listed, or 0 if the list no longer has that. */
  public long nextBatchOf(Filler filler) throws IOException {
    String markers = filler.base() + "._batches";
    Header its = Marker.header(filler.id());
    AtomicLong next = new AtomicLong();
    BackwardSearch.read(
        pinned.connection(),
        markers,
        endOf(markers),
        record -> {
          if (Arrays.asList(record.headers().toArray()).contains(its)) {
            next.set(Marker.decode(record.value()).lastBatch() + 1);
          }
        },
        () -> next.get() > 0);
    return next.get();
  }

  /** A job claims whenever it begins after a stop, and the last marker covers any other start. */
  private List<Filler> fillersOf(Topics topics, String base, boolean hasClaims) throws IOException {
    String markersId = "" + KafkaSink.describe(topics, base + "._batches").topicId();
    List<SinkClaims.Written> records =
        hasClaims ? SinkClaims.readAll(pinned.connection(), base + "._claims") : List.of();
    seen = base.equals(base()) ? records : seen;
    Turns turns = new Turns(records);
    List<Listed> signs = new ArrayList<>();
    turns.all().stream()
        .filter(turn -> turn.markersId().equals(markersId))
        .forEach(turn -> signs.add(new Listed(turn.id(), turn.job(), turn.timeMs(), 0)));
    lastListed(base).ifPresent(signs::add);
    Map<Long, Long> activeMs = new HashMap<>();
    signs.forEach(sign -> activeMs.merge(sign.id(), sign.timeMs(), Math::max));
    Collections.reverse(signs);
    Set<Long> met = new HashSet<>();
    List<Filler> fillers = new ArrayList<>();
    for (Listed sign : signs) {
      long id = sign.id();
      if (met.add(id)) {
        boolean hasATopic = base.equals(base()) || namesATopic(records, id);
        long lastMs = activeMs.getOrDefault(id, 0L);
        fillers.add(
            new Filler(
                id, sign.job(), base, turns.noteOf(id), hasATopic, turns.shares(id), lastMs));
      }
    }
    return fillers;
  }

  private boolean namesATopic(List<SinkClaims.Written> records, long id) throws IOException {
    for (SinkClaims.Written written : records) {
      String key = written.key();
      if (key.equals(SinkClaims.INPUT + "/" + id)
          ? !Collections.disjoint(written.as(Note.class).topics(), topics())
          : topics().stream()
              .anyMatch(topic -> key.startsWith(SinkClaims.ADDED + "/" + id + "/" + topic + "/"))) {
        return true;
      }
    }
    return false;
  }

  private Optional<Listed> lastListed(String base) throws IOException {
    String markers = base + "._batches";
    long end = endOf(markers);
    return Samples.from(
            pinned.connection(), markers, Map.of(0, end - 1), (at, batch) -> listed(batch))
        .stream()
        .flatMap(Optional::stream)
        .reduce((earlier, later) -> later);
  }

  private static Optional<Listed> listed(RecordBatch batch) {
    for (var record : batch) {
      for (Header header : record.headers()) {
        String id = header.value() == null ? "" : new String(header.value(), UTF_8);
        if (header.key().equals(Marker.JOB_ID) && Turns.isId(id) && record.hasValue()) {
          try {
            String job = Marker.decode(Utils.toArray(record.value())).job();
            return Optional.of(
                new Listed(Long.parseLong(id), job, batch.maxTimestamp(), batch.nextOffset()));
          } catch (IOException notAMarker) {
            return Optional.empty();
          }
        }
      }
    }
    return Optional.empty();
  }

  private long endOf(String topic) throws IOException {
    return TopicEnds.of(pinned.connection(), topic, 1).get(0);
  }
}
