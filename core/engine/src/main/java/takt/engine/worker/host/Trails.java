package takt.engine.worker.host;

import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import takt.base.Fence;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Trail;
import takt.runtime.Lane;

/**
 * Has lanes note each record in memory that outlives the process, so that the next process can tell
 * where this one ended. docs/formats/cluster.md gives the words.
 */
public final class Trails {
  private static final long VERSION = 1;
  private static final int SLOT_WORDS = 8;

  private static final int JOB = 0;
  private static final int EPOCH = 1;
  private static final int ATTEMPT = 2;
  private static final int RESTARTS_AND_REVISION = 3;
  private static final int BATCH = 4;
  private static final int STAGE_AND_PARTITION = 5;
  private static final int OFFSET = 6;

  /** The digest of a record that has taken long. Any kill could have come during that. */
  private static final int SLOW = 7;

  private static final long NO_RECORD = -1;

  private static final int MOST_OUTLIVED = 16;

  private final Scope scope;
  private final Runnable report;
  private final LongBuffer words;
  private final List<Trail> left = new ArrayList<>();

  /** The last for each record, the oldest first. Those beyond the bound go. */
  private final List<Trail> outlived = new ArrayList<>();

  /** A lane that finds no slot free leaves no trail. */
  private final Queue<Slot> free = new ConcurrentLinkedQueue<>();

  private final List<Slot> slots = new ArrayList<>();
  private boolean isLooking;

  /**
   * Make it on the loop.
   *
   * @param report sends a heartbeat
   */
  public Trails(World world, Runnable report) {
    this.report = report;
    scope = new Scope(world);
    words = world.lastingWords();
    for (int at = SLOT_WORDS; at < words.capacity(); at += SLOT_WORDS) {
      Slot slot = new Slot(at);
      if (words.get(0) == VERSION && slot.tellsOfARecord()) {
        left.add(slot.trail());
      }
      slot.set(JOB, 0);
      slots.add(slot);
    }
    words.put(0, VERSION);
    free.addAll(slots);
  }

  /** What the process before this one has left. */
  public List<Trail> left() {
    return List.copyOf(left);
  }

  /** The suspects that this process has run and outlived. */
  public List<Trail> outlived() {
    return List.copyOf(outlived);
  }

  private void noteOutlived(Trail trail) {
    outlived.removeIf(old -> old.place().equals(trail.place()));
    outlived.add(trail);
    if (outlived.size() > MOST_OUTLIVED) {
      outlived.remove(0);
    }
    report.run();
  }

  /** Runs one stage of a batch, on the lane's thread. */
  public <T> T follow(
      JobRecord job,
      List<Trail.Place> suspects,
      long batch,
      int stage,
      Lane lane,
      Lanes.Task<T> task)
      throws IOException {
    Slot slot = free.poll();
    if (slot == null) {
      return task.run(lane);
    }
    slot.begin(job, batch, stage);
    slot.suspects =
        suspects.stream()
            .filter(one -> one.batch() == batch && one.stage() == stage)
            .toArray(Trail.Place[]::new);
    scope.execute(this::lookSoon);
    lane.track(slot);
    try {
      return task.run(lane);
    } finally {
      lane.track(null);
      slot.set(JOB, 0);
      slot.met.forEach(place -> scope.execute(() -> noteOutlived(new Trail(job.fence(), place))));
      slot.met.clear();
      free.add(slot);
    }
  }

  private void lookSoon() {
    if (!isLooking && slots.stream().anyMatch(Slot::isInUse)) {
      isLooking = true;
      slots.stream().filter(Slot::isInUse).forEach(Slot::look);
      scope.after(
          FailureTuning.TRAIL_LOOK_MS,
          () -> {
            isLooking = false;
            lookSoon();
          });
    }
  }

  private final class Slot implements Lane.Tracker {
    private final int first;
    private final Set<Trail.Place> met = new LinkedHashSet<>();
    private Trail.Place[] suspects = {};
    private long stageBits;

    /** Used on the loop. */
    private long lastDigest;

    Slot(int first) {
      this.first = first;
    }

    void begin(JobRecord job, long batch, int stage) {
      stageBits = both(stage, 0);
      set(EPOCH, job.fence().epoch());
      set(ATTEMPT, job.fence().attempt());
      set(RESTARTS_AND_REVISION, both(job.restarts(), job.spec().code().revision()));
      set(BATCH, batch);
      set(STAGE_AND_PARTITION, NO_RECORD);
      set(SLOW, 0);
      set(JOB, job.id());
    }

    @Override
    public void entered(int partition, long offset) {
      set(STAGE_AND_PARTITION, stageBits | Integer.toUnsignedLong(partition));
      set(OFFSET, offset);
      for (Trail.Place suspect : suspects) {
        if (suspect.offset() == offset && suspect.partition() == partition) {
          met.add(suspect);
        }
      }
    }

    boolean isInUse() {
      return get(JOB) != 0;
    }

    boolean tellsOfARecord() {
      return isInUse() && get(STAGE_AND_PARTITION) != NO_RECORD && get(SLOW) != digest();
    }

    void look() {
      long now = digest();
      if (now == lastDigest) {
        set(SLOW, now);
      }
      lastDigest = now;
    }

    Trail trail() {
      return new Trail(
          new Fence(get(EPOCH), get(ATTEMPT)),
          new Trail.Place(
              get(JOB),
              (int) (get(RESTARTS_AND_REVISION) >> Integer.SIZE),
              (int) get(RESTARTS_AND_REVISION),
              get(BATCH),
              (int) (get(STAGE_AND_PARTITION) >> Integer.SIZE),
              (int) get(STAGE_AND_PARTITION),
              get(OFFSET)));
    }

    /** Never 0. */
    private long digest() {
      long digest = 0;
      for (int word = JOB; word <= OFFSET; word++) {
        digest = digest * 1_000_003 + get(word);
      }
      return digest << 1 | 1;
    }

    private long get(int word) {
      return words.get(first + word);
    }

    private void set(int word, long value) {
      words.put(first + word, value);
    }
  }

  private static long both(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }
}
