package takt.sim.workload;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import takt.api.Job;
import takt.api.connector.Semantics;

/** A job, its input, and its right output. Equal workloads share one compiled program. */
public interface Workload {
  Job job();

  default Map<String, String> options() {
    return Map.of();
  }

  /** By which the job runs, whatever its record says. */
  default Semantics semantics() {
    return Semantics.LATEST;
  }

  /** Makes an input value of a log's record, or throws if that is one that cannot be decoded. */
  Record decode(long bits);

  /** One for each of the job's sources. */
  default List<LongFunction<Record>> decoders() {
    return List.of(this::decode);
  }

  /** Whether each batch waits for the watermark of the one before. */
  default boolean hasWatermarks() {
    return false;
  }

  /** A name and a JSON value that an operator might set, if the job has a parameter. */
  default Optional<Map.Entry<String, String>> someParameter(RandomGenerator random) {
    return Optional.empty();
  }

  PlainLoop newLoop(long intervalMs);

  /** One record of the input. */
  record Input(int partition, long offset, long bits) {}

  /** What a partition has after a batch. */
  enum Left {
    BACKLOG,
    WHATEVER_COMES,
    NOTHING
  }

  /** Does the job on one thread, with no part of the runtime. */
  interface PlainLoop {
    /**
     * Takes a batch's records in the order (partition, offset), and gives its rows. Each output's
     * are in the order in which a sink must have them.
     */
    List<Row> run(long batch, List<Input> records, Map<String, String> parameters);

    /** Hears when batch 0 opened, and what is left of each partition after the coming batch. */
    default void expect(long originMs, Map<Integer, Left> partitions) {}

    /** How many of the last batch's records came behind the watermark and could reach a timer. */
    default long behindForTimers() {
      return 0;
    }

    /** The job's own counters so far. */
    default Map<String, Long> counters() {
      return Map.of();
    }

    /** Hears that a bounded source has no record after the batch that has just run. */
    default void endInput() {}

    /** Whether the batch that closes all windows has yet to run. */
    default boolean owesBatch() {
      return false;
    }

    /** Gives the rows of an iterative job's next iteration. */
    default List<Row> iterate() {
      throw new AssertionError("a job that does not iterate committed an iteration");
    }

    /** How many iterations the job runs after its load. */
    default long iterations() {
      return 0;
    }
  }
}
