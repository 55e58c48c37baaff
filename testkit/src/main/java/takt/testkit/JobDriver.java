package takt.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import takt.api.Job;
import takt.api.Message;
import takt.api.connector.Semantics;
import takt.runtime.Counts;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.Skip;
import takt.runtime.state.DropCounts;

/**
 * Runs a job on the test's thread, with the runtime that a cluster uses and a clock that the test
 * moves.
 *
 * <p>By default every batch is run, lost in a crash, and run again from a checkpoint on another
 * number of lanes. If the two runs differ, the driver throws {@link AssertionError}. If the job
 * would fail on a cluster, it throws {@link takt.runtime.JobFailedException}.
 *
 * @param <T> the job's input, or that of the source which {@link #send} fills
 */
public final class JobDriver<T extends Record> {
  /** The settings of a driver that has not started yet. */
  public static final class Builder<T extends Record> {
    private final Job job;
    private final Class<T> inputType;
    private final Map<String, String> options = new HashMap<>();
    private long intervalMs = 100;
    private Instant startTime = Instant.now();
    private boolean crashes = true;

    private Builder(Job job, Class<T> inputType) {
      this.job = job;
      this.inputType = inputType;
    }

    public Builder<T> option(String name, String value) {
      options.put(name, value);
      return this;
    }

    /** The default is 100 ms. */
    public Builder<T> batchInterval(Duration interval) {
      if (interval.toMillis() < 1) {
        throw new IllegalArgumentException(
            "The batch interval is " + interval + "; give at least 1 ms");
      }
      intervalMs = interval.toMillis();
      return this;
    }

    /**
     * When the first batch opens, which decides what event times lie in the future. Now, by
     * default.
     */
    public Builder<T> startTime(Instant time) {
      startTime = time;
      return this;
    }

    /** Runs each batch once, which is faster with much state. */
    public Builder<T> withoutCrashes() {
      crashes = false;
      return this;
    }

    /** Throws {@link IllegalArgumentException} if a cluster would refuse the job. */
    public JobDriver<T> start() {
      return new JobDriver<>(this);
    }
  }

  /**
   * A row of {@code rejects}.
   *
   * @param record as JSON
   */
  public record Reject(long batch, int partition, long offset, String reason, String record) {}

  /**
   * Thrown where a cluster would hold the batch and try it again. The batch is taken back and keeps
   * its input, so the next run is that try.
   */
  public static final class HeldException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    private final String record;

    HeldException(IOException held, String record) {
      super("A cluster would hold this batch: " + held.getMessage(), held);
      this.record = record;
    }

    /** What to {@link #skip} to get past it. Empty if the code belongs to no one record. */
    public String record() {
      return record;
    }
  }

  private final Map<String, String> options;
  private final long intervalMs;
  private final SentInputs input;
  private final SentRecords usualSource;
  private final Outputs outputs = new Outputs();
  private final Runner runner;
  private Counts counts = Counts.NONE;
  private boolean ended;

  private JobDriver(Builder<T> settings) {
    options = Map.copyOf(settings.options);
    intervalMs = settings.intervalMs;
    Program program = Programs.compile(settings.job, options);
    input = new SentInputs(program.inputs());
    usualSource = input.of(settings.inputType);
    runner =
        new Runner(program, input, intervalMs, settings.startTime.toEpochMilli(), settings.crashes);
  }

  public static <T extends Record> Builder<T> of(Job job, Class<T> inputType) {
    return new Builder<>(job, inputType);
  }

  /** Starts with the default settings. */
  public static <T extends Record> JobDriver<T> start(Job job, Class<T> inputType) {
    return of(job, inputType).start();
  }

  /** Adds records to partition 0, for the next batch. */
  @SafeVarargs
  public final JobDriver<T> send(T... records) {
    return sendTo(0, records);
  }

  /**
   * Adds records, or none, to a partition, for the next batch. From then on the source has that
   * partition and all below it, and the watermark waits for them.
   */
  @SafeVarargs
  public final JobDriver<T> sendTo(int partition, T... records) {
    requireRunning();
    usualSource.include(partition);
    for (T record : records) {
      usualSource.add(partition, record);
    }
    return this;
  }

  /** Adds a record with its key, headers and timestamp, or a tombstone, to partition 0. */
  public JobDriver<T> sendMessage(Message<T> message) {
    return sendMessageTo(0, message);
  }

  /** The same for any partition. */
  public JobDriver<T> sendMessageTo(int partition, Message<T> message) {
    requireRunning();
    usualSource.add(partition, message);
    return this;
  }

  /**
   * Adds records, or {@link Message}s, to partition 0 of one of several sources, for the next
   * batch.
   */
  public JobDriver<T> send(String source, Record... records) {
    return sendTo(source, 0, records);
  }

  /** Adds records to a partition of one of several sources, for the next batch. */
  public JobDriver<T> sendTo(String source, int partition, Record... records) {
    requireRunning();
    SentRecords named = input.named(source);
    named.include(partition);
    for (Record record : records) {
      named.add(partition, record);
    }
    return this;
  }

  /** Sets a parameter from the next batch on. */
  public JobDriver<T> setParameter(String name, String json) {
    runner.setParameter(name, json);
    return this;
  }

  /** Sets a file parameter from the next batch on. */
  public JobDriver<T> setFile(String name, byte[] file) {
    runner.setFile(name, file);
    return this;
  }

  /** Rejects a record, a timer or a window, as {@code takt skip} does. */
  public JobDriver<T> skip(String record) {
    runner.skip(Skip.parse(record));
    return this;
  }

  /** What {@link takt.api.Context#clockMs} will be in the next batch. It starts at 0. */
  public long clockMs() {
    return runner.nextBatch() * intervalMs;
  }

  /** Runs the next batch. What it does to the watermark shows in the batch after. */
  public JobDriver<T> runBatch() {
    return advance(Duration.ZERO);
  }

  /**
   * Runs the next batch, and then all whose clock is at most this much later. Batches in which
   * nothing would happen cost no time.
   */
  public JobDriver<T> advance(Duration time) {
    requireRunning();
    if (time.isNegative()) {
      throw new IllegalArgumentException("The clock cannot go back, as " + time + " would ask");
    }
    long end = runner.nextBatch() + time.toMillis() / intervalMs + 1;
    while (runner.nextBatch() < end) {
      byte[] carry = runner.carry();
      LocalRun.Batch batch = run(false);
      if (Arrays.equals(carry, runner.carry())) {
        runner.skipTo(Math.min(end, batch.nextBatch()));
      }
    }
    return this;
  }

  /**
   * Ends the input as a bounded source does, and runs the job to its end: all windows close, all
   * timers fire and all iterations run.
   */
  public JobDriver<T> endInput() {
    requireRunning();
    while (!ended) {
      ended = run(true).last();
    }
    runner.program().closeResources();
    return this;
  }

  /**
   * Goes on with another version of the job, keeping the state. Throws {@link
   * IllegalArgumentException} if a cluster would refuse the change.
   */
  public JobDriver<T> upgrade(Job job) {
    requireRunning();
    Program next =
        Programs.compile(
            job,
            options,
            Semantics.LATEST,
            DropCounts.NONE,
            runner.program().shape(),
            System::nanoTime);
    input.requireSame(next.inputs());
    runner.upgrade(next);
    return this;
  }

  /**
   * Removes and returns the rows that an output has got so far, batch after batch. A cluster gives
   * a batch's rows in any order; here they are sorted by their columns.
   *
   * @param type a record whose components are some of the columns, or the class of a lone {@code
   *     value}
   */
  public <R> List<R> take(String output, Class<R> type) {
    return outputs.take(runner.program().outputs(), output, type);
  }

  /** Removes and returns the records that have been rejected so far. */
  public List<Reject> takeRejects() {
    return take("rejects", Reject.class);
  }

  /**
   * The job's {@linkplain takt.api.Stream#count own counters} after the batches so far. One with a
   * label is called {@code NAME.LABEL}.
   */
  public Map<String, Long> counters() {
    return counts.named(Programs.counters(runner.program().shape()));
  }

  private LocalRun.Batch run(boolean inputEnded) {
    LocalRun.Batch batch = runner.run(inputEnded);
    input.clear();
    counts = counts.plus(batch.counts());
    outputs.add(runner.program().outputs(), batch);
    return batch;
  }

  private void requireRunning() {
    if (ended) {
      throw new IllegalStateException("The job has ended; start a new driver");
    }
  }
}
