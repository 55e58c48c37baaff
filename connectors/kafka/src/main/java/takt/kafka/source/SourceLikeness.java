package takt.kafka.source;

import java.io.IOException;
import takt.kafka.Likeness;

/** Reads a {@link Likeness} from a source's pinned form. */
public final class SourceLikeness {
  private SourceLikeness() {}

  public static Likeness of(String text) throws IOException {
    PinnedTopic pinned = PinnedTopic.read(text);
    return new Likeness(
        pinned.connection(),
        pinned.format(),
        pinned.cuts() == null ? "&cuts=none" : "",
        pinned.range() == null ? pinned.firstOffsets().size() : 0,
        pinned.decoder());
  }
}
