package takt.kafka.source;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * The records of a new range that their producers have stamped, and no job has cut. The range
 * stores no cuts, so it takes them only if every job will put them in the same batches. That does
 * not hold for one that is stamped in the future, nor for one whose batch a running job is closing.
 * Blocks.
 */
record UncutRecords(Beginning beginning, List<Long> firstOffsets, LongSupplier clockMs) {
  /** A job that has stored no cut for this long is not closing a batch. A whole submit has 20 s. */
  private static final long PATIENCE_MS = 4_000;

  /** Looks at the topic of cuts anew. */
  interface Look {
    CutTopicSetup.Found now() throws IOException;
  }

  /**
   * Waits until the range has no such record, and gives it with the cuts that are stored by then.
   */
  TopicRange await(TopicRange asked, Look cuts) throws IOException {
    List<Long> uncut = new ArrayList<>(firstOffsets);
    while (uncut.size() < asked.endOffsets().size()) {
      uncut.add(0L); // A partition that an export does not know.
    }
    for (long startNanos = System.nanoTime();
        ;
        Pause.briefly("the range's last records were cut")) {
      boolean isLast = System.nanoTime() - startNanos > TimeUnit.MILLISECONDS.toNanos(PATIENCE_MS);
      CutTopicSetup.Found found = cuts.now();
      long nowMs = clockMs.getAsLong();
      TopicRange range = asked.following(found.stored());
      long lastCutMs = passOverCut(found.pin(), range, uncut);
      boolean isClosing =
          lastCutMs > nowMs - PATIENCE_MS
              && IntStream.range(0, uncut.size())
                  .anyMatch(each -> uncut.get(each) < range.endFrom(each, uncut.get(each)));
      Optional<String> early = describeEarly(range, uncut, nowMs);
      if (isLast && early.isPresent() && !found.pin().acceptsLoss()) {
        throw new IllegalArgumentException(
            "%s. No job has cut it yet, and one could put it in another batch than this range. Submit again after that time, give an earlier end, or add accept=%s to the address"
                .formatted(early.get(), LostCuts.RISK));
      }
      if (isLast || (early.isEmpty() && !isClosing)) {
        return range;
      }
    }
  }

  private Optional<String> describeEarly(TopicRange range, List<Long> uncut, long nowMs)
      throws IOException {
    try (RecordSearch search = beginning.search(Beginning.SEARCH_PATIENCE)) {
      return search
          .firstOfEach(range, uncut, nowMs + CutRules.AHEAD_MS, range.submitMs())
          .entrySet()
          .stream()
          .findFirst()
          .map(
              its ->
                  "offset %d of partition %d is stamped in the future, at %s"
                      .formatted(
                          its.getValue().offset(),
                          its.getKey(),
                          Instant.ofEpochMilli(its.getValue().timeMs())));
    }
  }

  /**
   * Raises the offsets over all of the range that is sealed. Returns the last entry's time, or 0.
   */
  private static long passOverCut(CutTopic.Pin pin, TopicRange range, List<Long> offsets)
      throws IOException {
    TopicRange.Cuts stored = range.cuts();
    if (stored == null) {
      return 0;
    }
    try (CutTopic topic = new CutTopic(pin)) {
      long lastMs = topic.lastSealedMs(stored.endOffsets());
      List<Integer> all = IntStream.range(0, offsets.size()).boxed().toList();
      var seals =
          new RangeSeals(topic, stored, all, Math.max(0, lastMs - PartitionSealer.LOOK_BACK_MS));
      for (int partition : all) {
        long end = range.endFrom(partition, offsets.get(partition));
        while (offsets.get(partition) < end) {
          List<Seal> more = seals.next(partition);
          if (more.isEmpty()) {
            break;
          }
          long sealed =
              more.stream().mapToLong(Seal::offset).reduce(offsets.get(partition), Math::max);
          offsets.set(partition, Math.min(end, sealed));
        }
        seals.forget(partition);
      }
      return lastMs;
    }
  }
}
