package takt.runtime;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.connector.RecordSink;
import takt.runtime.disk.Lender;
import takt.runtime.disk.StateRoom;
import takt.runtime.shuffle.Envelope;

/**
 * One thread's share of a job: some key groups, with their state in every stage, and the source
 * partitions that belong to them. One thread makes all calls.
 *
 * <p>A lane runs a batch's stages in order, and each stage's batches in order, but may start a
 * batch before it has finished earlier ones. Batches may be skipped where no input and no {@link
 * StageResult#nextBatch} falls in them. Methods throw {@link JobFailedException} if the job cannot
 * go on.
 */
public interface Lane extends AutoCloseable {
  /**
   * Says which key groups the coming batches run on, and where their records go. Groups outside the
   * set keep their state untouched, since they may stand at another batch. A group that the lane
   * has not seen starts empty. Called only when no batch is half run.
   *
   * @param replaying whether the coming batches are committed already, so that they need no undo
   *     and their rows are only digested
   */
  void assign(BitSet groups, Routing routing, boolean replaying);

  /**
   * Has state that exceeds the room's memory go to its disk. Called before all else, if at all. Any
   * call that reads state may then throw {@link takt.runtime.disk.StateLostException}.
   */
  void keepIn(StateRoom room);

  /** Moves state to the disk if memory is short. Each stage does so by itself. */
  void makeRoom();

  /** Lets the coming batches split hot keys. Called after each {@link #assign}, which ends that. */
  void allow(Splitting splitting);

  /**
   * Has stage 0 learn nothing from a batch's carry until the batch before is {@link #committed}.
   * With pairs, the carry of a misled lane may be wrong, while what its stage 0 sends is used.
   * Called after each {@link #assign}, which ends that.
   */
  void distrustCarriesAfter(long committed);

  /** From now on rows are only digested, and {@link StageResult#rows} is empty. */
  void discardRows();

  /** Makes a partition's decoder now, so that the first batch need not link its code. */
  void expect(int partition);

  /** Runs stage 0. The input is not called if the step does not read the source. */
  StageResult runFirst(Step step, Input input) throws IOException;

  /** Runs a later stage on all its shuffle buffers. The caller still owns them. */
  StageResult run(Step step, int stage, List<ShuffleBuffer> shuffleBuffers);

  /**
   * Sorts anew the records of kept shuffle buffers, which any lanes made in one stage of one batch.
   * It drops those whose key group goes to {@link Routing#NOWHERE}. The caller still owns the
   * shuffle buffers, and owns the results.
   */
  List<ShuffleBuffer> reroute(long batch, List<ShuffleBuffer> kept, Routing routing);

  /**
   * Runs a stage's second round, in which this lane helps with hot keys. Every helper must run it
   * if any lane has {@linkplain StageResult#setAside set aside} shuffle buffers for the stage. It
   * touches no state, so later batches may have run the stage before.
   *
   * <p>All that it makes is the work of the keys' owners, and would be made again by a replay of
   * their key groups. So it must not be kept for a recovery, and an owner's batch must count as not
   * kept.
   *
   * @param shuffleBuffers those set aside by the stage before, and those handed out by this stage.
   *     The caller still owns them.
   */
  StageResult runSplit(Step step, int stage, List<ShuffleBuffer> shuffleBuffers);

  /**
   * Like {@link #reroute}, for shuffle buffers that were set aside. They go to the present helpers.
   */
  List<ShuffleBuffer> rerouteAside(long batch, List<ShuffleBuffer> kept);

  /** Says that batches up to this one will never be undone. */
  void committed(long batch);

  /**
   * Reads a key's state as a batch left it, between any two stages of later ones.
   *
   * @param key see {@link takt.runtime.state.KeyLookup#key}
   * @param batch the last {@link #committed} one
   */
  KeyEntries readKey(String state, long[] key, long batch);

  /** Undoes all that was run after this batch, and abandons a checkpoint of a later one. */
  void undoAfter(long batch);

  /**
   * Starts a checkpoint of the assigned key groups' state after {@code batch}, before they run any
   * part of a later batch. Other groups go on with theirs if it is of the same batch.
   *
   * @param sinceBatch gives for each key group the checkpoint to build on, or -1 to save it whole
   */
  void beginCheckpoint(long batch, IntToLongFunction sinceBatch);

  default void beginCheckpoint(long batch, long sinceBatch) {
    beginCheckpoint(batch, group -> sinceBatch);
  }

  /**
   * Does about a millisecond of the checkpoint, once every stage has run its batch. Later batches
   * may run between calls. Chunks are about 1 MB at most, and a key group with nothing to store has
   * none.
   *
   * @return whether the checkpoint is complete
   */
  boolean continueCheckpoint(ChunkSink into);

  /** Does all that is left of one key group's checkpoint, so that the group may be handed over. */
  void finishCheckpoint(int group, ChunkSink into);

  void abandonCheckpoint();

  /**
   * Says that a checkpoint counts, so that no batch up to it is run again.
   *
   * @param firmBatch no later checkpoint builds on one before this
   */
  void checkpointCounted(long batch, long firmBatch);

  /**
   * Gives all of a key group's state, such that its next owner can go on with deltas, and forgets
   * it. Called only when nothing could be undone.
   */
  default void handOver(int group, ChunkSink into) {
    handOver(group, into, -1);
  }

  /** The same for an owner that has a {@link #copy} through this batch, or -1 for none. */
  void handOver(int group, ChunkSink into, long sinceBatch);

  /**
   * Gives what batches after this one have changed in a key group, and keeps it. It may be called
   * between any two stages, also during a checkpoint, but not in a job that iterates.
   *
   * @param sinceBatch -1 for all its state
   */
  Copied copy(int group, long sinceBatch, ChunkSink into);

  /**
   * Loads a chunk, which the caller still owns. A key group's chunks come in the order they were
   * made, oldest checkpoint first.
   */
  void restore(int group, ByteBuf chunk);

  /**
   * Does for chunks that {@linkplain takt.runtime.state.Chunks#hasRuns have runs} what {@link
   * #restore} does, without loading them: the lane reads from them what it needs, when it needs it.
   *
   * @param directory the chunk that follows them, which the caller still owns
   * @param chunks their numbers with the lender, none negative
   * @return false if they must be restored instead
   */
  boolean borrow(int group, ByteBuf directory, Lender lender, long[] chunks);

  /** The chunks that the lane still needs from its lender. */
  List<Long> borrowedChunks();

  /** Gives the lane a copy of one. Returns false if its disk has no room for it. */
  boolean keepBorrowed(long chunk, ByteBuf bytes);

  /** Says, before a checkpoint's chunks are loaded, which batch it follows. */
  void restoresAfter(long batch, long intervalMs);

  /** Forgets a key group, and its part in a checkpoint under way. */
  void drop(int group);

  /** Forgets all key groups, and that any state was lost. */
  void dropAll();

  /** Adds to each key group's entry the estimated nanoseconds spent on it since the last call. */
  void takeLoad(long[] nanosByGroup);

  /**
   * How many records it could take in a millisecond in its slowest stage that can split keys, as of
   * the last {@link #takeLoad}. It is 0 until enough have come to tell.
   */
  double scannedPerMs();

  /** What a key group's state takes, in memory and on disk. */
  long stateBytes(int group);

  /**
   * Gives its copies of broadcast tables, when all stages have run a batch and none a later one.
   * All lanes have the same then.
   */
  long[] copyTables(long batch);

  /**
   * Takes those, so that the lane can go on after that batch while the others send only changes.
   * Called after {@link #assign}.
   */
  void resumeTables(long batch, long[] tables);

  /** The memory that its copies of broadcast tables take. */
  long tableBytes();

  /** The record that the lane is busy with, if any. Unlike the rest, it is for other threads. */
  @Nullable Activity activity();

  /** Has a tracker hear of each record that a stage starts on, from now on. */
  void track(@Nullable Tracker tracker);

  /** Frees all memory. */
  @Override
  void close();

  /** Hears, on the lane's thread, of a record's origin, or of the time of a timer or a window. */
  interface Tracker {
    void entered(int partition, long offset);

    /** For people. */
    static String describe(int partition, long offset) {
      return partition > Envelope.MAX_PARTITION
          ? "a timer or window of the time " + offset
          : "the record from partition " + partition + ", offset " + offset;
    }
  }

  /** A batch's share of the source. */
  interface Input {
    /** Asks for a sink for each partition in turn, in rising order, and fills it. */
    void read(IntFunction<RecordSink> sinkOfPartition) throws IOException;

    /** What is left of each partition after {@link #read}. A replay need not say. */
    default Map<Integer, Remainder> remainders() {
      return Map.of();
    }
  }

  /**
   * Describes a {@link #copy}.
   *
   * @param sinceBatch as asked, or -1 if a later checkpoint counts and all state had to be given
   * @param newestBatch the copy is valid only once this batch is committed as it ran here
   */
  record Copied(long sinceBatch, long newestBatch) {}

  /** Takes over chunks of state. */
  interface ChunkSink {
    void accept(int group, ByteBuf chunk);
  }
}
