package takt.engine.coordinator.shadow;

import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import takt.api.connector.Position;
import takt.engine.job.Code;
import takt.engine.log.Manifest;
import takt.runtime.time.EventTime;

/**
 * One batch as a live job and its shadow have committed it. The live job can go on from the
 * shadow's state after it only if both have read the same records, and fired the same windows.
 */
record Seam(Manifest live, Manifest shadow) {
  /** Throws {@link IllegalArgumentException} unless the two fit. */
  void check(long batch, Code ofLive, Code ofShadow) {
    Map<Integer, Long> own = offsetsOf(live);
    Map<Integer, Long> its = offsetsOf(shadow);
    for (int partition : Stream.concat(own.keySet().stream(), its.keySet().stream()).toList()) {
      long liveOffset = own.getOrDefault(partition, 0L);
      long shadowOffset = its.getOrDefault(partition, 0L);
      if (liveOffset != shadowOffset) {
        throw new IllegalArgumentException(
            ("after batch %d the live job has read partition %d up to offset %d, and the shadow up to %d, so records would be lost or decided twice."
                    + " Try again once neither has a backlog; if they stay apart, submit the shadow with the live job's cuts= and cap_bytes=")
                .formatted(batch, partition, liveOffset, shadowOffset));
      }
    }
    EventTime liveTime = EventTime.of(ofLive.dropCounts().readCarry(live.carry()));
    EventTime shadowTime = EventTime.of(ofShadow.dropCounts().readCarry(shadow.carry()));
    if (liveTime.hasBegun() && shadow.carry().length > 0 && !liveTime.equals(shadowTime)) {
      throw new IllegalArgumentException(
          ("after batch %d the live job's watermark is %s, and the shadow's %s, so windows and timers between them would fire twice or never."
                  + " Give both the same lag and idle time, upgrading the live job if need be, and try again")
              .formatted(batch, textOf(liveTime), textOf(shadowTime)));
    }
  }

  /**
   * Whether the shadow's code has a watermark that the live job's last batch does not hand on, or
   * not in the form that this code reads.
   */
  boolean needsShadowsCarry() {
    return shadow.carry().length > 0 && !Arrays.equals(live.carry(), shadow.carry());
  }

  private static Map<Integer, Long> offsetsOf(Manifest manifest) {
    return manifest.cuts().stream()
        .collect(Collectors.toMap(Position::partition, Position::offset, Math::max, TreeMap::new));
  }

  private static String textOf(EventTime time) {
    return time.hasBegun() ? Instant.ofEpochMilli(time.watermarkMs()).toString() : "not set";
  }
}
