package takt.kafka.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Appends a request's records once for each key, however often it comes and to whichever process.
 *
 * <p>A request goes in pieces of one Kafka record batch. Each piece is first claimed in the {@link
 * ClaimLog}, which fixes its producer id and sequence, then sent, and then settled in that log with
 * its offset. Whoever finds a claim unsettled sends the piece again, and the broker either stores
 * it or answers with the offset that it has. A broker is sure to know only a producer's last batch,
 * so a producer id is used again only once its last piece is durably settled.
 *
 * <p>Thread-safe.
 */
final class KeyedAppends implements Closeable {
  /** How long a call tries. Giving up is safe, since the next call with its key goes on from it. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** The most that Kafka adds to each record of a batch. */
  private static final int RECORD_OVERHEAD_BYTES = 20;

  /** A producer id is given up long before its sequence would wrap. */
  private static final int MAX_SEQUENCE = 1 << 30;

  /** Sends one record batch with a claim's producer id and sequence. */
  interface Sender extends Closeable {
    /** Gives its first offset once it is durable, or is empty if the sequence is refused. */
    OptionalLong send(Claim claim, List<byte[]> records, Deadline deadline) throws IOException;

    @Override
    void close();
  }

  private record Turn(long producerId, int sequence) {}

  private final ClaimLog log;
  private final Sender sender;
  private final int maxPieceBytes;
  private final SecureRandom random = new SecureRandom();

  /** By partition. There are no more than were once in use at the same time. */
  private final Map<Integer, Deque<Turn>> freeTurns = new ConcurrentHashMap<>();

  KeyedAppends(ClaimLog log, Sender sender, int maxPieceBytes) {
    this.log = log;
    this.sender = sender;
    this.maxPieceBytes = maxPieceBytes;
  }

  /** Whether a request with this key has been begun. */
  boolean knows(String key) throws IOException {
    return log.findLatest(nameOf(key), Deadline.after(PATIENCE)) != null;
  }

  /** A request that was begun before stays in the partition that it had. */
  Appended append(String key, List<byte[]> records, int partition) throws IOException {
    Deadline deadline = Deadline.after(PATIENCE);
    UUID name = nameOf(key);
    if (log.find(name, deadline) == null && !log.hasRoom(System.currentTimeMillis())) {
      throw new NotStoredException(
          "about %d requests with keys came in %d minutes, and no more can be remembered; put more records in each"
              .formatted(Claims.MAX_ENTRIES / 2, Claims.KEPT_AT_LEAST.toMinutes()));
    }
    long digest = digestOf(records).getLong();
    Claim first = store(name, digest, partition, records, deadline);
    Claim last = first;
    for (int done = first.records(); done < records.size(); done += last.records()) {
      List<byte[]> rest = records.subList(done, records.size());
      last = store(last.nextName(), digest, first.partition(), rest, deadline);
    }
    return new Appended(first.partition(), first.offset(), last.offset() + last.records() - 1);
  }

  @Override
  public void close() {
    log.close();
    sender.close();
  }

  /** Sees to it that the piece with which these records begin is stored. */
  private Claim store(UUID name, long digest, int partition, List<byte[]> rest, Deadline deadline)
      throws IOException {
    Claim claim = log.find(name, deadline);
    boolean ours = false;
    if (claim == null) {
      Turn turn = takeTurn(partition);
      Claim wanted =
          new Claim(
              name,
              digest,
              partition,
              fitting(rest),
              turn.producerId,
              turn.sequence,
              System.currentTimeMillis(),
              Claim.UNSETTLED);
      claim = log.claim(wanted, deadline);
      ours = claim.isSameAs(wanted);
    }
    if (claim.digest() != digest) {
      throw new KeyReusedException();
    }
    if (claim.isSettled()) {
      return claim;
    }
    OptionalLong offset = sender.send(claim, rest.subList(0, claim.records()), deadline);
    if (offset.isEmpty()) {
      return settledByItsOwner(claim, deadline);
    }
    Claim settled = claim.settledAt(offset.getAsLong());
    log.settle(settled, ours ? () -> freeTurnAfter(settled) : () -> {});
    return settled;
  }

  /** The producer id has moved on, which its owner lets it do only after settling this claim. */
  private Claim settledByItsOwner(Claim claim, Deadline deadline) throws IOException {
    Claim latest = log.findLatest(claim.name(), deadline);
    if (latest == null || !latest.isSettled()) {
      throw new IOException(
          "partition %d refuses the records as out of sequence; if that lasts, it has lost earlier ones"
              .formatted(claim.partition()));
    }
    return latest;
  }

  private int fitting(List<byte[]> records) {
    long sizeBytes = records.get(0).length;
    int count = 1;
    for (; count < records.size(); count++) {
      sizeBytes += records.get(count).length + RECORD_OVERHEAD_BYTES;
      if (sizeBytes > maxPieceBytes) {
        break;
      }
    }
    return count;
  }

  /** Brokers hand out producer ids from 0 up, and so never one from 2^62. */
  private Turn takeTurn(int partition) {
    Turn free = turnsOf(partition).poll();
    return free != null ? free : new Turn(1L << 62 | random.nextLong() >>> 2, 0);
  }

  private void freeTurnAfter(Claim settled) {
    int next = settled.sequence() + settled.records();
    if (next < MAX_SEQUENCE) {
      turnsOf(settled.partition()).push(new Turn(settled.producerId(), next));
    }
  }

  private Deque<Turn> turnsOf(int partition) {
    return freeTurns.computeIfAbsent(partition, unused -> new ConcurrentLinkedDeque<>());
  }

  private static UUID nameOf(String key) {
    ByteBuffer hash = digestOf(List.of(key.getBytes(UTF_8)));
    return new UUID(hash.getLong(), hash.getLong());
  }

  private static ByteBuffer digestOf(List<byte[]> values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (byte[] value : values) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, value.length));
        digest.update(value);
      }
      return ByteBuffer.wrap(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java has SHA-256", e);
    }
  }
}
