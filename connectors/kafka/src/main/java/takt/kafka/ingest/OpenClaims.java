package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import takt.kafka.Topics;

/**
 * Lets a topic be trimmed while requests with keys are unfinished. Only a search of the partition
 * shows whether an unsettled piece was stored, so that search is made, and its result put in the
 * {@link ClaimTopic}, before the records go. Thread-safe.
 */
public final class OpenClaims implements Closeable {
  /** Input that is kept this long outlasts the keys of its requests. */
  public static final Duration MATTER_FOR = ClaimAges.KEPT;

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private record Open(Piece piece, long entry) {}

  private final Topics topics;
  private final PieceSender sender;
  private final ClaimTopic log;

  /** The unsettled claims among the entries before {@link #position}, oldest first. */
  private final Map<Piece.Slot, Open> unsettled = new LinkedHashMap<>();

  private long position = -1;
  private boolean closed;

  /** Does not wait for the network. */
  public OpenClaims(Topics topics, String topic, String topicId) {
    this.topics = topics;
    log = new ClaimTopic(topics.connection(), topicId);
    sender = new PieceSender(topics.connection(), topic, topicId);
  }

  /**
   * Whether requests with keys were ever stored in an input, as far as this login has a part in
   * them.
   */
  public static boolean wereMadeFor(Topics topics, String topicId) throws IOException {
    String name = ClaimTopic.nameFor(topicId);
    return topics.exists(name) && topics.offsets(name, 1, OffsetSpec.latest()).get(0).offset() > 0;
  }

  /** Returns once no claim needs the records before these offsets. */
  public synchronized void free(Map<TopicPartition, Long> before) throws IOException {
    if (closed) {
      throw new IOException("the source is closed");
    }
    if (position < 0 && !KeysTrace.exists(topics, log.name)) {
      return;
    }
    readToEnd(Deadline.after(PATIENCE));
    for (var each : before.entrySet()) {
      List<Piece> its =
          unsettled.values().stream()
              .map(Open::piece)
              .filter(piece -> piece.partition() == each.getKey().partition())
              .filter(piece -> piece.floor() < each.getValue())
              .toList();
      if (!its.isEmpty()) {
        note(its);
      }
    }
  }

  /** It keeps no names, so a claim that got none of its own counts until it is withdrawn. */
  private void readToEnd(Deadline deadline) throws IOException {
    long end = log.end(deadline);
    long start = log.start(deadline);
    if (position < start || position > end) {
      position = start;
    }
    forgetBefore(start);
    while (position < end) {
      for (ClaimTopic.Read read : log.read(position, deadline)) {
        position = read.offset() + 1;
        if (read.entry() instanceof Claim claim) {
          unsettled.put(claim.piece().slot(), new Open(claim.piece(), read.offset()));
        } else if (read.entry() instanceof ClaimEntry.Searched searched) {
          unsettled.computeIfPresent(
              searched.slot(),
              (slot, open) -> new Open(open.piece.notBefore(searched.floor()), open.entry));
        } else if (read.entry() instanceof ClaimEntry.Settlement settlement) {
          unsettled.remove(settlement.slot());
        } else if (read.entry() instanceof ClaimEntry.Tick tick) {
          forgetBefore(tick.floor());
        }
      }
    }
  }

  private void forgetBefore(long offset) {
    unsettled.values().removeIf(open -> open.entry < offset);
  }

  private void note(List<Piece> pieces) throws IOException {
    PieceSender.Search search = sender.search(pieces, Deadline.after(PATIENCE));
    for (Piece piece : pieces) {
      Piece.Stored found = search.found().get(piece);
      if (found != null || search.covers(piece)) {
        ClaimEntry note =
            found != null
                ? new ClaimEntry.Settlement(piece.slot(), found)
                : new ClaimEntry.Searched(piece.slot(), search.end());
        log.write(List.of(note), Deadline.after(PATIENCE));
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    sender.close();
    log.close();
  }
}
