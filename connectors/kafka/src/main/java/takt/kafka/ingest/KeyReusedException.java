package takt.kafka.ingest;

import java.io.IOException;

/** An idempotency key came with other records than the first time. None of them is stored. */
public final class KeyReusedException extends IOException {
  private static final long serialVersionUID = 1;

  /** Of the earlier request's content. */
  final long digest;

  KeyReusedException(long digest) {
    super("an earlier request had this key and other records");
    this.digest = digest;
  }
}
