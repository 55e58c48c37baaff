package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import takt.engine.policy.CommitTuning;
import takt.runtime.Lane;
import takt.runtime.ShuffleBuffer;

/**
 * One stage, or its second round, on all of this worker's lanes. Each lane goes through the batches
 * at its own pace. It runs as many in one task as are there, up to a bound on time and bytes, and
 * passes over those in which it has nothing to do.
 */
public final class Station {
  /** What differs between stations. */
  interface Work {
    /** Runs on the lane's thread. */
    BatchSums.Part run(Lane lane, int index, long batch, List<ShuffleBuffer> shuffleBuffers)
        throws IOException;

    /** Whether a batch can be run without waiting. Called on the loop, or within a lane's task. */
    boolean isReady(int index, long batch);

    /** Gets each batch's result on the loop, and owns its buffers. */
    void ran(int index, BatchSums.Part part, Task task);
  }

  /**
   * When a task was given to its lane, by the cluster's clock, and its time for each of its
   * batches, the wait for the lane included.
   */
  record Task(long givenAtMs, long msABatch) {}

  /**
   * How far a station may go.
   *
   * @param input the last batch whose input is all here
   * @param run the last batch that may be run; later ones may only be passed over
   * @param needed a lane that has not passed this batch holds up the commit, so it needs no room
   * @param hasRoom whether the batches under way leave memory for more
   * @param computed the last batch that has left this worker's last station
   */
  record Bounds(long input, long run, long needed, boolean hasRoom, long computed) {}

  private record Ran(List<BatchSums.Part> parts, boolean isFull) {
    void release() {
      parts.forEach(BatchSums.Part::release);
    }
  }

  /** One lane's place. */
  private static final class Track {
    final int index;

    /** The batches that the lane must run, with any shuffle buffers for them. */
    final NavigableMap<Long, List<ShuffleBuffer>> inbox = new TreeMap<>();

    /** The last batches of its full tasks that are not computed yet. */
    final Deque<Long> fullTasks = new ArrayDeque<>();

    long through;
    long nextWork = Long.MAX_VALUE;

    /** The first batch of its last finished task. */
    long lastTaskFrom;

    /** It has run no batch beyond this, and its task will not. */
    long reached;

    boolean isRunning;

    Track(int index, long through) {
      this.index = index;
      this.through = through;
      reached = through;
    }

    long due() {
      return inbox.isEmpty() ? nextWork : Math.min(nextWork, inbox.firstKey());
    }
  }

  private final AttemptContext context;
  private final Work work;
  private final Runnable advanced;
  private final Map<Integer, Track> tracks = new TreeMap<>();
  private long input;

  /**
   * @param lanes those that have any key groups
   * @param advanced hears that a task has ended
   */
  Station(AttemptContext context, int[] lanes, long afterBatch, Work work, Runnable advanced) {
    this.context = context;
    this.work = work;
    this.advanced = advanced;
    input = afterBatch;
    for (int index : lanes) {
      tracks.put(index, new Track(index, afterBatch));
    }
  }

  /** The shuffle buffer must stay valid until its batch has been run. */
  void deliver(long batch, ShuffleBuffer shuffleBuffer) {
    inbox(context.local(shuffleBuffer.lane()), batch).add(shuffleBuffer);
  }

  /** Has a lane run a batch even if it gets no shuffle buffer. */
  void require(int index, long batch) {
    inbox(index, batch);
  }

  /** The last batch that all lanes have run or passed over. */
  public long through() {
    long through = input;
    for (Track track : tracks.values()) {
      through = Math.min(through, track.through);
    }
    return through;
  }

  /** No batch beyond this has been run, or will be by a task that is under way. */
  long reached() {
    long reached = Long.MIN_VALUE;
    for (Track track : tracks.values()) {
      reached = Math.max(reached, track.reached);
    }
    return reached;
  }

  /**
   * How far the results after {@code taken} are worth passing on. They are not while the slowest
   * lane is at work and has only the rest of a task to show. Tasks end at other batches on each
   * lane, and a busy cluster would otherwise shuffle at every one of those ends.
   */
  public long ripeThrough(long taken) {
    long through = through();
    for (Track track : tracks.values()) {
      if (track.through == through && track.isRunning && track.lastTaskFrom <= taken) {
        return taken;
      }
    }
    return through;
  }

  /**
   * Moves each idle lane on.
   *
   * @param agenda the batches that every lane must run
   */
  void proceed(Bounds bounds, NavigableSet<Long> agenda) {
    if (bounds.input() > input) {
      for (long batch : agenda.subSet(input, false, bounds.input(), true)) {
        tracks.keySet().forEach(index -> require(index, batch));
      }
      input = bounds.input();
    }
    for (Track track : tracks.values()) {
      if (!track.isRunning) {
        proceed(track, bounds);
      }
    }
  }

  private void proceed(Track track, Bounds bounds) {
    long due = track.due();
    long last = Math.min(input, bounds.run());
    track.through = Math.min(input, due - 1);
    while (!track.fullTasks.isEmpty() && track.fullTasks.element() <= bounds.computed()) {
      track.fullTasks.remove();
    }
    boolean hasRoom = bounds.hasRoom() && track.fullTasks.size() < CommitTuning.TASKS_AHEAD;
    if (due <= last && (hasRoom || due <= bounds.needed()) && work.isReady(track.index, due)) {
      start(track, due, last);
    }
  }

  private List<ShuffleBuffer> inbox(int index, long batch) {
    return requireNonNull(tracks.get(index)).inbox.computeIfAbsent(batch, b -> new ArrayList<>());
  }

  private void start(Track track, long first, long atMost) {
    NavigableMap<Long, List<ShuffleBuffer>> given = new TreeMap<>();
    List<ShuffleBuffer> lent = new ArrayList<>();
    track.reached = atMost;
    for (Map.Entry<Long, List<ShuffleBuffer>> entry :
        track.inbox.headMap(atMost, true).entrySet()) {
      if (given.size() == CommitTuning.TASK_BATCHES) {
        track.reached = entry.getKey() - 1;
        break;
      }
      given.put(entry.getKey(), entry.getValue());
      lent.addAll(entry.getValue());
    }
    track.isRunning = true;
    long last = track.reached;
    long givenAtMs = context.node.clock().millis();
    long startedMs = context.scope.millis();
    context.lanes.run(
        track.index,
        context.scope,
        lent,
        lane -> run(lane, track.index, first, last, given),
        ran -> {
          long tookMs = context.scope.millis() - startedMs;
          finish(track, ran, new Task(givenAtMs, tookMs / ran.parts().size()));
        },
        Ran::release);
  }

  /** Runs on the lane's thread. */
  private Ran run(
      Lane lane, int index, long first, long last, NavigableMap<Long, List<ShuffleBuffer>> given)
      throws IOException {
    List<BatchSums.Part> parts = new ArrayList<>();
    long roomBytes = context.taskBytes();
    long roomNanos = CommitTuning.TASK_MS * 1_000_000;
    long batch = first;
    try {
      while (true) {
        BatchSums.Part part = work.run(lane, index, batch, given.getOrDefault(batch, List.of()));
        parts.add(part);
        roomBytes -= part.sizeBytes();
        roomNanos -= part.busyNanos();
        Long listed = given.higherKey(batch);
        batch = Math.min(part.nextBatch(), listed == null ? Long.MAX_VALUE : listed);
        boolean isFull =
            roomBytes <= 0
                || roomNanos <= 0
                || context.isTooMuch(0)
                || parts.size() == CommitTuning.TASK_BATCHES;
        if (isFull || batch > last || !context.scope.isOpen() || !work.isReady(index, batch)) {
          Ran ran = new Ran(List.copyOf(parts), isFull);
          parts.clear();
          return ran;
        }
      }
    } finally {
      parts.forEach(BatchSums.Part::release);
    }
  }

  private void finish(Track track, Ran ran, Task task) {
    BatchSums.Part last = ran.parts().get(ran.parts().size() - 1);
    track.isRunning = false;
    track.lastTaskFrom = ran.parts().get(0).batch();
    track.through = last.batch();
    track.reached = last.batch();
    track.nextWork = last.nextBatch();
    track.inbox.headMap(last.batch(), true).clear();
    if (ran.isFull()) {
      track.fullTasks.add(last.batch());
    }
    ran.parts().forEach(part -> work.ran(track.index, part, task));
    advanced.run();
  }
}
