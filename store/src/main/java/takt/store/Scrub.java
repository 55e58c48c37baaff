package takt.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import takt.base.Loop;

/** Slowly reads every block again, so that damage is found while other copies still exist. */
final class Scrub {
  private static final long BYTES_PER_MS = 2000;

  /** A step takes the core for about a millisecond, and a batch may be waiting for it. */
  private static final long STEP_BYTES = 512 << 10;

  private static final int STEP_BLOCKS = 32;
  private static final long STEP_GAP_MS = 250;
  private static final long REST_MS = 60_000;

  private final Loop loop;
  private final Storage storage;
  private final Deque<Run> runs = new ArrayDeque<>();
  private int row;

  Scrub(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  void start() {
    loop.schedule(REST_MS, this::step);
  }

  /** {@link Storage#read} deals with what is damaged. */
  private void step() {
    if (runs.isEmpty()) {
      runs.addAll(storage.catalog.runs());
    }
    List<Run.Place> places = new ArrayList<>();
    long sizeBytes = 0;
    while (!runs.isEmpty() && sizeBytes < STEP_BYTES && places.size() < STEP_BLOCKS) {
      Run run = runs.element();
      if (row < run.count() && run.segment.runs.contains(run)) {
        Run.Place place = new Run.Place(run, row++);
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
