package takt.engine.log;

import java.util.List;
import takt.base.StoredFormat;

/**
 * A stretch of the log: manifests, in a tail entry or a sealed block; or, in a block of a higher
 * level, pages.
 */
public record Segment(List<Manifest> manifests, List<Page> pages) {
  public static final StoredFormat<Segment> FORMAT =
      new StoredFormat<>("log segment", 2, Segment.class);
}
