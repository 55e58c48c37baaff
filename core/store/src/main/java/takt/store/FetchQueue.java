package takt.store;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.store.StoreMessages.Fetch;
import takt.store.StoreMessages.Queued;
import takt.store.repair.RepairPace;

/**
 * Serves readers' fetches of output in turn, and few at a time, so that a job's messages never wait
 * behind them. When there are many readers they get only a part of the loop's time, so that they
 * fall behind and the job does not.
 */
final class FetchQueue {
  private static final int MOST_OPEN = 8;

  /** Past this a reader's fetches go unanswered, and it turns elsewhere. */
  private static final int MOST_WAITING_EACH = 1024;

  /** Up to this many readers are served as fast as they ask. */
  private static final int FEW_READERS = 4;

  /** About what a block costs a worker, with TLS. */
  private static final long MICROS_A_BLOCK = 50;

  private static final long BYTES_A_MICRO = 400;

  /**
   * More readers get 1 / PARTS of the loop's time, or 1 / PARTS_WHEN_BEHIND while a job is behind.
   */
  private static final int PARTS = 3;

  private static final int PARTS_WHEN_BEHIND = 8;
  private static final long BURST_MICROS = 2000;
  private static final long TELL_MS = 20;

  /** Answers a fetch, and then calls back. */
  interface Server {
    void serve(Route from, Fetch fetch, Runnable done);
  }

  private static final class Reader {
    final Map<Long, Fetch> byTicket = new LinkedHashMap<>();
    long tellAtMs = Long.MIN_VALUE;
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final RepairPace pace;
  private final Server server;

  /** The next to be served first. */
  private final Map<Route, Reader> waiting = new LinkedHashMap<>();

  private int open;
  private long dueMicros;
  private boolean resting;
  private boolean telling;

  FetchQueue(EventLoop loop, Messenger messenger, RepairPace pace, Server server) {
    this.loop = loop;
    this.messenger = messenger;
    this.pace = pace;
    this.server = server;
    dueMicros = loop.nanos() / 1000;
    messenger.onBroken(
        (address, refused) -> waiting.keySet().removeIf(from -> from.address().equals(address)));
  }

  boolean isCrowded() {
    return waiting.size() > FEW_READERS;
  }

  void add(Route from, Fetch fetch) {
    Reader reader = waiting.computeIfAbsent(from, unused -> new Reader());
    if (reader.byTicket.size() < MOST_WAITING_EACH) {
      reader.byTicket.put(fetch.ticket(), fetch);
    }
    proceed();
    if (isCrowded() && !telling) {
      telling = true;
      loop.schedule(TELL_MS, this::tell);
    }
  }

  private void proceed() {
    while (open < MOST_OPEN && !resting && !waiting.isEmpty()) {
      long nowMicros = loop.nanos() / 1000;
      if (dueMicros > nowMicros + BURST_MICROS) {
        rest(dueMicros - nowMicros);
        return;
      }
      long parts = !isCrowded() ? 0 : pace.givesWay() ? PARTS_WHEN_BEHIND : PARTS;
      long costMicros = MICROS_A_BLOCK + serveNext().ref().sizeBytes() / BYTES_A_MICRO;
      dueMicros = Math.max(dueMicros, nowMicros) + parts * costMicros;
    }
  }

  private Fetch serveNext() {
    Route from = waiting.keySet().iterator().next();
    Reader reader = Objects.requireNonNull(waiting.remove(from));
    Iterator<Fetch> its = reader.byTicket.values().iterator();
    Fetch fetch = its.next();
    its.remove();
    if (its.hasNext()) {
      waiting.put(from, reader);
    }
    open++;
    server.serve(from, fetch, () -> loop.execute(this::served));
    return fetch;
  }

  private void served() {
    open--;
    proceed();
  }

  private void rest(long micros) {
    resting = true;
    loop.scheduleNanos(
        1000 * micros,
        () -> {
          resting = false;
          proceed();
        });
  }

  /**
   * Tells waiting readers that their fetches are queued, or they would take this holder for silent
   * and ask the others too. It says nothing while the queue does not move, as with a stuck disk.
   */
  private void tell() {
    telling = isCrowded();
    if (!telling) {
      return;
    }
    long nowMs = loop.millis();
    boolean moves = loop.nanos() / 1000 - dueMicros < 1000 * Queued.GOOD_FOR_MS;
    waiting.forEach(
        (from, reader) -> {
          if (moves && nowMs >= reader.tellAtMs) {
            reader.tellAtMs = nowMs + Queued.GOOD_FOR_MS / 2;
            messenger.send(from, new Queued());
          }
        });
    loop.schedule(TELL_MS, this::tell);
  }
}
