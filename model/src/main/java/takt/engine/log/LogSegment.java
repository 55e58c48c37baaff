package takt.engine.log;

import java.util.List;
import takt.base.StoredFormat;

/**
 * A stretch of the log: manifests, in a tail entry or a sealed block; or, in a block of a higher
 * level, pages.
 */
public record LogSegment(List<Manifest> manifests, List<SegmentRef> pages) {
  public static final StoredFormat<LogSegment> FORMAT =
      new StoredFormat<>("log segment", 2, LogSegment.class);
}
