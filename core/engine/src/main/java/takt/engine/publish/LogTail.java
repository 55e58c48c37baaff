package takt.engine.publish;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.GatedLogs;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Tip;

/**
 * Where one log ends, and the committed entries that come next. What to write follows from those
 * alone, so this has no clock and calls nothing.
 */
final class LogTail {
  /**
   * Entries that wait to be written, and the batch that they are of.
   *
   * @param notice see {@link ForgottenEntries#noticeNeededFor}
   */
  record Due(long first, SizedChunk chunk, long batch, long notice) {
    long end() {
      return first + chunk.count();
    }
  }

  private final int log;
  private final Deque<Due> pending = new ArrayDeque<>();
  private Tip tip;

  /** The index of the first pending chunk's first entry; all before it are durable. */
  private long first;

  /** The index after the last pending entry. */
  private long end;

  /** Readers may have the entries before this index; see {@link ReleaseRule}. */
  private long open;

  /** The log's {@link WriterNotice} when entries were last dropped. */
  private long notice;

  /** The tips from which an opening may yet be counted, oldest first. */
  private final List<Tip> anchors = new ArrayList<>();

  /** False if the log is known to end in an open entry. */
  private boolean mayHold;

  /** The index before which the log was last told to open. */
  private long told;

  LogTail(int log, long first, Tip tip) {
    this.log = log;
    this.first = first;
    end = first;
    open = first;
    this.tip = tip;
  }

  Tip tip() {
    return tip;
  }

  long first() {
    return first;
  }

  long end() {
    return end;
  }

  @Nullable Due next() {
    return pending.peekFirst();
  }

  /** Passes over entries that it has been given before. Returns the index after the chunks. */
  long add(long from, List<SizedChunk> chunks, long batch, long noticeNeeded) {
    if (from > end) {
      throw new IllegalStateException("entry " + from + " is released before " + end);
    }
    long next = from;
    for (SizedChunk chunk : chunks) {
      Due due = new Due(next, chunk, batch, noticeNeeded);
      next = due.end();
      if (next > end) {
        pending.add(due);
        end = next;
      }
    }
    return next;
  }

  void openBefore(long index) {
    open = Math.max(open, index);
  }

  /** Notes the answer to a look. The log may have another leader, which knows of no opening. */
  void found(Tip now) {
    anchors.clear();
    if (now.identity() == tip.identity()
        && now.era() == tip.era()
        && tip.entries() < now.entries()) {
      anchors.add(tip);
    }
    endsAt(now);
    mayHold = true;
    told = 0;
  }

  void wrote(GatedLogs.Write write, Tip now) {
    endsAt(now);
    mayHold = now.entries() > write.open();
    told = Math.max(told, Math.min(write.open(), now.entries()));
  }

  private void endsAt(Tip now) {
    tip = now;
    anchors.add(now);
    forgetAnchors();
  }

  /** Keeps the last that lies before all that is still to be opened. */
  private void forgetAnchors() {
    while (anchors.size() > 1 && anchors.get(1).entries() <= Math.min(open, first)) {
      anchors.remove(0);
    }
  }

  void dropDurable(long noticeNow) {
    notice = noticeNow;
    while (!pending.isEmpty() && pending.getFirst().end() <= tip.entries() && !mayHaveOthers()) {
      first = pending.removeFirst().end();
    }
  }

  /** Whether the log has entries in the place of pending ones that nobody is known to have sent. */
  boolean mayHaveOthers() {
    return tip.entries() > first && !pending.isEmpty() && pending.getFirst().notice() > notice;
  }

  boolean isExplained() {
    return tip.entries() <= end && !mayHaveOthers();
  }

  boolean hasToWrite(ReleaseRule rule) {
    return !pending.isEmpty() && tip.entries() < writableBefore(rule);
  }

  private long writableBefore(ReleaseRule rule) {
    return rule.writableBefore(open, pending.getLast().first());
  }

  /** Two passes may cut a batch into other chunks. A write ends where those overlap. */
  GatedLogs.Write nextWrite(ReleaseRule rule) {
    long start = pending.getFirst().first();
    long next = start;
    List<Chunk> chunks = new ArrayList<>();
    for (Due due : pending) {
      if (due.first() != next || next >= writableBefore(rule)) {
        break;
      }
      chunks.add(due.chunk().chunk());
      next = due.end();
    }
    var append = new Logs.Append(log, tip, chunks, (int) (tip.entries() - start));
    return new GatedLogs.Write(append, open);
  }

  /**
   * Gives what the log has yet to be told, if anything. It opens only entries that are known to be
   * the job's own, and a log without later ones holds none.
   */
  GatedLogs.@Nullable Opening takeOpening() {
    long entries = Math.min(open, first);
    forgetAnchors();
    if (!mayHold
        || pending.isEmpty()
        || entries <= told
        || anchors.isEmpty()
        || anchors.get(0).entries() > entries) {
      return null;
    }
    told = entries;
    return new GatedLogs.Opening(log, anchors.get(0), entries);
  }

  /** Has the last opening given again, since it may have been lost or forgotten. */
  void doubtOpening() {
    told = 0;
  }
}
