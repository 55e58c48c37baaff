package takt.kafka.sink;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.kafka.sink.SinkHistory.Note;

/**
 * Whose turn it is in a sink, by its topic of {@linkplain SinkClaims claims} alone. A job has lost
 * its turn if another on the same input has claimed the sink, and no submit or resume of the job
 * has seen that claim. The claims of a job that has lost its turn count for nothing. So all readers
 * agree, whichever clusters the jobs are in.
 */
final class Turns {
  /**
   * A claim that counts.
   *
   * @param position how many records lie before it
   * @param markersId of the list of batches that it is about
   */
  record Turn(
      int position,
      long id,
      String job,
      long batch,
      String markersId,
      long producerId,
      long timeMs) {}

  /**
   * What a resume leaves, and a job that has come to share the sink.
   *
   * @param seen see {@link Note#seen}
   */
  record Return(int seen, boolean shared) {}

  private final List<Turn> turns = new ArrayList<>();
  private final Map<Long, Note> notes = new HashMap<>();
  private final Map<Long, Return> standings = new HashMap<>();

  Turns(List<SinkClaims.Written> records) throws IOException {
    for (int position = 0; position < records.size(); position++) {
      add(position, records.get(position));
    }
  }

  static boolean isId(String text) {
    return text.matches("\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE;
  }

  /** Oldest first. */
  List<Turn> all() {
    return turns;
  }

  /** Null for a job that an earlier release has submitted. */
  @Nullable Note noteOf(long id) {
    return notes.get(id);
  }

  boolean shares(long id) {
    return standingOf(id).shared();
  }

  /** The claim by which a job has lost its turn. */
  Optional<Turn> rivalOf(long id) {
    Note own = notes.get(id);
    return unseenBy(id).filter(turn -> haveAnInput(own, notes.get(turn.id()))).findFirst();
  }

  /** The jobs of earlier releases that have claimed since, which did not say whether they share. */
  List<Turn> unknownTo(long id) {
    Map<Long, Turn> byJob = new HashMap<>();
    unseenBy(id)
        .filter(turn -> !notes.containsKey(turn.id()))
        .forEach(turn -> byJob.putIfAbsent(turn.id(), turn));
    return List.copyOf(byJob.values());
  }

  private Stream<Turn> unseenBy(long id) {
    Return standing = standingOf(id);
    return standing.shared()
        ? Stream.of()
        : turns.stream()
            .filter(turn -> turn.position() >= standing.seen())
            .filter(turn -> turn.id() != id && !shares(turn.id()));
  }

  private Return standingOf(long id) {
    return standings.getOrDefault(id, new Return(0, false));
  }

  /** A job of an earlier release may have any input. */
  private static boolean haveAnInput(@Nullable Note own, @Nullable Note other) {
    return other != null && (own == null || !Collections.disjoint(own.inputs(), other.inputs()));
  }

  private void add(int position, SinkClaims.Written written) throws IOException {
    String[] key = written.key().split("/", -1);
    if (key.length == 3 && isId(key[0]) && isId(key[1])) {
      long id = Long.parseLong(key[0]);
      standings.putIfAbsent(id, new Return(position, false));
      if (rivalOf(id).isEmpty()) {
        var claim = written.as(SinkClaims.Claim.class);
        turns.add(
            new Turn(
                position,
                id,
                claim.job(),
                Long.parseLong(key[1]),
                key[2],
                claim.producerId(),
                written.timeMs()));
      }
    } else if (key.length == 2 && key[0].equals(SinkClaims.INPUT) && isId(key[1])) {
      Note note = notes.merge(Long.parseLong(key[1]), written.as(Note.class), Note::then);
      stand(Long.parseLong(key[1]), new Return(note.seen(), note.shared()), position);
    } else if (key.length == 2 && key[0].equals(SinkClaims.RETURN) && isId(key[1])) {
      stand(Long.parseLong(key[1]), written.as(Return.class), position);
    }
  }

  /** A mirror may lack the topic's first records. */
  private void stand(long id, Return said, int position) {
    standings.put(id, new Return(Math.min(said.seen(), position), said.shared()));
  }
}
