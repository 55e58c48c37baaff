package takt.engine.worker.host;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Messenger;
import takt.engine.log.KeyRead;
import takt.engine.log.KeyReader;
import takt.engine.meta.Scope;
import takt.engine.policy.StateTuning;
import takt.runtime.KeyEntries;
import takt.runtime.Lane;

/**
 * Answers clients with keys' state as of the last commit that this worker has heard of. Reads run
 * on the lanes between their other tasks, a few at a time, and rest in proportion to their work.
 */
final class KeyReads {
  private static final Logger LOG = LoggerFactory.getLogger(KeyReads.class);

  private record Waiter(Messenger.Route from, KeyRead.Ask ask, long untilMs) {}

  private final Scope scope;
  private final Messenger messenger;
  private final Lanes lanes;
  private final IntUnaryOperator laneOfGroup;
  private final List<Queue> queues = new ArrayList<>();

  /**
   * The lanes can undo all that they have run after this batch, which is committed as it ran here.
   */
  private long committed = -1;

  /**
   * @param laneOfGroup gives -1 unless the key group's state is here, and valid
   */
  KeyReads(Scope scope, Messenger messenger, Lanes lanes, IntUnaryOperator laneOfGroup) {
    this.scope = scope;
    this.messenger = messenger;
    this.lanes = lanes;
    this.laneOfGroup = laneOfGroup;
    while (queues.size() < lanes.count()) {
      queues.add(new Queue(queues.size()));
    }
  }

  /** Returns false if the key group is not here. */
  boolean offer(Messenger.Route from, KeyRead.Ask ask) {
    int lane = laneOfGroup.applyAsInt(ask.query().group());
    if (lane >= 0) {
      queues.get(lane).add(new Waiter(from, ask, scope.millis() + KeyReader.PATIENCE_MS));
    }
    return lane >= 0;
  }

  /** Called in the same turn of the loop in which the lanes are told so. */
  void committed(long batch) {
    committed = batch;
    queues.forEach(Queue::proceed);
  }

  private final class Queue {
    private final int lane;
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean busy;
    private long unrestedWork;

    Queue(int lane) {
      this.lane = lane;
    }

    /** At the bound the oldest is dropped, and its client asks again. */
    void add(Waiter waiter) {
      if (waiters.size() == StateTuning.MAX_WAITING_READS) {
        waiters.remove(0);
      }
      waiters.add(waiter);
      proceed();
    }

    void proceed() {
      if (busy || waiters.isEmpty()) {
        return;
      }
      long batch = committed;
      long nowMs = scope.millis();
      waiters.removeIf(
          its -> its.untilMs < nowMs || laneOfGroup.applyAsInt(its.ask.query().group()) != lane);
      List<Waiter> due =
          waiters.stream().filter(its -> its.ask.query().leastBatch() <= batch).toList();
      if (!due.isEmpty()) {
        busy = true;
        lanes.run(
            lane,
            scope,
            List.of(),
            on -> readSome(on, due, batch),
            read -> answer(due, batch, read),
            read -> {});
      }
    }

    private void answer(List<Waiter> due, long batch, List<@Nullable KeyEntries> read) {
      for (int i = 0; i < read.size(); i++) {
        Waiter waiter = due.get(i);
        KeyEntries entries = read.get(i);
        waiters.remove(waiter);
        if (entries == null) {
          messenger.send(waiter.from, new KeyRead.NotHere(waiter.ask.ticket(), null));
        } else {
          messenger.send(waiter.from, new KeyRead.Answer(waiter.ask.ticket(), batch, entries));
        }
        unrestedWork += workOf(entries);
      }
      long restMs = unrestedWork / StateTuning.READ_WORK_A_MS;
      unrestedWork %= StateTuning.READ_WORK_A_MS;
      scope.after(
          restMs,
          () -> {
            busy = false;
            proceed();
          });
    }
  }

  /** Reads the first few. Runs on the lane's thread. */
  private static List<@Nullable KeyEntries> readSome(Lane lane, List<Waiter> due, long batch) {
    List<@Nullable KeyEntries> read = new ArrayList<>();
    for (long work = 0; read.size() < due.size() && work < StateTuning.READ_WORK_A_TASK; ) {
      KeyEntries entries = tryToRead(lane, due.get(read.size()).ask.query(), batch);
      read.add(entries);
      work += workOf(entries);
    }
    return read;
  }

  /** A read never fails a job. If the disk has lost state, the next stage finds that too. */
  private static @Nullable KeyEntries tryToRead(Lane lane, KeyRead.Query query, long batch) {
    try {
      return lane.readKey(query.state(), query.key(), batch);
    } catch (RuntimeException e) {
      LOG.warn("A key of the state {} cannot be read: {}", query.state(), e.getClass());
      return null;
    }
  }

  private static long workOf(@Nullable KeyEntries entries) {
    return StateTuning.LEAST_READ_WORK + (entries == null ? 0L : entries.work());
  }
}
