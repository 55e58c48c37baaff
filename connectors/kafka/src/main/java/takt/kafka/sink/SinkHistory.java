package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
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
  /**
   * Lets a job fill topics that another fills too. There is no figure, since the request is
   * otherwise refused. It is off because each record may then get two rows. Give it if the jobs'
   * rows belong together. See journal/bugs/R5-X1-jobs-on-one-sink.md.
   */
  private static final String SHARED = "shared_topic";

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
   */
  public record Filler(long id, String job, String base, @Nullable Note note, boolean hasATopic) {}

  /** What a submit leaves among the claims. It claims nothing. */
  public record Note(List<String> inputs, List<String> topics, boolean shared) {}

  /** The end of a list of batches. */
  private record Listed(long id, String job, long timeMs, long end) {}

  private final PinnedSink pinned;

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
    return pinned.risks() != null && pinned.risks().contains(SHARED);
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

  public void note(long id, List<String> inputs) throws IOException {
    new SinkClaims(pinned, SinkHome.ANY, id).note(new Note(inputs, topics(), isShared()));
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
      Set<String> seen = topics.names();
      for (String base : bases) {
        if (seen.contains(base + "._batches") && (base.equals(base()) || mayRead(topics, base))) {
          all.addAll(fillersOf(topics, base, seen.contains(base + "._claims")));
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

  /** Whether a job has just listed a batch in the filler's sink, and soon lists another. */
  public boolean isAtWork(Filler filler) throws IOException {
    Listed last = lastListed(filler.base()).filter(its -> its.id() == filler.id()).orElse(null);
    if (last == null) {
      return false;
    }
    long ageMs = Math.max(0, System.currentTimeMillis() - last.timeMs());
    long endNanos = System.nanoTime() + QUIET.minusMillis(ageMs).toNanos();
    while (endOf(filler.base() + "._batches") == last.end()) {
      if (System.nanoTime() - endNanos >= 0) {
        return false;
      }
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
    return true;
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
    List<Map.Entry<Long, String>> turns = new ArrayList<>();
    Map<Long, Note> notes = new HashMap<>();
    Set<Long> withATopic = new HashSet<>();
    for (SinkClaims.Written written :
        hasClaims
            ? SinkClaims.readAll(pinned.connection(), base + "._claims")
            : List.<SinkClaims.Written>of()) {
      String[] key = written.key().split("/", -1);
      if (key.length == 3 && isId(key[0]) && key[2].equals(markersId)) {
        turns.add(Map.entry(Long.parseLong(key[0]), written.as(SinkClaims.Claim.class).job()));
      } else if (key.length == 2 && key[0].equals(SinkClaims.INPUT) && isId(key[1])) {
        Note note = notes.merge(Long.parseLong(key[1]), written.as(Note.class), SinkHistory::both);
        if (!Collections.disjoint(note.topics(), topics())) {
          withATopic.add(Long.parseLong(key[1]));
        }
      } else if (key.length == 4
          && key[0].equals(SinkClaims.ADDED)
          && isId(key[1])
          && topics().contains(key[2])) {
        withATopic.add(Long.parseLong(key[1]));
      }
    }
    lastListed(base).ifPresent(last -> turns.add(Map.entry(last.id(), last.job())));
    Collections.reverse(turns);
    Set<Long> met = new HashSet<>();
    return turns.stream()
        .filter(turn -> met.add(turn.getKey()))
        .map(
            turn -> {
              long id = turn.getKey();
              boolean hasATopic = base.equals(base()) || withATopic.contains(id);
              return new Filler(id, turn.getValue(), base, notes.get(id), hasATopic);
            })
        .toList();
  }

  /** A job that has moved to a mirror has read both copies. */
  private static Note both(Note earlier, Note later) {
    List<String> inputs =
        Stream.concat(earlier.inputs().stream(), later.inputs().stream()).distinct().toList();
    return new Note(inputs, later.topics(), later.shared());
  }

  private static boolean isId(String text) {
    return text.matches("\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE;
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
        if (header.key().equals(Marker.JOB_ID) && isId(id) && record.hasValue()) {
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
