package takt.engine.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import takt.engine.policy.PublishTuning;
import takt.store.BlockRef;

/**
 * The steps that a publisher is to take next, made ready ahead of their turn. Passes stop while the
 * steps before them fill the workshop's memory.
 */
final class Steps {
  private static final class Slot {
    final Output output;
    final @Nullable Rank after;
    final long guessedBytes;
    @Nullable Pass pass;
    @Nullable Step step;

    Slot(Output output, @Nullable Rank after) {
      this.output = output;
      this.after = after;
      guessedBytes = output.sizeBytes() * PublishTuning.GROWTH;
    }
  }

  private final Pass.Site site;
  private final OutputLog log;
  private final IntPredicate isOwn;
  private final Runnable changed;
  private final List<Slot> slots = new ArrayList<>();
  private long nextBatch;
  private boolean reading;

  Steps(Pass.Site site, OutputLog log, long fromBatch, IntPredicate isOwn, Runnable changed) {
    this.site = site;
    this.log = log;
    this.isOwn = isOwn;
    this.changed = changed;
    nextBatch = fromBatch;
    advance();
  }

  /** The step at this distance from the first, if it is ready. */
  @Nullable Step get(int index) {
    return index < Math.min(PublishTuning.MOST_STEPS, slots.size()) ? slots.get(index).step : null;
  }

  void removeFirst() {
    slots.remove(0);
    advance();
  }

  /** A block that holds up the first step. */
  @Nullable BlockRef missingFor(long limitMs) {
    Pass first = slots.isEmpty() ? null : slots.get(0).pass;
    return first == null ? null : first.missingFor(limitMs);
  }

  private void advance() {
    long bytes = 0;
    int passes = 0;
    long openBytes = 0;
    for (int i = 0;
        i < Math.min(PublishTuning.MOST_STEPS, slots.size())
            && bytes < site.shop().memoryBytes
            && passes < PublishTuning.MOST_PASSES
            && openBytes < PublishTuning.OPEN_BYTES;
        i++) {
      Slot slot = slots.get(i);
      Step step = slot.step;
      if (step == null && slot.pass == null) {
        slot.pass = new Pass(site, slot.output, isOwn, slot.after, made -> ready(slot, made));
      }
      bytes += step == null ? slot.guessedBytes : step.sizeBytes();
      openBytes += step == null ? slot.guessedBytes : 0;
      passes += step == null ? 1 : 0;
    }
    if (!reading && slots.size() < PublishTuning.MOST_STEPS) {
      reading = true;
      log.read(nextBatch, this::add);
    }
  }

  private void add(List<Output> outputs) {
    if (outputs.isEmpty()) {
      site.failed().accept(new IllegalStateException("batch " + nextBatch + " is no longer kept"));
      return;
    }
    reading = false;
    for (Output output : outputs) {
      slots.add(new Slot(output, null));
      nextBatch = output.whole().lastBatch() + 1;
    }
    advance();
  }

  private void ready(Slot slot, Step step) {
    slot.pass = null;
    slot.step = step;
    if (!step.endsBatch()) {
      slots.add(slots.indexOf(slot) + 1, new Slot(slot.output, step.through()));
    }
    advance();
    changed.run();
  }
}
