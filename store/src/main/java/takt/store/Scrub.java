package takt.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import takt.base.Loop;

/** Slowly reads every block again, so that damage is found while other copies still exist. */
final class Scrub {
  private static final long BYTES_PER_MS = 2000;
  private static final long STEP_BYTES = 2 << 20;
  private static final int STEP_BLOCKS = 128;
  private static final long REST_MS = 60_000;

  private final Loop loop;
  private final Storage storage;
  private final Deque<Run> runs = new ArrayDeque<>();
  private int row;
  private long nextStepMs;

  Scrub(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
    nextStepMs = loop.millis() + REST_MS;
  }

  /** Called about once a second. {@link Storage#read} deals with what is damaged. */
  void tick() {
    if (loop.millis() < nextStepMs) {
      return;
    }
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
    long afterMs = loop.millis() + (runs.isEmpty() ? REST_MS : sizeBytes / BYTES_PER_MS);
    nextStepMs = Long.MAX_VALUE;
    storage.read(places, true, results -> nextStepMs = afterMs);
  }
}
