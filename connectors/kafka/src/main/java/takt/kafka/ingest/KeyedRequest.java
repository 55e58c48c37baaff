package takt.kafka.ingest;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A request that has a key.
 *
 * @param count how many records it has
 * @param records asked for only if some are still to be stored, so it may throw to refuse those
 * @param content what makes it the same request as another with its key. That is not its records
 *     where an upgrade of the job can change them.
 * @param formerContents what an earlier release, or another way in, may have taken for that
 */
public record KeyedRequest(
    String key,
    int count,
    Supplier<List<byte[]>> records,
    List<byte[]> content,
    Supplier<Stream<List<byte[]>>> formerContents) {
  /** A request whose records are stored as they were sent. */
  public KeyedRequest(String key, List<byte[]> records) {
    this(key, records.size(), () -> records, records, Stream::empty);
  }

  /** This request, which may have come before with one of these contents. */
  public KeyedRequest orAs(Supplier<Stream<List<byte[]>>> others) {
    return new KeyedRequest(key, count, records, content, others);
  }

  /** This request as it was taken when its key was claimed with this digest, if it is that one. */
  Optional<KeyedRequest> asClaimed(long digest) {
    return formerContents
        .get()
        .filter(former -> KeyedCall.digestOf(former) == digest)
        .findFirst()
        .map(this::asFormer);
  }

  /**
   * This request, of which an earlier release made these records. If that passed over other blank
   * rows, only its own records can go on from the pieces that it has stored.
   */
  private KeyedRequest asFormer(List<byte[]> former) {
    return former.size() == count
        ? new KeyedRequest(key, count, records, former, Stream::empty)
        : new KeyedRequest(key, former);
  }
}
