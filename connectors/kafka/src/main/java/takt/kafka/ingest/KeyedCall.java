package takt.kafka.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** One try of a {@link KeyedRequest}, and how far it has come. One thread has it at a time. */
final class KeyedCall {
  /** How long a call tries. Giving up is safe, since the next call with its key goes on from it. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  final KeyedRequest request;
  final long digest;
  final Deadline deadline = Deadline.after(PATIENCE);
  final CompletableFuture<AppendedRecords> answer = new CompletableFuture<>();

  /** Of the part that is to be stored next. */
  UUID name;

  int partition;

  /** Whether any other partition will do as well. */
  boolean mayMove;

  private int done;
  private long firstOffset;

  KeyedCall(KeyedRequest request, int partition, boolean mayMove) {
    this.request = request;
    this.partition = partition;
    this.mayMove = mayMove;
    name = nameOf(request.key());
    digest = digestOf(request.content());
  }

  /** The records that are still to be stored. It throws what the request's supplier does. */
  List<byte[]> rest() {
    return request.records().get().subList(done, request.count());
  }

  /** Goes on after a part that is stored. A request stays in the partition of its first part. */
  void pass(Share share, Piece.Stored stored) {
    firstOffset = done == 0 ? stored.offset() : firstOffset;
    done += stored.records();
    partition = share.claim().piece().partition();
    mayMove = false;
    name = share.nextName();
    if (done >= request.count()) {
      long lastOffset = stored.offset() + stored.records() - 1;
      answer.complete(new AppendedRecords(request.count(), partition, firstOffset, lastOffset));
    }
  }

  boolean isBegun() {
    return done > 0;
  }

  void fail(Exception cause) {
    boolean misleads = cause instanceof NotStoredException && isBegun();
    answer.completeExceptionally(misleads ? new IOException(cause.getMessage(), cause) : cause);
  }

  static UUID nameOf(String key) {
    ByteBuffer hash = hash(List.of(key.getBytes(UTF_8)));
    return new UUID(hash.getLong(), hash.getLong());
  }

  static long digestOf(List<byte[]> content) {
    return hash(content).getLong();
  }

  private static ByteBuffer hash(List<byte[]> values) {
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
