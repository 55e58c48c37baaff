package takt.kafka.ingest;

import java.io.IOException;

/** A piece may have been stored at offsets that are gone, so sending it could repeat it. */
public final class TrimmedException extends IOException {
  private static final long serialVersionUID = 1;

  TrimmedException(String topic, Piece piece, long logStart) {
    super(
        "an earlier try may have stored records at offsets %d to %d of partition %d of topic '%s', which have been deleted since"
            .formatted(piece.floor(), logStart - 1, piece.partition(), topic));
  }
}
