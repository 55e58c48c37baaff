package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger.Route;
import takt.engine.policy.PublishTuning;
import takt.engine.protocol.SinkMilestone;
import takt.engine.publish.PreparedAppend.Rest;
import takt.store.BlockRef;

/**
 * The appends that a publisher is to make next, prepared ahead of their turn. No further pass
 * starts while the earlier ones fill {@link OpenLogs#memoryBytes}.
 */
final class PreparedAppends {
  private static final class Slot {
    final CommittedBatch output;
    final @Nullable Rest rest;
    final long storedBytes;
    boolean begun;
    @Nullable BatchPass pass;
    @Nullable PreparedAppend step;

    Slot(CommittedBatch output, @Nullable Rest rest) {
      this.output = output;
      this.rest = rest;
      storedBytes = output.sizeBytes();
    }
  }

  private final BatchPass.Context context;
  private final CommittedBatches log;
  private final Gatherers gatherers;
  private final SinkTimes times;
  private final IntPredicate isOwn;
  private final Runnable changed;
  private final EarlyEncoding early;
  private final List<Slot> slots = new ArrayList<>();
  private long nextBatch;
  private boolean reading;

  /** How much of the last batch with rows was for this publisher. */
  private double ownPart = 1;

  PreparedAppends(
      BatchPass.Context context,
      CommittedBatches log,
      Gatherers gatherers,
      SinkTimes times,
      long fromBatch,
      IntPredicate isOwn,
      Runnable changed) {
    this.context = context;
    this.log = log;
    this.gatherers = gatherers;
    this.times = times;
    this.isOwn = isOwn;
    this.changed = changed;
    nextBatch = fromBatch;
    early = new EarlyEncoding(context);
    gatherers.forgetBefore(fromBatch);
    advance();
  }

  void heard(Route from, GatherPlan.Sections sections) {
    // In a backlog, the threads and the memory are for the batches that are due.
    if (gatherers.heard(from, sections)
        && !sections.isRefusal()
        && sections.part().isAll()
        && slots.size() <= PublishTuning.MOST_STEPS_ON_TIME) {
      early.offer(sections);
    }
  }

  /** The step at this distance from the first, if it is ready. */
  @Nullable PreparedAppend get(int index) {
    return index < Math.min(PublishTuning.MOST_STEPS, slots.size()) ? slots.get(index).step : null;
  }

  /** Whether the step at this distance waits for the room that earlier ones take. */
  boolean lacksRoomFor(int index) {
    return index >= PublishTuning.MOST_STEPS || (index < slots.size() && !slots.get(index).begun);
  }

  void removeFirst() {
    Slot first = slots.remove(0);
    gatherers.forgetBefore(first.output.whole().lastBatch() + 1);
    advance();
  }

  /** A block that holds up the first step. */
  @Nullable BlockRef missingFor(long limitMs) {
    BatchPass first = slots.isEmpty() ? null : slots.get(0).pass;
    return first == null ? null : first.missingFor(limitMs);
  }

  private void advance() {
    long bytes = 0;
    int passes = 0;
    long openBytes = 0;
    for (int i = 0;
        i < Math.min(PublishTuning.MOST_STEPS, slots.size())
            && bytes < context.openLogs().memoryBytes
            && passes < PublishTuning.MOST_PASSES
            && openBytes < PublishTuning.OPEN_BYTES;
        i++) {
      Slot slot = slots.get(i);
      PreparedAppend step = slot.step;
      if (!slot.begun) {
        begin(slot);
      }
      long guessedBytes = (long) (slot.storedBytes * ownPart * PublishTuning.GROWTH);
      bytes += step == null ? guessedBytes : step.sizeBytes();
      openBytes += step == null ? guessedBytes : 0;
      passes += step == null ? 1 : 0;
    }
    if (!reading && slots.size() < PublishTuning.MOST_STEPS) {
      reading = true;
      log.read(nextBatch, this::add);
    }
  }

  private void add(List<CommittedBatch> outputs) {
    if (outputs.isEmpty()) {
      context
          .failed()
          .accept(new IllegalStateException("batch " + nextBatch + " is no longer kept"));
      return;
    }
    reading = false;
    for (CommittedBatch output : outputs) {
      Slot slot = new Slot(output, null);
      slots.add(slot);
      times.note(SinkMilestone.LEARNT, output);
      BatchPass.Start start = early.committed(output);
      if (start != null) {
        begin(slot, start);
      }
      nextBatch = output.whole().lastBatch() + 1;
    }
    advance();
  }

  private void begin(Slot slot) {
    if (slot.rest instanceof Rest.Sorted sorted) {
      slot.begun = true;
      BatchEncoder.step(
          context, sorted.rows(), sorted.counts(), made -> ready(slot, made.of(slot.output)));
    } else {
      Rest.After after = slot.rest instanceof Rest.After last ? last : null;
      begin(slot, BatchPass.Start.fresh(context, slot.output, after));
    }
  }

  private void begin(Slot slot, BatchPass.Start start) {
    slot.begun = true;
    slot.pass = new BatchPass(context, slot.output, start, gatherers, made -> ready(slot, made));
  }

  private void ready(Slot slot, PreparedAppend step) {
    slot.pass = null;
    slot.step = step;
    times.note(SinkMilestone.ENCODED, slot.output);
    long[] counts = step.counts();
    double all = Arrays.stream(counts).sum();
    if (all > 0) {
      long own =
          IntStream.range(0, counts.length).filter(isOwn).mapToLong(each -> counts[each]).sum();
      ownPart = Math.max(own / all, 1.0 / gatherers.stage().slot().shares());
    }
    if (!step.endsBatch()) {
      slots.add(slots.indexOf(slot) + 1, new Slot(slot.output, step.rest()));
    }
    advance();
    changed.run();
  }
}
