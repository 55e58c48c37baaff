package takt.runtime;

import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.Map;
import takt.api.connector.Source;
import takt.runtime.input.InputSchema;
import takt.runtime.rows.Output;

/**
 * A job as the engine sees it: a straight line of stages with a shuffle between each two. Stage 0
 * reads the source, or what an iterative job has cached. Thread-safe.
 *
 * <p>A job that {@link #feedsBack} passes a <em>carry</em> from each batch to the next: the
 * watermark, or an iteration's phase and model. Lanes give partials, the engine merges them up a
 * tree, and the root makes the next carry. Every carry is stored as lineage. Methods that run user
 * code throw {@link JobFailedException} if it fails.
 */
public interface Program {
  int MAX_CARRY_BYTES = 128 << 10;

  /** The job's sources, in the order of their definition. Never empty. */
  List<InputSchema> inputs();

  /** The job's outputs in the order of their definition, then {@code rejects}. */
  List<OutputSchema> outputs();

  /** The same with their Java types, which no record of the job keeps. */
  List<Output> typedOutputs();

  /** Whether a batch needs the carry of the one before. If not, every carry is empty. */
  boolean feedsBack();

  /**
   * Whether stage 0 of any number of batches may run before their carries are known. It then gets
   * the true carry or {@link Step#UNKNOWN_CARRY}, and gives the same digests, state, partial and
   * next batch for both. Later stages need the true one, and give no partial.
   *
   * <p>{@link #merge} then ignores the carry and is idempotent, and neither it nor {@link #advance}
   * runs user code. So whoever has stage 0's partials can work out all the carries. It is false for
   * jobs that iterate, that have timers or windows before semantics V4, or that have a window on a
   * union of a shuffled and an unshuffled stream.
   */
  boolean runsAhead();

  /**
   * What follows a batch that does not feed back. It forgets the watermark of code before an
   * upgrade.
   */
  byte[] carryWithoutFeedback(byte[] carry);

  /** Whether the job loads its input and then iterates over it. */
  boolean iterates();

  /** How many iterations it takes to go over all kept records once. 1 if the job has none. */
  int slices();

  /**
   * Whether some key groups can be replayed from the others' kept shuffle buffers. They cannot if
   * the job reads a broadcast table, whose copies are made from the state of all groups.
   */
  boolean replaysInPart();

  /** Whether no stage but the last can split a key, so that no state needs a second round. */
  boolean splitsOnlyLast();

  /** The carry that batch 0 gets. */
  byte[] firstCarry();

  /** The names of the stages that a batch with this carry runs. Never empty. */
  List<String> stages(byte[] carry);

  /** The names of an iteration's stages. Empty unless the job {@link #iterates}. */
  List<String> iterationStages();

  /** Whether a batch with this carry reads the source. False for an iteration. */
  boolean readsSource(byte[] carry);

  /**
   * Merges two of a batch's partials. Commutative and associative; an empty array is the identity.
   */
  byte[] merge(byte[] carry, byte[] left, byte[] right);

  /**
   * Ends a batch of a job that feeds back, at the root.
   *
   * @param inputEnded whether the source has no record after this batch
   */
  Advance advance(Step step, byte[] partial, boolean inputEnded);

  /**
   * Checks a value for a parameter of a running job; throws {@link IllegalArgumentException} with a
   * message for the user.
   */
  void checkParameter(String name, String json);

  /** Whether it declares a parameter or a file of this name. */
  boolean hasParameter(String name);

  /** Like {@link #checkParameter}, but stricter, for a value that is not stored yet. */
  void checkNewParameter(String name, String json);

  /**
   * Whether this program lacks a parameter that the one before it had a value for. Throws {@link
   * IllegalArgumentException} if it does, and the user has not named it among the {@link Drops}.
   */
  boolean dropsParameter(String name);

  /**
   * Whether a skip ends as this program takes over from one with that shape. Throws {@link
   * IllegalArgumentException} if it might miss its record, and is not among the {@link Drops}.
   */
  boolean endsSkip(Skip skip, String olderShape);

  /** Like {@link #checkParameter}, for a file parameter. It opens the file, so it may take long. */
  void checkFile(String name, byte[] file);

  /** Says where the references of file parameters lead. Call it before any batch runs. */
  void readFilesFrom(ParameterFiles files);

  /**
   * Opens a file that batches will soon need. Blocks. Does nothing once the resources are closed.
   */
  void prepareFile(String name, String reference);

  /**
   * Describes the job's state, cache, carry and outputs, to be stored and given to a later {@link
   * #checkUpgrade}.
   */
  String shape();

  /**
   * Throws {@link IllegalArgumentException}, naming the change, unless this program can go on from
   * a checkpoint of one with that shape.
   */
  void checkUpgrade(String olderShape);

  /** Likewise if it was not given one of the earlier code's options, and has another default. */
  void checkOptionsAfter(Map<String, String> olderOptions);

  /** Likewise if some of these sums would be lost under it, unasked. */
  void checkCountersAfter(Counts sums);

  /**
   * Whether this program can work on the live state of one with that shape and those stages, and in
   * the middle of its run. Its outputs and parameters may differ.
   */
  boolean sharesStateWith(String olderShape, List<String> olderStages);

  /** Closes the job's resources, once no lane runs any more. */
  void closeResources();

  /** Makes a lane that holds no state yet. */
  Lane newLane(int keyGroups, Source source, ByteBufAllocator allocator);

  /**
   * Makes a lane that takes the place of one whose program this {@linkplain #sharesStateWith shares
   * its state with}. Batches up to {@code lastBatch} still run the earlier program, until a
   * checkpoint of them counts.
   */
  Lane newLaneAfter(Lane earlier, long lastBatch, Source source);
}
