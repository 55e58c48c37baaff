package takt.kafka.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.TopicEnds;

/**
 * Finds out when a quiet partition has really ended, so that the clock may close its batch. An
 * empty fetch does not show that. The leader may hold records that a stalled follower keeps from
 * being committed, so it is asked for the end of its log. Or it may have been replaced without
 * knowing, so the other copies are asked whether its epoch still stands. For one thread.
 *
 * <p>Where producers stamp the records, it also waits for those that a broker has held up. A record
 * that its broker stamps belongs in no batch before its arrival, so none is waited for.
 */
final class PartitionEnds implements AutoCloseable {
  private static final long CONFIRM_EVERY_MS = 250;

  /** How long a leader is believed after it was confirmed. Producers take longer to move on. */
  private static final long TRUSTED_MS = 750;

  private static final long RETRY_MS = 20;
  private static final long WORTH_TELLING_MS = 1_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** Where a copy's log ended, committed or not, at some moment after {@code atMs}. */
  private record End(long offset, long atMs) {}

  private record Question(Watch watch, int epoch, boolean forEnd) {}

  private static final class Watch {
    final Cursor cursor;
    final ProducerPatience patience = new ProducerPatience();
    int epoch = -1;
    @Nullable Node leader;

    /** Whether its end has been known, so that this reader has seen each later change of leader. */
    boolean settled;

    /** Whether another copy knows of a later epoch. */
    boolean deposed;

    long confirmedMs;
    long askAtMs;
    @Nullable Node asked;
    @Nullable End end;

    /**
     * With batches shorter than a round trip, questions would otherwise take a broker's every turn.
     */
    boolean owesFetch;

    /** Since when pauses of its leader have put off its end. */
    long deferredSinceMs = NEVER;

    /** Whether its brokers refuse to say, as some that only speak Kafka's protocol may. */
    boolean unsupported;

    /** Of the last fetch. */
    boolean atEnd;

    long fetchedAtMs;
    long highWatermark = NEVER;
    long dueSinceMs = NEVER;

    /** When the first batch of a job that goes on here opens. */
    @Nullable Long resumedAtMs;

    Watch(Cursor cursor) {
      this.cursor = cursor;
    }
  }

  private final BrokerRequests wire;
  private final LongSupplier clockMs;
  private final Map<Integer, Watch> watches = new LinkedHashMap<>();
  private final Map<Node, Long> confirmAtMs = new HashMap<>();
  private final TopicHistory history;
  private final TimestampsWatch timestamps;
  private final FormerLeaders formerLeaders;
  private final BrokerPauses pauses;

  PartitionEnds(
      BrokerRequests wire,
      InputTopic topic,
      BrokerPauses pauses,
      List<Cursor> cursors,
      LongSupplier clockMs) {
    this.pauses = pauses;
    this.wire = wire;
    history = topic.history;
    timestamps = topic.timestamps;
    formerLeaders = new FormerLeaders(history);
    this.clockMs = clockMs;
    cursors.forEach(cursor -> watches.put(cursor.partition, new Watch(cursor)));
  }

  /** Hears that the job has read a partition before, up to the batch that opens at this time. */
  void resumes(int partition, long openMs) {
    requireNonNull(watches.get(partition)).resumedAtMs = openMs;
  }

  /**
   * Sends the questions that are due. Call it before fetching, which keeps a broker busy.
   *
   * @param due whether the partition's end would close a batch
   */
  void ask(Predicate<Cursor> due) throws IOException {
    long nowMs = clockMs.getAsLong();
    Map<Node, List<Question>> questions = new HashMap<>();
    watches.values().forEach(watch -> noteEpoch(watch, nowMs));
    history.note(wire, nowMs);
    formerLeaders.watch(nowMs);
    for (Watch watch : watches.values()) {
      if (watch.deposed) {
        // The answer may come from the old leader again.
        wire.refresh();
      }
      boolean isDue = due.test(watch.cursor);
      if (!isDue) {
        watch.deferredSinceMs = NEVER;
      }
      boolean wanted =
          isDue
              && !isDeferred(watch, nowMs)
              && (watch.patience.wantsWord(nowMs) || !isPatient(watch, nowMs));
      watch.dueSinceMs = wanted ? Math.min(watch.dueSinceMs, nowMs) : NEVER;
      watch.patience.isAwaited(wanted, nowMs);
      boolean unconfirmed = nowMs - watch.confirmedMs >= CONFIRM_EVERY_MS;
      Node leader = wanted || unconfirmed ? wire.leader(watch.cursor.partition) : null;
      if (leader == null) {
        continue;
      }
      watch.leader = leader;
      Node standIn = wire.standIn(watch.cursor.partition);
      Node read = standIn == null ? leader : standIn;
      if (wanted
          && watch.end == null
          && !watch.owesFetch
          && nowMs >= watch.askAtMs
          && !read.equals(watch.asked)) {
        add(questions, read, new Question(watch, watch.epoch, true));
      }
      if (unconfirmed) {
        List<Node> others = othersThan(leader, watch);
        if (others.isEmpty() || standIn != null || watch.epoch < 0) {
          watch.confirmedMs = nowMs;
        } else {
          others.stream()
              .filter(other -> nowMs >= confirmAtMs.getOrDefault(other, 0L))
              .forEach(other -> add(questions, other, new Question(watch, watch.epoch, false)));
        }
      }
    }
    questions.forEach((broker, its) -> send(broker, its, nowMs));
  }

  /** What was fetched, in which only the ends that are known by now count as ends. */
  List<Fetches.Fetched> vouchFor(List<Fetches.Fetched> fetched) throws IOException {
    long nowMs = clockMs.getAsLong();
    formerLeaders.watch(nowMs);
    List<Fetches.Fetched> vouched = new ArrayList<>();
    for (Fetches.Fetched each : fetched) {
      Watch watch = requireNonNull(watches.get(each.partition()));
      note(watch, each, nowMs);
      vouched.add(each.withoutEnd());
    }
    for (Watch watch : watches.values()) {
      End end = watch.end;
      if (end == null || watch.deposed || !hasReached(watch, end)) {
        continue;
      }
      if (end.atMs() <= watch.confirmedMs + TRUSTED_MS) {
        watch.end = null;
        watch.owesFetch = true;
        watch.dueSinceMs = NEVER;
        hear(watch, List.of(), nowMs);
        if (!watch.settled) {
          takeOver(watch, nowMs);
        }
        if (!isPatient(watch, nowMs)
            && (timestamps.areBrokers() || !formerLeaders.isInDoubt(watch.patience))
            && !defers(watch, end, nowMs)) {
          Cursor cursor = watch.cursor;
          vouched.add(
              new Fetches.Fetched(
                  cursor.partition,
                  List.of(),
                  cursor.offset(),
                  true,
                  end.atMs(),
                  timestamps.areBrokers()));
        }
      }
    }
    return vouched;
  }

  /** Whether an end was asked for too soon after a pause, and must be asked for again. */
  private boolean defers(Watch watch, End end, long nowMs) {
    watch.deferredSinceMs = Math.min(watch.deferredSinceMs, nowMs);
    if (!isDeferred(watch, end.atMs())) {
      watch.deferredSinceMs = NEVER;
    }
    return watch.deferredSinceMs != NEVER;
  }

  private boolean isDeferred(Watch watch, long atMs) {
    return !timestamps.areBrokers()
        && watch.leader != null
        && watch.deferredSinceMs != NEVER
        && atMs < pauses.settledAtMs(watch.leader)
        && atMs < watch.deferredSinceMs + pauses.maxWaitMs();
  }

  private boolean waitsForProducers(Watch watch, long nowMs) {
    return isPatient(watch, nowMs) || isDeferred(watch, nowMs);
  }

  private boolean isPatient(Watch watch, long nowMs) {
    return !timestamps.areBrokers() && watch.patience.waits(nowMs);
  }

  /** A noun phrase; empty unless an end has been in doubt for a while. */
  String waitingFor() {
    long nowMs = clockMs.getAsLong();
    for (Watch watch : watches.values()) {
      End end = watch.end;
      if (waitsForProducers(watch, nowMs)) {
        return "the producers of " + place(watch) + ", which its brokers have held up";
      }
      if (nowMs - watch.dueSinceMs >= WORTH_TELLING_MS && watch.atEnd) {
        return end != null && !watch.deposed && !hasReached(watch, end)
            ? "the brokers to replicate the last records of " + place(watch)
            : "another broker to confirm who leads " + place(watch);
      }
    }
    return "";
  }

  boolean waitsForProducers() {
    long nowMs = clockMs.getAsLong();
    for (Watch watch : watches.values()) {
      if (waitsForProducers(watch, nowMs)) {
        return true;
      }
    }
    return false;
  }

  private String place(Watch watch) {
    return "partition " + watch.cursor.partition + " of " + wire;
  }

  private static boolean hasReached(Watch watch, End end) {
    // What lies between a cursor at its end and the high watermark is in an open transaction.
    return !watch.cursor.isDoubting()
        && (watch.cursor.offset() >= end.offset()
            || (watch.atEnd && watch.cursor.highWatermark() >= end.offset()));
  }

  private void note(Watch watch, Fetches.Fetched fetched, long nowMs) {
    if (watch.cursor.highWatermark() > watch.highWatermark) {
      // Followers have fetched from it since the answer before, so it still led them then.
      watch.confirmedMs = Math.max(watch.confirmedMs, watch.fetchedAtMs);
    }
    watch.highWatermark = watch.cursor.highWatermark();
    watch.fetchedAtMs = fetched.askedAtMs();
    watch.atEnd = fetched.atEnd();
    watch.owesFetch = false;
    if (!fetched.messages().isEmpty()) {
      watch.dueSinceMs = NEVER;
      hear(watch, fetched.messages(), nowMs);
    }
    if (watch.unsupported && fetched.atEnd()) {
      watch.end = new End(fetched.endOffset(), fetched.askedAtMs());
    }
  }

  @Override
  public void close() {
    formerLeaders.close();
  }

  private void hear(Watch watch, List<TopicRecord> messages, long nowMs) {
    watch.patience.answered(nowMs);
    watch.patience.heard(messages, nowMs);
  }

  /**
   * Waits as a reader would that had seen the lead move. It is not known from which broker. One
   * that is frozen or cut off falls out of sync, but only after some seconds.
   */
  private void takeOver(Watch watch, long nowMs) throws IOException {
    watch.settled = true;
    Cursor cursor = watch.cursor;
    if (watch.resumedAtMs != null && cursor.beganBefore(watch.epoch)) {
      boolean flows = cursor.lastEpoch().orElse(-1) == watch.epoch;
      watch.patience.takeOver(watch.resumedAtMs, cursor.firstTimeMs(), flows, nowMs);
    }
    boolean moved = cursor.hasSeenBatch() ? cursor.beganBefore(watch.epoch) : watch.epoch > 0;
    if (moved && !timestamps.areBrokers()) {
      long movedMs = history.sinceMs(cursor.partition, watch.epoch, nowMs);
      List<Node> outOfSync = wire.copiesOutOfSync(cursor.partition);
      for (Node copy : wire.copies(cursor.partition)) {
        if (outOfSync.contains(copy)) {
          formerLeaders.add(watch.patience, copy, movedMs);
        } else if (!copy.equals(watch.leader)) {
          formerLeaders.addIfSilent(watch.patience, copy, movedMs, nowMs);
        }
      }
      formerLeaders.watch(nowMs);
    }
  }

  private void noteEpoch(Watch watch, long nowMs) {
    int epoch = wire.leaderEpoch(watch.cursor.partition).orElse(watch.epoch);
    if (epoch != watch.epoch) {
      if (watch.epoch >= 0) {
        watch.patience.leaderChanged();
      }
      if (watch.leader != null
          && !watch.leader.equals(wire.leader(watch.cursor.partition))
          && !timestamps.areBrokers()) {
        formerLeaders.add(watch.patience, watch.leader, nowMs);
        watch.leader = null;
      }
      history.sinceMs(watch.cursor.partition, epoch, nowMs);
      watch.epoch = epoch;
      watch.deposed = false;
      watch.confirmedMs = 0;
      watch.highWatermark = NEVER;
      watch.atEnd = false;
      watch.end = null;
    }
  }

  private List<Node> othersThan(Node leader, Watch watch) {
    return wire.copies(watch.cursor.partition).stream()
        .filter(copy -> !copy.isEmpty() && copy.id() != leader.id())
        .toList();
  }

  private static void add(Map<Node, List<Question>> questions, Node broker, Question question) {
    questions.computeIfAbsent(broker, unused -> new ArrayList<>()).add(question);
  }

  private void send(Node broker, List<Question> questions, long nowMs) {
    boolean ready = wire.isReady(broker);
    if (ready || wire.isDisconnected(broker)) {
      if (questions.stream().anyMatch(question -> !question.forEnd())) {
        confirmAtMs.put(broker, nowMs + CONFIRM_EVERY_MS / 2);
      }
    }
    if (!ready) {
      return;
    }
    ListOffsetsTopic topic = new ListOffsetsTopic().setName(wire.topic());
    for (Question question : questions) {
      question.watch().asked = question.forEnd() ? broker : question.watch().asked;
      topic
          .partitions()
          .add(
              new ListOffsetsPartition()
                  .setPartitionIndex(question.watch().cursor.partition)
                  .setCurrentLeaderEpoch(question.epoch())
                  .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
    }
    wire.send(
        broker,
        TopicEnds.toAnyCopy().setTargetTimes(List.of(topic)),
        0,
        ListOffsetsResponse.class,
        answer -> {
          Map<Integer, ListOffsetsPartitionResponse> parts = new HashMap<>();
          if (answer != null) {
            pauses.answered(broker, nowMs, 0, clockMs.getAsLong());
            answer.topics().stream()
                .flatMap(its -> its.partitions().stream())
                .forEach(part -> parts.put(part.partitionIndex(), part));
          }
          questions.forEach(
              its -> take(its, broker, parts.get(its.watch().cursor.partition), nowMs));
        });
  }

  private void take(
      Question question, Node broker, @Nullable ListOffsetsPartitionResponse part, long askedAtMs) {
    Watch watch = question.watch();
    if (question.forEnd() && broker.equals(watch.asked)) {
      watch.asked = null;
    }
    if (question.epoch() != watch.epoch) {
      return;
    }
    Errors error = part == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(part.errorCode());
    if (error == Errors.FENCED_LEADER_EPOCH) {
      watch.deposed = true;
    } else if (!question.forEnd()) {
      if (part != null && error != Errors.UNKNOWN_LEADER_EPOCH && !watch.deposed) {
        watch.confirmedMs = Math.max(watch.confirmedMs, askedAtMs);
      }
    } else if (part != null && error == Errors.NONE) {
      boolean leads = broker.equals(wire.leader(watch.cursor.partition));
      watch.end = new End(part.offset(), askedAtMs - (leads ? 0 : Fetches.FOLLOWER_LAG_MS));
      watch.unsupported = false;
    } else {
      watch.unsupported = !(error.exception() instanceof RetriableException);
    }
    if (question.forEnd() && error != Errors.NONE) {
      watch.askAtMs = clockMs.getAsLong() + (watch.unsupported ? WORTH_TELLING_MS : RETRY_MS);
    }
  }
}
