package takt.kafka.sink;

import java.io.IOException;
import takt.kafka.Likeness;

/** Reads a {@link Likeness} from a sink's pinned form. */
public final class SinkLikeness {
  private SinkLikeness() {}

  public static Likeness of(String text) throws IOException {
    PinnedSink pinned = PinnedSink.read(text);
    return new Likeness(
        pinned.connection(),
        pinned.format(),
        pinned.key() == null ? "" : "&key=" + pinned.key(),
        0,
        "");
  }
}
