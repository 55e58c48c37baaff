package takt.kafka.source.ends;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.source.InputTopic;
import takt.kafka.source.TimestampsWatch;
import takt.kafka.source.TopicHistory;
import takt.kafka.source.cuts.PartitionCount;
import takt.kafka.source.fetch.Bystanders;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Finds out when a quiet partition has really ended, so that the clock may close its batch. An
 * empty fetch does not show that. The leader may hold records that a stalled follower keeps from
 * being committed, so it is asked for the end of its log. Or it may have been replaced without
 * knowing, so the other copies are asked whether its epoch still stands. For one thread.
 *
 * <p>Where producers stamp the records, it also waits for those that a broker has held up. A record
 * that its broker stamps belongs in no batch before its arrival, so none is waited for. There an
 * end counts only with an {@link EndProof}, and once all records before it have been read, those of
 * open transactions too. Where producers stamp, no end is proof, so a stand-in's will do, and so
 * will a leader that was confirmed a moment ago. The same goes for a {@link RefusedProof}.
 */
public final class PartitionEnds implements AutoCloseable {
  private static final long CONFIRM_EVERY_MS = 250;

  /** How long a leader is believed after it was confirmed. Producers take longer to move on. */
  private static final long TRUSTED_MS = 750;

  private static final long RETRY_MS = 20;
  private static final long WORTH_TELLING_MS = 1_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** The errors of a copy that takes no records. */
  private static final Set<Errors> NOT_LEADING =
      Set.of(
          Errors.NOT_LEADER_OR_FOLLOWER,
          Errors.UNKNOWN_LEADER_EPOCH,
          Errors.UNKNOWN_TOPIC_OR_PARTITION,
          Errors.REPLICA_NOT_AVAILABLE,
          Errors.KAFKA_STORAGE_ERROR);

  /** Where a copy's log ended, committed or not, at some moment after {@code atMs}. */
  private record End(long offset, long atMs) {}

  private record Question(Watch watch, int epoch, boolean forEnd, boolean forProof) {}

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

    /** The leader's last answer. */
    Errors refusal = Errors.NONE;

    final EndProof proof = new EndProof();
    final RefusedProof refusedProof = new RefusedProof();

    /** The other copies that owe an answer. */
    final Set<Node> confirming = new HashSet<>();

    /** The word that dated its last end, while the next is due. */
    EndProof.@Nullable Word slowest;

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
  private final EndQuestions requests;
  private final Bystanders bystanders;
  private final PartitionCount.Watch count;
  private final boolean ownBrokers;
  private final StampLag lag = new StampLag();

  /** The brokers that have answered since the last {@link #ask}. */
  private final Set<Node> justAnswered = new HashSet<>();

  /** When to ask again whether a copy that was down is back. */
  private long lookForCopiesAtMs;

  public PartitionEnds(
      BrokerRequests wire,
      InputTopic topic,
      BrokerPauses pauses,
      PartitionCount.Watch count,
      List<Cursor> cursors,
      LongSupplier clockMs) {
    this.pauses = pauses;
    this.wire = wire;
    this.count = count;
    bystanders = new Bystanders(wire);
    ownBrokers = !topic.pinned.ownCluster().isEmpty();
    requests = new EndQuestions(wire, ownBrokers);
    history = topic.history;
    timestamps = topic.timestamps;
    formerLeaders = new FormerLeaders(history);
    this.clockMs = clockMs;
    cursors.forEach(cursor -> watches.put(cursor.partition, new Watch(cursor)));
  }

  /** Hears that the job has read a partition before, up to the batch that opens at this time. */
  public void resumes(int partition, long openMs) {
    requireNonNull(watches.get(partition)).resumedAtMs = openMs;
  }

  /**
   * Sends the questions that are due. Call it before fetching, which keeps a broker busy.
   *
   * @param due whether the partition's end would close a batch
   */
  public void ask(Predicate<Cursor> due) throws IOException {
    long nowMs = clockMs.getAsLong();
    Map<Node, List<Question>> questions = new HashMap<>();
    Set<Node> owingFetches = new HashSet<>();
    List<Integer> unwitnessed = new ArrayList<>();
    requests.goOn();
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
        watch.slowest = null;
        if (needsProof(watch)) {
          forgetEnd(watch);
        }
      }
      boolean wanted =
          isDue
              && !isDeferred(watch, nowMs)
              && (watch.patience.wantsWord(nowMs) || !isPatient(watch, nowMs));
      watch.dueSinceMs = wanted ? Math.min(watch.dueSinceMs, nowMs) : NEVER;
      watch.patience.isAwaited(wanted, nowMs);
      watch.confirmedMs = Math.max(watch.confirmedMs, witnessedAtMs(watch));
      boolean unconfirmed = !needsProof(watch) && nowMs - watch.confirmedMs >= CONFIRM_EVERY_MS;
      Node leader = wanted || unconfirmed ? wire.leader(watch.cursor.partition) : null;
      if (leader == null) {
        continue;
      }
      watch.leader = leader;
      if (lacksFollowers(leader, watch)
          && (unconfirmed || (needsProof(watch) && watch.end != null && !isWitnessed(watch)))) {
        unwitnessed.add(watch.cursor.partition);
      }
      Node standIn = needsProof(watch) ? null : wire.standIn(watch.cursor.partition);
      Node read = standIn == null ? leader : standIn;
      if (needsProof(watch)) {
        seekProof(watch, leader, questions, nowMs);
        if (watch.owesFetch || (watch.end != null && !hasReached(watch, watch.end))) {
          owingFetches.add(leader);
        }
      }
      if (wanted
          && watch.end == null
          && !watch.owesFetch
          && nowMs >= watch.askAtMs
          && !read.equals(watch.asked)) {
        add(questions, read, question(watch, true));
      }
      if (unconfirmed) {
        List<Node> others = othersThan(leader, watch);
        if (others.isEmpty() || standIn != null || watch.epoch < 0) {
          watch.confirmedMs = nowMs;
        } else {
          others.stream()
              .filter(other -> nowMs >= confirmAtMs.getOrDefault(other, 0L))
              .forEach(other -> add(questions, other, question(watch, false)));
        }
      }
    }
    // Questions about the partitions that a broker follows must leave it turns for those it leads.
    owingFetches.retainAll(justAnswered);
    justAnswered.clear();
    questions.keySet().removeAll(owingFetches);
    questions.forEach((broker, its) -> send(broker, its, nowMs));
    unwitnessed.forEach(
        partition -> bystanders.ask(partition, nowMs, owingFetches, justAnswered::add));
  }

  /** Whether it has followers, and each serves only the other brokers. */
  private boolean lacksFollowers(Node leader, Watch watch) {
    List<Node> others = othersThan(leader, watch);
    return !others.isEmpty() && others.stream().allMatch(wire::isOutOfReach);
  }

  private long witnessedAtMs(Watch watch) {
    return bystanders.confirmedAtMs(watch.cursor.partition, watch.epoch);
  }

  /** Whether a bystander has confirmed the leader since that was asked for its end. */
  private boolean isWitnessed(Watch watch) {
    return watch.end != null && witnessedAtMs(watch) >= watch.end.atMs();
  }

  private void seekProof(
      Watch watch, Node leader, Map<Node, List<Question>> questions, long nowMs) {
    int partition = watch.cursor.partition;
    if (!watch.proof.has(leader)) {
      watch.end = null;
    }
    if (ownBrokers) {
      wire.passLeadOn(partition);
    }
    if (nowMs >= lookForCopiesAtMs && wire.copies(partition).stream().anyMatch(Node::isEmpty)) {
      lookForCopiesAtMs = nowMs + CONFIRM_EVERY_MS;
      wire.refresh();
    }
    if (!watch.owesFetch && nowMs >= watch.askAtMs) {
      for (Node other : othersThan(leader, watch)) {
        if (!watch.proof.isConfirmedBy(other) && !watch.confirming.contains(other)) {
          add(questions, other, question(watch, false));
        }
      }
    }
  }

  private Question question(Watch watch, boolean forEnd) {
    return new Question(watch, watch.epoch, forEnd, needsProof(watch));
  }

  /** The records tell too, since brokers may hide the setting. */
  private boolean needsProof(Watch watch) {
    return (timestamps.areBrokers() || watch.cursor.hasBrokersTime())
        && (ownBrokers || !watch.refusedProof.isHopeless(clockMs.getAsLong()));
  }

  private boolean isProven(Watch watch) {
    Node leader = watch.leader;
    return leader != null
        && watch.proof.has(leader)
        && (watch.epoch < 0
            || watch.proof.isConfirmedBy(othersThan(leader, watch), wire::isOutOfReach)
            || (isWitnessed(watch) && lacksFollowers(leader, watch)));
  }

  private static void forgetEnd(Watch watch) {
    watch.end = null;
    watch.proof.clear();
  }

  /** What was fetched, in which only the ends that are known by now count as ends. */
  public List<Fetches.Fetched> vouchFor(List<Fetches.Fetched> fetched) throws IOException {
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
      boolean byProof = needsProof(watch);
      if (byProof ? isProven(watch) : end.atMs() <= watch.confirmedMs + TRUSTED_MS) {
        watch.slowest = byProof ? watch.proof.earliest() : null;
        if (byProof) {
          watch.refusedProof.given();
        }
        long atMs = watch.slowest == null ? end.atMs() : watch.slowest.untilMs();
        boolean ticked =
            timestamps.areBrokers() && watch.slowest != null && watch.proof.hasAllTicks();
        lag.ticked(ticked ? requireNonNull(watch.slowest).behindMs() : 0);
        forgetEnd(watch);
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
                  cursor.partition, List.of(), cursor.offset(), true, atMs, ticked));
        }
      }
    }
    return vouched;
  }

  /** The latest that the brokers' time is thought to be; see {@link StampLag}. */
  public long brokersMs(long nowMs) {
    return nowMs - lag.ms();
  }

  /** See {@link EndQuestions#takeListedBytes}. */
  public long takeListedBytes(int partition) {
    return requests.takeListedBytes(partition);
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
  public String waitingFor() {
    long nowMs = clockMs.getAsLong();
    for (Watch watch : watches.values()) {
      End end = watch.end;
      if (waitsForProducers(watch, nowMs)) {
        return "the producers of " + place(watch) + ", which its brokers have held up";
      }
      if (nowMs - watch.dueSinceMs >= WORTH_TELLING_MS && watch.atEnd) {
        if (awaitsTransaction(watch)) {
          return "the end of the transaction that is open at offset %d of %s"
              .formatted(watch.cursor.offset(), place(watch));
        }
        if (watch.unsupported) {
          return "the end of %s, for which its broker answers \"%s\""
              .formatted(place(watch), watch.refusal);
        }
        if (end == null && watch.leader != null && wire.isOutOfReach(watch.leader)) {
          String remedy =
              ownBrokers
                  ? ""
                  : " (no other can say where the partition ends; let the workers reach it, or"
                      + " move the lead with kafka-reassign-partitions.sh and"
                      + " kafka-leader-election.sh)";
          return wire.describeSilence(watch.cursor.partition) + remedy;
        }
        return end != null && !watch.deposed && !hasReached(watch, end)
            ? "the brokers to replicate the last records of " + place(watch)
            : "another broker to confirm who leads " + place(watch);
      }
      EndProof.Word slow = slowClock(watch, nowMs);
      if (slow != null) {
        return "the clock of broker %d, which is %d s behind"
            .formatted(slow.broker(), slow.behindMs() / 1_000);
      }
    }
    return "";
  }

  /** Whether it waits for something that any other reader would have to wait for too. */
  public boolean isPatient() {
    long nowMs = clockMs.getAsLong();
    for (Watch watch : watches.values()) {
      if (waitsForProducers(watch, nowMs)
          || awaitsTransaction(watch)
          || slowClock(watch, nowMs) != null) {
        return true;
      }
    }
    return false;
  }

  private String place(Watch watch) {
    return "partition " + watch.cursor.partition + " of " + wire;
  }

  private static EndProof.@Nullable Word slowClock(Watch watch, long nowMs) {
    EndProof.Word word = watch.slowest;
    return word != null
            && word.behindMs() >= WORTH_TELLING_MS
            && nowMs - word.askedAtMs() < WORTH_TELLING_MS
        ? word
        : null;
  }

  private boolean awaitsTransaction(Watch watch) {
    return watch.end != null && isReplicated(watch, watch.end) && !hasReached(watch, watch.end);
  }

  /** What lies between a cursor at its end and the high watermark is in an open transaction. */
  private static boolean isReplicated(Watch watch, End end) {
    return watch.atEnd && watch.cursor.highWatermark() >= end.offset();
  }

  private boolean hasReached(Watch watch, End end) {
    return !watch.cursor.isDoubting()
        && (watch.cursor.offset() >= end.offset()
            || (!needsProof(watch) && isReplicated(watch, end)));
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
      lag.fetched(fetched.messages().get(fetched.messages().size() - 1).timeMs(), nowMs);
    }
    if (watch.unsupported && fetched.atEnd() && !needsProof(watch)) {
      watch.end = new End(fetched.endOffset(), fetched.askedAtMs());
      if (watch.dueSinceMs != NEVER) {
        count.doubt(fetched.partition());
      }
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
      forgetEnd(watch);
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
    boolean ready = requests.mayAsk(broker);
    if (ready || wire.isDisconnected(broker)) {
      if (questions.stream().anyMatch(question -> !question.forEnd())) {
        confirmAtMs.put(broker, nowMs + CONFIRM_EVERY_MS / 2);
      }
    }
    if (!ready) {
      return;
    }
    Map<Integer, Integer> epochs = new HashMap<>();
    List<Integer> stamped = new ArrayList<>();
    for (Question question : questions) {
      Watch watch = question.watch();
      epochs.put(watch.cursor.partition, question.epoch());
      if (!question.forEnd()) {
        watch.confirming.add(broker);
        continue;
      }
      watch.asked = broker;
      if (question.forProof()) {
        stamped.add(watch.cursor.partition);
      }
    }
    requests.ask(
        broker,
        epochs,
        stamped,
        parts -> {
          if (!parts.isEmpty()) {
            justAnswered.add(broker);
            pauses.answered(broker, nowMs, 0, clockMs.getAsLong());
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
    watch.confirming.remove(broker);
    if (question.epoch() != watch.epoch) {
      return;
    }
    Errors error = part == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(part.errorCode());
    if (part != null && question.forProof()) {
      if (error == Errors.NONE || (!question.forEnd() && NOT_LEADING.contains(error))) {
        boolean confirms = error != Errors.UNKNOWN_LEADER_EPOCH;
        watch.proof.add(new EndProof.Word(broker.id(), askedAtMs, part.timestamp(), confirms));
      }
      if (!watch.proof.isConfirmedBy(broker)) {
        watch.askAtMs = clockMs.getAsLong() + RETRY_MS;
      }
    }
    boolean refused = error != Errors.NONE && !(error.exception() instanceof RetriableException);
    if (refused) {
      watch.refusedProof.refused(clockMs.getAsLong());
    }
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
      count.doubt(watch.cursor.partition);
    } else {
      watch.refusal = error;
      watch.unsupported = refused;
    }
    if (question.forEnd() && error != Errors.NONE) {
      boolean doesWithout = watch.unsupported && !question.forProof();
      watch.askAtMs = clockMs.getAsLong() + (doesWithout ? WORTH_TELLING_MS : RETRY_MS);
    }
  }
}
