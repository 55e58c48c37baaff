package takt.store.client;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Roster;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.StoreMessages.Ask;
import takt.store.StoreMessages.Put;
import takt.store.WorkerRoutes;
import takt.store.client.Uploads.Upload;

/**
 * The copies that one client owes to one incarnation of a holder. Only a window of bytes is under
 * way at a time. When receipts are late, one message asks the holder about many copies, and bytes
 * are sent again only if it says that they never came.
 */
final class HolderUploads {
  private static final long OUTPUT_WINDOW_BYTES = 32 << 20;

  /** Small, because the job's frames wait behind these bytes on the same link. */
  private static final long BULK_WINDOW_BYTES = 4 << 20;

  /** What a block takes of a window at least, which bounds their number too. */
  private static final int LEAST_COST_BYTES = 8 << 10;

  private static final long ASSUMED_BYTES_PER_MS = 25_000;
  private static final long ASK_GAP_MS = 20;
  private static final int MOST_ASKED = 512;
  private static final int SILENT_ASKS = 4;
  private static final long SILENT_MS = 2000;

  private enum State {
    QUEUED,
    SENT,
    /**
     * Not in the window. The holder is asked about it until it can take the block, or has got it
     * through repair.
     */
    WATCHED,
    OVER
  }

  final int seat;
  final Roster.Member holder;
  private final EventLoop loop;
  private final Messenger messenger;
  private final WorkerRoutes routes;
  private final Window output = new Window(OUTPUT_WINDOW_BYTES);
  private final Window bulk = new Window(BULK_WINDOW_BYTES);
  private final NavigableSet<Copy> toAsk =
      new TreeSet<>(Comparator.<Copy>comparingLong(c -> c.askMs).thenComparingLong(c -> c.ticket));
  private EventLoop.Timer timer = EventLoop.Timer.NONE;
  private long timerMs = Long.MAX_VALUE;
  private int unanswered;
  private int lastTry;
  private long firstUnansweredMs;
  private boolean isClosed;

  HolderUploads(
      EventLoop loop, Messenger messenger, WorkerRoutes routes, int seat, Roster.Member holder) {
    this.loop = loop;
    this.messenger = messenger;
    this.routes = routes;
    this.seat = seat;
    this.holder = holder;
  }

  Copy add(Upload upload, long ticket) {
    Copy copy = new Copy(upload, ticket);
    copy.enqueue();
    return copy;
  }

  void heard() {
    unanswered = 0;
  }

  /**
   * Whether copies are waiting, and the holder has left several asks about them unanswered for a
   * while.
   */
  boolean isSilent() {
    return !toAsk.isEmpty()
        && unanswered >= SILENT_ASKS
        && loop.millis() - firstUnansweredMs >= SILENT_MS;
  }

  /** Nothing is sent after this. */
  void close() {
    isClosed = true;
    timer.cancel();
  }

  private void wake(long atMs) {
    if (atMs < timerMs && !isClosed) {
      timer.cancel();
      timerMs = atMs;
      timer = loop.schedule(Math.max(ASK_GAP_MS, atMs - loop.millis()), this::ask);
    }
  }

  private void ask() {
    timerMs = Long.MAX_VALUE;
    List<Copy> late = new ArrayList<>();
    int tries = 0;
    while (!toAsk.isEmpty() && toAsk.first().askMs <= loop.millis() && late.size() < MOST_ASKED) {
      Copy copy = toAsk.first();
      copy.isAsked = true;
      tries = Math.max(tries, ++copy.asks);
      copy.askLater();
      late.add(copy);
    }
    if (!late.isEmpty()) {
      // Unanswered asks take all ways in turn, even if each is about other copies.
      lastTry = unanswered == 0 ? tries : lastTry + 1;
      firstUnansweredMs = unanswered++ == 0 ? loop.millis() : firstUnansweredMs;
      long[] tickets = late.stream().mapToLong(copy -> copy.ticket).toArray();
      List<BlockRef> refs = late.stream().map(copy -> copy.upload.awaited()).toList();
      messenger.send(routes.to(seat, lastTry), new Ask(holder.id(), tickets, refs));
    }
    if (!toAsk.isEmpty()) {
      wake(toAsk.first().askMs);
    }
  }

  private final class Window {
    private final long limitBytes;
    private final Set<Copy> queue = new LinkedHashSet<>();
    private long sentBytes;

    Window(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    void pump() {
      while (!queue.isEmpty() && sentBytes < limitBytes && !isClosed) {
        queue.iterator().next().send();
      }
    }
  }

  /** One block's way to this holder. */
  final class Copy {
    final Upload upload;
    final long ticket;
    private final boolean isOutput;
    private final Window window;
    private State state = State.WATCHED;
    private long askMs;
    private int asks;
    private int sends;

    /**
     * Whether the holder was asked about it since it was last sent. Only then does "absent" mean
     * that it was lost.
     */
    private boolean isAsked;

    private Copy(Upload upload, long ticket) {
      this.upload = upload;
      this.ticket = ticket;
      isOutput = upload.ref.id().kind() == BlockId.Kind.OUTPUT;
      window = isOutput ? output : bulk;
    }

    HolderUploads holderUploads() {
      return HolderUploads.this;
    }

    boolean isOver() {
      return state == State.OVER;
    }

    void absent() {
      if (isAsked && state != State.QUEUED) {
        enqueue();
      }
    }

    void refused() {
      if (state == State.SENT) {
        become(State.WATCHED);
        window.pump();
      }
    }

    void leaveToRepair() {
      if (state == State.QUEUED) {
        become(State.WATCHED);
      }
    }

    void end() {
      become(State.OVER);
      window.pump();
    }

    private void enqueue() {
      become(upload.bytes() == null ? State.WATCHED : State.QUEUED);
      window.pump();
    }

    private void send() {
      ByteBuf bytes = upload.bytes();
      if (bytes == null) {
        become(State.WATCHED);
        return;
      }
      sends++;
      isAsked = false;
      become(State.SENT);
      messenger.send(routes.to(seat, 0), new Put(holder.id(), ticket, upload.ref, bytes));
    }

    private void become(State next) {
      long costBytes = Math.max(LEAST_COST_BYTES, upload.ref.sizeBytes());
      window.sentBytes +=
          (next == State.SENT ? costBytes : 0) - (state == State.SENT ? costBytes : 0);
      window.queue.remove(this);
      toAsk.remove(this);
      state = next;
      if (next == State.QUEUED) {
        window.queue.add(this);
      } else if (next != State.OVER) {
        askLater();
        wake(askMs);
      }
    }

    private void askLater() {
      toAsk.remove(this);
      boolean isAwaited = state == State.SENT || !upload.isDurable();
      // A batch waits for its output, so the first asks about that do not back off. The first
      // detour may be stalled too.
      int doublings = isOutput && !upload.isDurable() ? Math.max(0, asks - 2) : asks;
      long waitMs = WorkerRoutes.backoffMs(isOutput ? 60 : 250, doublings, isAwaited ? 1000 : 4000);
      if (state == State.SENT) {
        // Bytes that had to go again may only have been slow, so each time they get twice as long.
        long transferMs = (output.sentBytes + bulk.sentBytes) / ASSUMED_BYTES_PER_MS;
        waitMs += transferMs << Math.min(sends - 1, 3);
      }
      askMs = loop.millis() + waitMs;
      toAsk.add(this);
    }
  }
}
