package takt.server.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import takt.api.connector.ShardProgress;
import takt.engine.publish.ShardOwner;
import takt.engine.publish.SinkWon;

/**
 * Jobs from one export race for shard 0 step by step, with commits whose outcome is unknown. They
 * share nothing but the sink, as on different clusters.
 */
class RivalsTest {
  private static final long SEAM = 5;
  private static final long EXPORTED = 1;
  private static final int SEEDS = 3_000;

  /** A sink that keeps its contract. */
  private static final class Place {
    final Set<Long> writers = new HashSet<>();
    ShardClaim stored;
    Job claimant;

    Place(long nextBatch, long writer) {
      stored = new ShardClaim(new ShardProgress(nextBatch, nextBatch), writer);
    }
  }

  /** The steps of {@link ShardPublisher} for shard 0. */
  private static final class Job {
    final long id;
    final long firstBatch;
    final long run;
    final Place place;
    SinkWon won;
    ShardClaim claim;
    int step;
    boolean hasFailed;

    Job(long id, long firstBatch, long run, SinkWon won, Place place) {
      this.id = id;
      this.firstBatch = firstBatch;
      this.run = run;
      this.won = won;
      this.place = place;
    }

    void step(boolean crashes, boolean othersAreLevel) {
      switch (hasFailed ? -1 : step++) {
        case -1 -> {}
        case 0 -> {
          place.claimant = this;
          claim = place.stored;
          hasFailed = claim.isOfRival(new ShardOwner(id, firstBatch), firstBatch);
        }
        case 1 -> won = claim.isPastExports() ? won.orIn(run) : won;
        case 3 -> won = won.orIn(run);
        default -> commit(othersAreLevel);
      }
      step = crashes ? 0 : step;
    }

    void commit(boolean othersAreLevel) {
      if (place.claimant != this) {
        step = 0;
        return;
      }
      long next = Math.max(SEAM, place.stored.found().nextBatch()) + 1;
      place.stored = new ShardClaim(new ShardProgress(next, othersAreLevel ? next : next - 1), id);
      place.writers.add(id);
    }

    void claimAndCommit() {
      step = 0;
      for (int left = 4; left > 0; left--) {
        step(false, false);
      }
    }

    boolean letsOtherShardsWrite() {
      return won.isIn(run);
    }
  }

  @Test
  void exactlyOneOfTheExportedJobAndItsSuccessorsGoesOn() {
    for (int seed = 0; seed < SEEDS; seed++) {
      // A job of an earlier release has noted no win, and its sink no writer.
      Place place = new Place(SEAM, seed % 4 < 2 ? EXPORTED : 0);
      Job resumed = new Job(EXPORTED, 0, 1, seed % 2 == 0 ? SinkWon.NEVER : new SinkWon(0), place);
      race(seed, resumed, restoredJob(2, place), restoredJob(3, place));
    }
  }

  @Test
  void exactlyOneOfTwoSuccessorsFillsANewSink() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Place place = new Place(0, 0);
      race(seed, restoredJob(2, place), restoredJob(3, place));
    }
  }

  @Test
  void jobsThatASinkKeepsApartByTheirNamesAllGoOn() {
    List<Job> jobs =
        List.of(
            resumed(new Place(SEAM, EXPORTED)),
            restoredJob(2, new Place(0, 0)),
            restoredJob(3, new Place(0, 0)));
    for (int round = 0; round < 3; round++) {
      jobs.forEach(Job::claimAndCommit);
    }
    assertThat(jobs).allMatch(job -> !job.hasFailed && job.letsOtherShardsWrite());
  }

  @Test
  void noShardWritesForAResumedJobThatASuccessorOvertakes() {
    Place place = new Place(SEAM, EXPORTED);
    Job resumed = resumed(place);
    resumed.step(false, false);
    resumed.step(false, false);
    boolean couldWrite = resumed.letsOtherShardsWrite();
    restoredJob(2, place).claimAndCommit();
    resumed.claimAndCommit();

    assertThat(resumed.hasFailed).isTrue();
    assertThat(couldWrite).as("whether its other shards could write").isFalse();
  }

  @Test
  void aCommitThatIsNotedLateDoesNotCountForTheNextRunNorUndoIt() {
    assertThat(SinkWon.NEVER.orIn(0).isIn(1)).isFalse();
    assertThat(SinkWon.NEVER.orIn(1).orIn(0).isIn(1)).isTrue();
    assertThat(SinkWon.NEVER.orIn(1).orIn(0).isIn(0)).isFalse();
  }

  private static void race(int seed, Job... jobs) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 200; step++) {
      jobs[random.nextInt(jobs.length)].step(random.nextInt(8) == 0, random.nextBoolean());
      assertThat(Stream.of(jobs).filter(Job::letsOtherShardsWrite))
          .as("whose other shards may write at step %d, with seed %d", step, seed)
          .allMatch(job -> job.place.writers.contains(job.id));
    }
    Stream.of(jobs).forEach(Job::claimAndCommit);
    List<Job> left = Stream.of(jobs).filter(job -> !job.hasFailed).toList();

    assertThat(left).as("seed " + seed).hasSize(1);
    assertThat(jobs[0].place.writers).as("seed " + seed).containsExactly(left.get(0).id);
    assertThat(List.of(jobs))
        .as("whose other shards may write, with seed " + seed)
        .filteredOn(Job::letsOtherShardsWrite)
        .isEqualTo(left);
  }

  private static Job resumed(Place place) {
    return new Job(EXPORTED, 0, 1, new SinkWon(0), place);
  }

  private static Job restoredJob(long id, Place place) {
    return new Job(id, SEAM, 0, SinkWon.NEVER, place);
  }
}
