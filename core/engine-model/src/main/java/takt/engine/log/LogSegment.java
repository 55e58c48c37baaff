package takt.engine.log;

import java.util.List;
import takt.base.StoredFormat;

/**
 * A part of the commit log. A tail entry or a page of level 0 holds manifests, and a page of a
 * higher level lists other pages.
 */
public record LogSegment(List<Manifest> manifests, List<SegmentRef> pages) {
  public static final StoredFormat<LogSegment> FORMAT =
      new StoredFormat<>("log segment", 4, LogSegment.class);
}
