package takt.kafka.source;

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
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.kafka.Wire;

/**
 * Appends a reader's proposals to the topic of cuts, and hands it every seal there in the stored
 * order. Other jobs and attempts append too, and whoever comes first decides.
 */
final class SealKeeper implements Pump.Work {
  /** What a partition does next. */
  private enum Task {
    /** Before the search, so that no seal written during the search is passed over. */
    FIND_END,
    FIND_FIRST,
    CATCH_UP,
    APPEND
  }

  /** One partition of the topic of cuts. */
  private static final class Log {
    final int partition;
    final long fromMs;
    Task task = Task.FIND_END;
    Cursor cursor;

    /** The request under way, unless that is a fetch. */
    @Nullable Request asked;

    Log(int partition, long fromMs) {
      this.partition = partition;
      this.fromMs = fromMs;
      cursor = CutTopic.cursor(partition, 0);
    }
  }

  private record Request(Node broker, Task task, List<Log> logs, Map<Integer, CutEntry> entries) {}

  /** A partition's part of an answer. */
  private record Outcome(Errors error, @Nullable String message, long offset) {
    static final Outcome NONE = new Outcome(Errors.NETWORK_EXCEPTION, null, -1);
  }

  private record Answer(Request request, Map<Integer, Outcome> outcomes) {}

  private final Wire wire;
  private final Origin origin;
  private final Partitions partitions;
  private final LongSupplier clockMs;
  private final Fetches fetches;
  private final Delays delays;
  private final Map<Integer, Log> logs = new LinkedHashMap<>();
  private final Queue<Answer> answers = new ArrayDeque<>();
  private final CutTopic.Incarnation incarnation;

  SealKeeper(
      Wire wire,
      Origin origin,
      List<Position> from,
      CutRules rules,
      Partitions partitions,
      LongSupplier clockMs) {
    this.wire = wire;
    this.origin = origin;
    this.partitions = partitions;
    this.clockMs = clockMs;
    incarnation = new CutTopic.Incarnation(wire);
    fetches = new Fetches(wire, incarnation, clockMs);
    delays = new Delays(wire);
    for (Position at : from) {
      logs.put(at.partition(), new Log(at.partition(), Sealer.sealsFromMs(at, rules)));
    }
  }

  @Override
  public void step() throws IOException {
    incarnation.doubted();
    List<Cursor> behind = new ArrayList<>();
    Map<Node, Request> requests = new HashMap<>();
    for (Log log : logs.values()) {
      if (log.task != Task.CATCH_UP) {
        plan(log, requests);
      } else if (partitions.hasRoomForSeals(log.partition)) {
        behind.add(log.cursor);
      } else {
        fetches.rest(log.partition);
      }
    }
    requests.values().forEach(this::send);
    for (Fetches.Fetched fetched : fetches.poll(behind, 0)) {
      List<Seal> seals = CutEntry.readAll(fetched.messages()).stream().map(CutEntry::seal).toList();
      partitions.addSeals(fetched.partition(), seals);
      if (fetched.atEnd()) {
        requireNonNull(logs.get(fetched.partition())).task = Task.APPEND;
      }
    }
    while (!answers.isEmpty()) {
      take(answers.remove());
    }
  }

  @Override
  public String waitingFor() {
    String reason = delays.describe();
    return reason.isEmpty() ? fetches.waitingFor() : reason;
  }

  /** Adds a log to its leader's next request, if it needs one and that is of its kind. */
  private void plan(Log log, Map<Node, Request> requests) {
    Seal seal = log.task == Task.APPEND ? partitions.proposal(log.partition) : null;
    if (log.task == Task.APPEND && seal == null) {
      delays.end(log.partition);
      return;
    }
    Node leader = delays.mayAsk(log.partition) ? wire.leader(log.partition) : null;
    if (leader == null || (log.asked != null && log.asked.broker().id() == leader.id())) {
      return;
    }
    Request request =
        requests.computeIfAbsent(
            leader, to -> new Request(to, log.task, new ArrayList<>(), new HashMap<>()));
    if (request.task() == log.task) {
      request.logs().add(log);
      if (seal != null) {
        request.entries().put(log.partition, new CutEntry(seal, origin));
      }
    }
  }

  private void send(Request request) {
    if (!wire.isReady(request.broker())) {
      return;
    }
    if (request.task() == Task.APPEND) {
      var append = CutEntry.append(wire, request.entries(), clockMs.getAsLong());
      send(request, append, ProduceResponse.class, this::appends);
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
                  .setTimestamp(
                      log.task == Task.FIND_END
                          ? ListOffsetsRequest.LATEST_TIMESTAMP
                          : log.fromMs));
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

  private void take(Answer answer) throws IOException {
    for (Log log : answer.request().logs()) {
      if (!answer.request().equals(log.asked)) {
        continue;
      }
      log.asked = null;
      Outcome outcome = answer.outcomes().getOrDefault(log.partition, Outcome.NONE);
      if (outcome.error() != Errors.NONE) {
        delays.refused(log.partition, outcome.error(), outcome.message());
        continue;
      }
      delays.end(log.partition);
      CutEntry written = answer.request().entries().get(log.partition);
      if (written == null) {
        if (outcome.offset() >= 0) {
          log.cursor = CutTopic.cursor(log.partition, outcome.offset());
        }
        log.task = log.task == Task.FIND_END ? Task.FIND_FIRST : Task.CATCH_UP;
      } else if (outcome.offset() == log.cursor.offset()) {
        log.cursor.skipOwn();
        partitions.addSeals(log.partition, List.of(written.seal()));
      } else if (outcome.offset() > log.cursor.offset()) {
        log.task = Task.CATCH_UP;
      } else {
        throw new IOException("partition %d of %s has lost seals".formatted(log.partition, wire));
      }
    }
  }
}
