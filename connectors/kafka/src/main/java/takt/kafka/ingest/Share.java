package takt.kafka.ingest;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The part of a claim that a name is tied to.
 *
 * @param stored where the part lies; null while the claim is unsettled
 */
record Share(Claim claim, int part, Piece.@Nullable Stored stored) {
  long digest() {
    return claim.digests()[part];
  }

  /** The name of the request's next part. No other part of any claim gives the same. */
  UUID nextName() {
    return new UUID(
        claim.piece().producerId(), (long) part << Integer.SIZE | claim.piece().sequence());
  }
}
