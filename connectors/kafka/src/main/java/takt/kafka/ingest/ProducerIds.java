package takt.kafka.ingest;

import java.security.SecureRandom;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Gives each piece a producer id and sequence. Ids are used again, since brokers keep an entry for
 * each. Thread-safe.
 */
final class ProducerIds {
  /** A producer id is given up long before its sequence would wrap. */
  private static final int MAX_SEQUENCE = 1 << 30;

  private record Turn(long producerId, int sequence) {}

  private final SecureRandom random = new SecureRandom();

  /**
   * The ids that are not in use, by partition. Their number is bounded by the most that were in use
   * at once.
   */
  private final Map<Integer, Deque<Turn>> free = new ConcurrentHashMap<>();

  /**
   * Brokers hand out producer ids from 0 up, and so never one from 2^62. A partition that ends at 0
   * gets a new one, since from Kafka 4.5 on it takes only sequence 0.
   */
  Piece newPiece(int partition, int records, long floor) {
    Turn turn = floor == 0 ? null : turnsOf(partition).poll();
    return turn != null
        ? new Piece(partition, records, turn.producerId, turn.sequence, floor)
        : new Piece(partition, records, 1L << 62 | random.nextLong() >>> 2, 0, floor);
  }

  /**
   * Lets another piece follow a stored one. An empty one ends its id: no slot is given out twice,
   * since anybody who has read its claim may fill it.
   */
  void goOnAfter(Piece stored) {
    int next = stored.sequence() + stored.records();
    if (stored.records() > 0 && next < MAX_SEQUENCE) {
      turnsOf(stored.partition()).push(new Turn(stored.producerId(), next));
    }
  }

  private Deque<Turn> turnsOf(int partition) {
    return free.computeIfAbsent(partition, unused -> new ConcurrentLinkedDeque<>());
  }
}
