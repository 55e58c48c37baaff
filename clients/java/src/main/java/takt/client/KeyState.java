package takt.client;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.KeyRead;
import takt.runtime.KeyEntries;
import takt.runtime.Programs;
import takt.runtime.state.KeyLookup;

/**
 * One key's state after a committed batch.
 *
 * @param batch as readers count it; -1 before the first, and within an iterative load
 * @param committedBatch how far the job had come. Only a checkpoint's batch can be lower.
 * @param value maps, lists, strings, numbers and booleans; null if the key has none
 */
public record KeyState(long batch, long committedBatch, @Nullable Object value) {
  /** A running job keeps a checkpoint only until two later ones count. */
  private static final int TRIES = 3;

  /** Each takes a second. */
  private static final int ASKS_UNTIL_NOTICE = 5;

  /** The largest answer of a worker, as a message and decoded. */
  private static final int ANSWER_BYTES = 24 << 20;

  /**
   * Reads it as of the last commit: no batch that was committed before the call is missing. A
   * running job's worker answers, and the call waits out a recovery. Of a job that has ended
   * without a checkpoint, the last batches are replayed first.
   *
   * @param key JSON, or for a key that JSON has as a string, that string itself
   * @param notices hears of a wait of five seconds, and may throw to end it
   */
  public static KeyState read(
      TaktClient client, String job, String state, String key, Consumer<String> notices)
      throws IOException {
    return read(client, job, state, key, false, Room.UNBOUNDED, notices);
  }

  /**
   * Reads it as of the latest checkpoint, which is older, but has no limit and needs only the
   * store.
   */
  public static KeyState readCheckpoint(
      TaktClient client, String job, String state, String key, Consumer<String> notices)
      throws IOException {
    return read(client, job, state, key, true, Room.UNBOUNDED, notices);
  }

  /** Reads it in either way, within a room, which must last for as long as the value is used. */
  public static KeyState read(
      TaktClient client,
      String job,
      String state,
      String key,
      boolean ofCheckpoint,
      Room room,
      Consumer<String> notices)
      throws IOException {
    return new Request(client, job, state, key, room.part(), notices).read(ofCheckpoint);
  }

  private record Request(
      TaktClient client,
      String name,
      String state,
      String key,
      Room.Part room,
      Consumer<String> notices) {
    KeyState read(boolean ofCheckpoint) throws IOException {
      for (int asks = 1, overtaken = 0; ; asks++) {
        try (JobHistory history = client.history(name, notices)) {
          Optional<KeyState> found = tryToRead(history, ofCheckpoint);
          if (found.isPresent()) {
            return found.get();
          }
        } catch (OvertakenException e) {
          room.resize(0);
          if (++overtaken == TRIES) {
            throw e;
          }
        }
        if (asks == ASKS_UNTIL_NOTICE) {
          notices.accept(
              "waiting for a worker that has the key; 'takt status' shows what the job waits for");
        }
      }
    }

    private Optional<KeyState> tryToRead(JobHistory history, boolean ofCheckpoint)
        throws IOException {
      JobRecord job = history.job();
      JobSpec spec = job.spec();
      Head head = history.head();
      KeyLookup lookup = Programs.lookup(spec.code().shape(), spec.code().dropCounts(), state, key);
      lookup.reserveWith(room::reserve);
      int group = lookup.group(spec.settings().keyGroups());
      boolean isStored = ofCheckpoint || head.checkpoint().batch() == head.committed();
      if (!isStored && job.state().isActive()) {
        var query =
            new KeyRead.Query(
                spec.id(), spec.code().revision(), state, group, lookup.key(), head.committed());
        try (Room.Part ofAnswer = room.part()) {
          ofAnswer.reserve(ANSWER_BYTES);
          return client.askWorkers(query).map(answer -> decode(answer, lookup, job, head));
        }
      }
      List<Checkpoint.Layer> layers =
          isStored ? head.checkpoint().layers() : history.replayLastState();
      history.readGroup(
          layers, group, room, (its, bytes) -> lookup.accept(its, Unpooled.wrappedBuffer(bytes)));
      return Optional.of(
          after(isStored ? head.checkpoint().batch() : head.committed(), lookup, job, head));
    }

    private KeyState decode(KeyRead.Answer answer, KeyLookup lookup, JobRecord job, Head head) {
      if (!answer.entries().isWhole()) {
        throw new TaktException(
            "the key's '%s' is too large to read between two batches, at about %d elements or 6 MB; ask for its latest checkpoint instead"
                .formatted(state, KeyEntries.MAX_WORK));
      }
      lookup.accept(answer.entries());
      // The answer may be of an iteration that the head did not have yet.
      Head now =
          head.isLoading(job.mode())
              ? client.catalog().head(client.catalog().jobOrThrow(name))
              : head;
      return after(answer.batch(), lookup, job, now);
    }

    private KeyState after(long batch, KeyLookup lookup, JobRecord job, Head head) {
      long shown = batch < head.shownZero(job.mode()) ? -1 : batch - head.shownZero(job.mode());
      if (shown >= 0 && lookup.isOfLoad()) {
        throw new IllegalArgumentException(
            "state '%s' served only the job's load, and is not kept once it iterates; write its values to an output"
                .formatted(state));
      }
      return new KeyState(
          shown,
          Math.max(shown, head.shownCommitted(job.mode())),
          lookup.result(batch, job.spec().settings().intervalMs()));
    }
  }
}
