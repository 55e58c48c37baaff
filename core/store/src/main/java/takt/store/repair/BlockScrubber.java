package takt.store.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import takt.base.EventLoop;
import takt.store.disk.IndexRun;
import takt.store.disk.LocalBlocks;

/** Slowly reads every block again, so that damage is found while other copies still exist. */
public final class BlockScrubber {
  private static final long BYTES_PER_MS = 2000;

  /** A step takes the core for about a millisecond, and a batch may be waiting for it. */
  private static final long STEP_BYTES = 512 << 10;

  private static final int STEP_BLOCKS = 32;
  private static final long STEP_GAP_MS = 250;
  private static final long REST_MS = 60_000;

  private final EventLoop loop;
  private final LocalBlocks storage;
  private final Deque<IndexRun> runs = new ArrayDeque<>();
  private int row;

  public BlockScrubber(EventLoop loop, LocalBlocks storage) {
    this.loop = loop;
    this.storage = storage;
  }

  public void start() {
    loop.schedule(REST_MS, this::step);
  }

  /** {@link LocalBlocks#read} deals with what is damaged. */
  private void step() {
    if (runs.isEmpty()) {
      runs.addAll(storage.catalog.runs());
    }
    List<IndexRun.Place> places = new ArrayList<>();
    long sizeBytes = 0;
    while (!runs.isEmpty() && sizeBytes < STEP_BYTES && places.size() < STEP_BLOCKS) {
      IndexRun run = runs.element();
      if (row < run.count() && run.segment.runs.contains(run)) {
        IndexRun.Place place = new IndexRun.Place(run, row++);
        places.add(place);
        sizeBytes += place.ref().sizeBytes();
      } else {
        runs.remove();
        row = 0;
      }
    }
    long gapMs = runs.isEmpty() ? REST_MS : Math.max(STEP_GAP_MS, sizeBytes / BYTES_PER_MS);
    storage.read(places, true, results -> loop.schedule(gapMs, this::step));
  }
}
