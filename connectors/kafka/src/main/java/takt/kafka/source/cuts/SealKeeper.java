package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.OverduePartitions;
import takt.kafka.source.fetch.ReaderPartitions;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.restore.OwnershipEntry;

/**
 * Appends some readers' proposals to the topic of cuts, and hands them every seal there in the
 * stored order. Other processes, attempts and jobs append too, and the first stored seal decides.
 * For one thread.
 */
final class SealKeeper {
  /** The wire gives up sooner, unless it has found the brokers slow. */
  private static final int REPLICATED_WITHIN_MS = 60_000;

  /** Readers wake it when they have a proposal, so it need not look for one. */
  private static final int IDLE_POLL_MS = 100;

  /** What is done next with a log. */
  private enum Task {
    /** Comes before the search, so that no seal written during the search is skipped. */
    FIND_END,
    FIND_FIRST,

    /**
     * Follows a search that found nothing, which {@link TimeSearch may be wrong} if a trimmed seal
     * had reached the time. Seals are trimmed by time, so the oldest that is left then has too.
     */
    FIND_OLDEST,
    CATCH_UP,
    APPEND
  }

  /** One partition of the topic of cuts. */
  private static final class Log {
    final int partition;
    final CutLog content;
    Task task = Task.FIND_END;
    Cursor cursor;

    /** Where to go on if the oldest seal, which is being fetched, is too early. */
    @Nullable Cursor end;

    /** The request under way, unless that is a fetch. */
    @Nullable Request asked;

    Log(CutLog content) {
      this.content = content;
      partition = content.number;
      cursor = CutTopic.cursor(partition, 0);
    }

    long wanted() {
      return switch (task) {
        case FIND_END -> ListOffsetsRequest.LATEST_TIMESTAMP;
        case FIND_OLDEST -> ListOffsetsRequest.EARLIEST_TIMESTAMP;
        default -> content.fromMs();
      };
    }

    /** Takes the answer to a look-up of what is {@link #wanted}. */
    void found(long offset) {
      if (task == Task.FIND_OLDEST && offset > 0 && offset < cursor.offset()) {
        end = cursor;
      }
      if (task == Task.FIND_OLDEST ? end != null : offset >= 0) {
        cursor = CutTopic.cursor(partition, offset);
      }
      if (task == Task.FIND_END) {
        task = Task.FIND_FIRST;
      } else {
        task = task == Task.FIND_FIRST && offset < 0 ? Task.FIND_OLDEST : Task.CATCH_UP;
      }
    }

    /** Returns whether these are the oldest seals, and show that the search was right. */
    boolean skipsToEnd(List<TopicRecord> seals) {
      if (end == null || seals.isEmpty()) {
        return false;
      }
      boolean early = seals.get(0).timeMs() < content.fromMs();
      cursor = early ? end : cursor;
      end = null;
      return early;
    }
  }

  private record Request(Node broker, Task task, List<Log> logs, Map<Integer, CutEntry> entries) {}

  /** A partition's part of an answer. */
  private record Outcome(Errors error, @Nullable String message, long offset) {
    static final Outcome NONE = new Outcome(Errors.NETWORK_EXCEPTION, null, -1);
  }

  private record Answer(Request request, Map<Integer, Outcome> outcomes) {}

  private final BrokerRequests wire;
  private final List<ReaderPartitions> readers;
  private final CutLog.Writer writer;
  private final LongSupplier clockMs;
  private final Fetches fetches;
  private final OverduePartitions delays;
  private final Map<Integer, Log> logs = new LinkedHashMap<>();
  private final Queue<Answer> answers = new ArrayDeque<>();
  private final CutTopic.Incarnation incarnation;
  private final SharedCuts cuts;
  private long mendedNanos = System.nanoTime() - SharedCuts.MEND_EVERY.toNanos();

  SealKeeper(
      SharedCuts cuts,
      BrokerRequests wire,
      CutTopic.Incarnation incarnation,
      List<ReaderPartitions> readers,
      CutLog.Writer writer,
      LongSupplier clockMs) {
    this.cuts = cuts;
    this.wire = wire;
    this.incarnation = incarnation;
    this.readers = readers;
    this.writer = writer;
    this.clockMs = clockMs;
    fetches = new Fetches(wire, incarnation, clockMs);
    delays = new OverduePartitions(wire);
  }

  /** Makes one step of progress, with a brief poll of the wire. */
  void step() throws IOException {
    cuts.verify(wire);
    incarnation.doubted();
    if (logs.isEmpty()) {
      findLogs();
    }
    List<Cursor> behind = new ArrayList<>();
    Map<Node, Request> requests = new HashMap<>();
    boolean isIdle = !logs.isEmpty() && readers.stream().noneMatch(ReaderPartitions::takeTurns);
    for (Log log : logs.values()) {
      if (log.task == Task.APPEND && log.content.awaitsStoredSeals()) {
        log.task = Task.CATCH_UP;
      }
      if (log.content.isOutgrown() || (log.task == Task.CATCH_UP && !log.content.wantsSeals())) {
        fetches.rest(log.partition);
      } else if (log.task == Task.CATCH_UP) {
        behind.add(log.cursor);
      } else {
        plan(log, requests);
      }
      isIdle &= log.task == Task.APPEND && !delays.has(log.partition);
    }
    requests.values().forEach(this::send);
    int waitMs = isIdle ? IDLE_POLL_MS : Fetches.POLL_MS;
    for (Fetches.Fetched fetched : fetches.poll(behind, unused -> Fetches.Hold.NONE, waitMs)) {
      Log log = requireNonNull(logs.get(fetched.partition()));
      OwnershipEntry.refuseOriginalJob(cuts.jobId, fetched.messages());
      if (log.skipsToEnd(fetched.messages())) {
        continue;
      }
      log.content.add(CutEntry.readAll(fetched.messages()));
      if (fetched.atEnd()) {
        log.task = Task.APPEND;
      }
    }
    while (!answers.isEmpty()) {
      take(answers.remove());
    }
  }

  /** A noun phrase; empty unless an answer has been awaited for a while. */
  String waitingFor() {
    if (logs.values().stream().anyMatch(log -> log.content.isOutgrown())) {
      return "its coordinator to add the input's new partitions, which another job already reads";
    }
    String reason = delays.describe();
    return reason.isEmpty() ? fetches.waitingFor() : reason;
  }

  /** Whether all that it waits for is brokers that are known to be slow. */
  boolean isPatient() {
    return fetches.awaitsOnlySlowBrokers() && delays.areAllOf(this::hasSlowLeader);
  }

  private boolean hasSlowLeader(int partition) {
    return wire.isSlow(wire.leader(partition));
  }

  /** Which logs the readers need depends on how many there are, which the brokers must say. */
  private void findLogs() {
    int count = wire.partitions();
    if (count == 0) {
      delays.mayAsk(0);
    } else {
      delays.end(0);
      CutLog.of(readers, count, writer).forEach(log -> logs.put(log.number, new Log(log)));
    }
  }

  /** Adds a log to its leader's next request, if it needs one and that is of its kind. */
  private void plan(Log log, Map<Node, Request> requests) throws IOException {
    CutEntry entry = log.task == Task.APPEND ? log.content.proposal() : null;
    if (log.task == Task.APPEND && entry == null) {
      delays.end(log.partition);
      return;
    }
    if (entry != null
        && (cuts.clock.isLimiting() || log.content.leaps(entry))
        && !cuts.clock.allows(entry.latestMs(), log.content.sealedMs(), clockMs)) {
      delays.postpone(log.partition, "the brokers' clock to reach this cluster's, which is ahead");
      return;
    }
    wire.passLeadOn(log.partition);
    Node leader = delays.mayAsk(log.partition) ? wire.leader(log.partition) : null;
    if (leader == null || (log.asked != null && log.asked.broker().id() == leader.id())) {
      return;
    }
    Request request =
        requests.computeIfAbsent(
            leader, to -> new Request(to, log.task, new ArrayList<>(), new HashMap<>()));
    if (request.task() == log.task) {
      request.logs().add(log);
      if (entry != null) {
        request.entries().put(log.partition, entry);
      }
    }
  }

  private void send(Request request) {
    if (!wire.isReady(request.broker())) {
      return;
    }
    if (request.task() == Task.APPEND) {
      Map<Integer, SimpleRecord[]> records = new HashMap<>();
      long nowMs = cuts.clock.limited(clockMs).getAsLong();
      request
          .entries()
          .forEach((log, its) -> records.put(log, new SimpleRecord[] {its.toRecord(nowMs)}));
      request
          .logs()
          .forEach(log -> log.content.sends(requireNonNull(request.entries().get(log.partition))));
      send(
          request,
          PlainWrites.request(wire, records, REPLICATED_WITHIN_MS),
          ProduceResponse.class,
          this::appends);
    } else {
      send(request, search(request), ListOffsetsResponse.class, this::finds);
    }
  }

  private <T extends AbstractResponse> void send(
      Request request,
      AbstractRequest.Builder<?> body,
      Class<T> answerType,
      Function<T, Map<Integer, Outcome>> outcomes) {
    request.logs().forEach(log -> log.asked = request);
    wire.send(
        request.broker(),
        body,
        0,
        answerType,
        answer ->
            answers.add(new Answer(request, answer == null ? Map.of() : outcomes.apply(answer))));
  }

  private ListOffsetsRequest.Builder search(Request request) {
    ListOffsetsTopic topic = new ListOffsetsTopic().setName(wire.topic());
    for (Log log : request.logs()) {
      topic
          .partitions()
          .add(
              new ListOffsetsPartition()
                  .setPartitionIndex(log.partition)
                  .setCurrentLeaderEpoch(wire.leaderEpoch(log.partition).orElse(-1))
                  .setTimestamp(log.wanted()));
    }
    return ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_COMMITTED)
        .setTargetTimes(List.of(topic));
  }

  private Map<Integer, Outcome> finds(ListOffsetsResponse answer) {
    Map<Integer, Outcome> outcomes = new HashMap<>();
    for (var topic : answer.topics()) {
      for (var part : topic.partitions()) {
        outcomes.put(
            part.partitionIndex(),
            new Outcome(Errors.forCode(part.errorCode()), null, part.offset()));
      }
    }
    return outcomes;
  }

  private Map<Integer, Outcome> appends(ProduceResponse answer) {
    Map<Integer, Outcome> outcomes = new HashMap<>();
    for (var topic : answer.data().responses()) {
      for (var part : topic.partitionResponses()) {
        outcomes.put(
            part.index(),
            new Outcome(Errors.forCode(part.errorCode()), part.errorMessage(), part.baseOffset()));
      }
    }
    return outcomes;
  }

  private boolean isTimeToMend() {
    boolean due = System.nanoTime() - mendedNanos >= SharedCuts.MEND_EVERY.toNanos();
    mendedNanos = due ? System.nanoTime() : mendedNanos;
    return due;
  }

  private void take(Answer answer) throws IOException {
    for (Log log : answer.request().logs()) {
      if (!answer.request().equals(log.asked)) {
        continue;
      }
      log.asked = null;
      Outcome outcome = answer.outcomes().getOrDefault(log.partition, Outcome.NONE);
      if (outcome.error() != Errors.NONE) {
        delays.refused(log.partition, outcome.error(), outcome.message());
        if (outcome.error() == Errors.INVALID_TIMESTAMP && isTimeToMend()) {
          CutTopic.allowEarlyEntries(cuts.topic.links.topics(), wire.topic());
        }
        continue;
      }
      if (log.task == Task.FIND_END && outcome.offset() == 0) {
        // A log's first entry must be the one that says which cuts are lost.
        delays.failed(log.partition, "the first entry of " + wire + ", which has been made anew");
        continue;
      }
      delays.end(log.partition);
      CutEntry written = answer.request().entries().get(log.partition);
      if (written == null) {
        log.found(outcome.offset());
      } else if (outcome.offset() == log.cursor.offset()) {
        log.cursor.skipOwn();
        log.content.add(List.of(written));
      } else if (outcome.offset() > log.cursor.offset()) {
        log.task = Task.CATCH_UP;
      } else {
        throw new IOException("partition %d of %s has lost seals".formatted(log.partition, wire));
      }
    }
  }
}
