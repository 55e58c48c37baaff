package takt.kafka.ingest;

import java.util.List;
import java.util.UUID;

/**
 * Ties parts of some requests to one {@link Piece}, so that each is stored once, whoever sends it
 * and however often. A <em>part</em> is a whole request, or as much of it as fits a piece.
 *
 * <p>Its arrays have an element for each part. They take far less memory than objects would.
 *
 * @param timeMs when the claim was made, by its writer's clock; it does not age the claim
 * @param names two elements for each part
 * @param digests of each request's {@link KeyedRequest#content}
 * @param counts how many records each part has
 */
record Claim(Piece piece, long timeMs, long[] names, long[] digests, int[] counts)
    implements ClaimEntry {
  static final int MAX_PARTS = 1024;

  record Part(UUID name, long digest, int records) {}

  static Claim of(Piece piece, long timeMs, List<Part> parts) {
    int size = parts.size();
    Claim claim = new Claim(piece, timeMs, new long[2 * size], new long[size], new int[size]);
    for (int i = 0; i < size; i++) {
      Part part = parts.get(i);
      claim.names[2 * i] = part.name.getMostSignificantBits();
      claim.names[2 * i + 1] = part.name.getLeastSignificantBits();
      claim.digests[i] = part.digest;
      claim.counts[i] = part.records;
    }
    return claim;
  }

  int parts() {
    return counts.length;
  }

  UUID name(int part) {
    return new UUID(names[2 * part], names[2 * part + 1]);
  }

  /** This claim, whose piece is known not to lie before an offset. */
  Claim notBefore(long floor) {
    return new Claim(piece.notBefore(floor), timeMs, names, digests, counts);
  }

  /** Where a part lies, given what the piece holds. It has no records if it was left out. */
  Piece.Stored placeOf(int part, Piece.Stored whole) {
    int before = 0;
    for (int earlier = 0; earlier < part; earlier++) {
      before += whole.omitted().get(earlier) ? 0 : counts[earlier];
    }
    int left = whole.omitted().get(part) ? 0 : Math.max(0, whole.records() - before);
    return new Piece.Stored(whole.offset() + before, Math.min(counts[part], left));
  }
}
