package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;
import takt.api.Headers;
import takt.api.connector.AuditedLogs;
import takt.api.connector.GatedLogs;
import takt.api.connector.LogException;
import takt.api.connector.RestorableLogs;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext;
import takt.api.connector.WholeBatch;
import takt.connectors.format.Format;
import takt.kafka.KafkaConnection;

/** The partitions of all of a job's topics, as its {@link SinkPlan} numbers them. */
final class KafkaLogs implements RestorableLogs, AuditedLogs, GatedLogs {
  /** What a round carries, for all logs together. A log always gets one record batch. */
  private static final long ROUND_BYTES = 12 << 20;

  private final PinnedSink pinned;
  private final long writer;
  private final String jobName;
  private final boolean ordersAcrossLogs;
  private final SinkClaims claims;
  private final Accepted accepted;
  private final List<Long> producerIds;
  private final long claimant;
  private final List<Long> oldShards;
  private final List<SinkTopic> topics = new ArrayList<>();
  private final List<SinkTopic> topicOfLog = new ArrayList<>();
  private final SinkRisks risks;
  private final TurnWatch turn;

  /** How the outputs' rows are written from a batch on. */
  private record Period(long fromBatch, List<OutputRows> outputs) {}

  /** Oldest first. */
  private final List<Period> periods = new ArrayList<>();

  /** Null unless the job has an archive. */
  private volatile @Nullable SuccessorWatch restoredJobs;

  /** Once there is one, it is the answer for every log. */
  private volatile @Nullable LogException gap;

  KafkaLogs(PinnedSink pinned, SinkContext job, SinkPlan plan) {
    this.pinned = pinned;
    writer = job.writer();
    jobName = job.jobName();
    ordersAcrossLogs = pinned.ordersByPartition() == null;
    oldShards = plan.oldShards();
    SinkHome home = SinkHome.of(pinned, plan);
    claims = new SinkClaims(pinned, home, job.jobId());
    accepted = pinned.acceptedOrNothing();
    producerIds = pinned.producerIds(plan);
    claimant = plan.producerId();
    WatchedJobs earlier = new WatchedJobs(pinned);
    risks = new SinkRisks(pinned, home);
    turn = new TurnWatch(pinned, job.jobId());
    List<RowLimits> limits = RowLimits.of(pinned, plan);
    limits.forEach(each -> periods.add(new Period(each.fromBatch(), rowsOf(job, each))));
    List<Integer> lastLimits = limits.get(limits.size() - 1).maxBatchBytes();
    Accepted.Stay stay = accepted.stayIn(accepted.cluster());
    for (SinkPlan.Topic first : plan.topics()) {
      boolean lists = topics.size() == job.outputs().size();
      SinkPlan.Topic planned = lists ? first : first.withLimit(lastLimits.get(topics.size()));
      Writers writers =
          new Writers(
              producerIds,
              lists ? Marker.header(job.jobId()) : null,
              stay == null ? 0 : stay.copiedBefore());
      GapWatch gaps = new GapWatch(pinned, home, planned, writers, earlier, found -> gap = found);
      SinkTopic topic =
          new SinkTopic(
              pinned.connection(),
              home,
              planned,
              topicOfLog.size(),
              writers,
              gaps,
              plan.gatedAt(home));
      topics.add(topic);
      topicOfLog.addAll(Collections.nCopies(planned.partitions(), topic));
    }
  }

  private List<OutputRows> rowsOf(SinkContext job, RowLimits limits) {
    List<OutputRows> all = new ArrayList<>();
    for (SinkContext.Output output : job.outputs()) {
      var encoding =
          new RowEncoding(
              Format.named(pinned.format()),
              output,
              pinned.schemaIds() == null ? 0 : pinned.schemaIds().get(all.size()),
              pinned.earlierSchemas() == null ? List.of() : pinned.earlierSchemas());
      all.add(
          new OutputRows(output, encoding, pinned.key(), limits.maxBatchBytes().get(all.size())));
    }
    return all;
  }

  private List<OutputRows> outputsIn(long batch) {
    int index = periods.size() - 1;
    while (periods.get(index).fromBatch() > batch) {
      index--;
    }
    return periods.get(index).outputs();
  }

  @Override
  public boolean ordersAcrossLogs() {
    return ordersAcrossLogs;
  }

  @Override
  public int width() {
    return topics.stream().mapToInt(topic -> topic.plan.partitions()).max().orElseThrow();
  }

  /**
   * A shard of version 1 took every n-th block of each batch. While another shard is ahead of it,
   * its rows keep to its own partition, since the others already hold later batches.
   */
  @Override
  public @Nullable Spread spreadOf(long batch, int piece, Spread usual) {
    if (oldShards.stream().allMatch(next -> next <= batch)) {
      return usual;
    }
    int shard = piece % oldShards.size();
    return batch < oldShards.get(shard) ? null : new Spread(shard, 1);
  }

  @Override
  public int logOf(int output, Rows row, Spread spread, long hash) {
    return logOf(Long.MAX_VALUE, output, row, spread, hash);
  }

  @Override
  public int logOf(long batch, int output, Rows row, Spread spread, long hash) {
    List<OutputRows> outputs = outputsIn(batch);
    boolean fits = outputs.get(output).fits(row);
    SinkTopic topic = topics.get(fits ? output : outputs.size() - 1);
    int partitions = topic.plan.partitions();
    if (partitions == 1) {
      return topic.firstLog;
    }
    byte[] key = fits ? outputs.get(output).key(row) : null;
    return topic.firstLog
        + (key == null
            ? spread.choose(partitions, hash)
            : BuiltInPartitioner.partitionForKey(key, partitions));
  }

  @Override
  public Entry encode(long batch, int output, Rows row) {
    List<OutputRows> outputs = outputsIn(batch);
    OutputRows rows = outputs.get(output);
    return rows.fits(row)
        ? rows.encode(batch, row)
        : rows.reject(batch, row, outputs.get(outputs.size() - 1));
  }

  @Override
  public Entry encode(WholeBatch batch) {
    return new Entry(null, Marker.encode(jobName, batch), -1);
  }

  @Override
  public List<Chunk> pack(int log, List<Entry> entries) {
    return topicOfLog.get(log).packer.pack(entries);
  }

  @Override
  public Packing packing(int log, long batch) {
    RecordBatchPacker.Run run = topicOfLog.get(log).packer.new Run();
    List<OutputRows> outputs = outputsIn(batch);
    ByteBuffer digits = OutputRows.roomForDigits();
    return new Packing() {
      @Override
      public void add(int output, Rows row) {
        OutputRows rows = outputs.get(output);
        if (rows.fits(row)) {
          rows.addTo(run, batch, row, digits);
        } else {
          run.add(null, ByteBuffer.wrap(encode(batch, output, row).value()), -1, Headers.NONE);
        }
      }

      @Override
      public List<Chunk> finish() {
        return run.finish();
      }
    };
  }

  @Override
  public CompletableFuture<Tip> find(int log, Tip known) {
    LogException lost = gap;
    if (lost != null) {
      return failedFuture(lost);
    }
    turn.connect();
    CompletableFuture<Tip> tip = topicOfLog.get(log).find(log, known);
    if (log == topicOfLog.size() - 1) {
      // Whoever begins to list looks first, and so knows of unsafe settings before it writes.
      SinkPartition list = topicOfLog.get(log).partition(log);
      tip = tip.thenCompose(found -> risks.awaitVerdict(list).thenApply(checked -> found));
    }
    return unlessTakenOver(
        log, tip.thenCompose(this::unlessGap).thenCompose(found -> afterEarlierEras(log, found)));
  }

  /**
   * The rows that would have opened an earlier era's are lost. Those are of batches that were whole
   * long ago, and would hide all later ones.
   */
  private CompletableFuture<Tip> afterEarlierEras(int log, Tip tip) {
    SinkTopic topic = topicOfLog.get(log);
    if (tip.era() == 0 || tip.lastEnd() > 0) {
      return CompletableFuture.completedFuture(tip);
    }
    int partition = log - topic.firstLog;
    List<Long> earlier = producerIds.subList(0, tip.era());
    return topic
        .gate
        .holders(partition, partition + 1)
        .thenCompose(
            holders ->
                earlier.contains(holders.getOrDefault(partition, -1L))
                    ? onOwnThread(
                        () ->
                            HeldRows.release(
                                pinned.connection(),
                                topic.plan.name(),
                                (its, holder) -> its == partition && earlier.contains(holder)))
                    : CompletableFuture.completedFuture(null))
        .thenApply(released -> tip);
  }

  private CompletableFuture<Tip> unlessGap(Tip tip) {
    LogException lost = gap;
    return lost != null ? failedFuture(lost) : CompletableFuture.completedFuture(tip);
  }

  @Override
  public @Nullable Term soundTerm(int log) {
    SinkTopic topic = topicOfLog.get(log);
    return topic.gaps.soundTerm(log - topic.firstLog);
  }

  @Override
  public void recall(int log, Term sound) {
    SinkTopic topic = topicOfLog.get(log);
    topic.gaps.recall(log - topic.firstLog, sound);
  }

  @Override
  public void requireSound(int log) throws LogException {
    LogException lost = gap;
    if (lost != null) {
      throw lost;
    }
    SinkTopic topic = topicOfLog.get(log);
    topic.gaps.requireRead(topic.partition(log));
  }

  private CompletableFuture<Tip> unlessTakenOver(int log, CompletableFuture<Tip> tip) {
    SuccessorWatch watch = restoredJobs;
    return watch == null || log < topicOfLog.size() - 1
        ? tip
        : tip.thenCompose(watch::unlessTakenOver);
  }

  @Override
  public CompletableFuture<Listed> listedAfter(Tip known) {
    return topics.get(topics.size() - 1).listedAfter(known);
  }

  @Override
  public Gate gate() {
    Set<Gate> states = topics.stream().map(topic -> topic.gate.state()).collect(Collectors.toSet());
    if (pinned.isShared() || states.contains(Gate.ABSENT)) {
      return Gate.ABSENT;
    }
    return states.contains(Gate.UNKNOWN) ? Gate.UNKNOWN : Gate.PRESENT;
  }

  /** Other producers' records after the tip can only make it open too little. */
  @Override
  public void open(List<Opening> openings) {
    for (Opening each : openings) {
      SinkTopic topic = topicOfLog.get(each.log());
      Tip from = each.from();
      long offset = from.offset() + each.entries() - from.entries();
      topic.gate.open(
          each.log() - topic.firstLog, from.identity(), producerIds.get(from.era()), offset);
    }
  }

  @Override
  public CompletableFuture<Boolean> holdsAny() {
    return topics.subList(0, topics.size() - 1).stream()
        .map(topic -> topic.gate.holders(0, topic.plan.partitions()))
        .map(found -> found.thenApply(all -> !Collections.disjoint(all.values(), producerIds)))
        .reduce(
            CompletableFuture.completedFuture(false),
            (one, other) -> one.thenCombine(other, Boolean::logicalOr));
  }

  @Override
  public List<CompletableFuture<Tip>> append(List<Append> appends, long timeMs) {
    return write(appends.stream().map(each -> new Write(each, Long.MAX_VALUE)).toList(), timeMs);
  }

  @Override
  public List<CompletableFuture<Tip>> write(List<Write> writes, long timeMs) {
    List<Append> appends = writes.stream().map(Write::append).toList();
    SinkPartition reached = topicOfLog.get(appends.get(0).log()).partition(appends.get(0).log());
    if (appends.stream().anyMatch(append -> append.log() == topicOfLog.size() - 1)) {
      risks.watch();
      turn.lookNowAndThen(reached);
    }
    LogException refusal = gap != null ? gap : risks.refusal();
    if (refusal != null) {
      return Collections.nCopies(appends.size(), failedFuture(refusal));
    }
    Map<TopicLink, List<TopicLink.Call>> calls = new LinkedHashMap<>();
    List<CompletableFuture<Tip>> tips = new ArrayList<>();
    for (Write write : writes) {
      SinkTopic topic = topicOfLog.get(write.append().log());
      SinkTopic.Prepared made = topic.prepare(write, ROUND_BYTES / writes.size(), timeMs);
      calls.computeIfAbsent(topic.link, link -> new ArrayList<>()).add(made.call());
      tips.add(unlessTakenOver(write.append().log(), made.tip()));
    }
    long startNanos = System.nanoTime();
    var unusedNote = tips.get(0).thenRun(() -> turn.wasActiveAt(startNanos));
    var unused = turn.beforeWrite(reached).whenComplete((ours, failure) -> send(calls, failure));
    return tips;
  }

  private static void send(
      Map<TopicLink, List<TopicLink.Call>> calls, @Nullable Throwable refusal) {
    calls.forEach(
        (link, its) -> {
          if (refusal == null) {
            link.send(its);
          } else {
            its.forEach(call -> call.answer.completeExceptionally(refusal));
          }
        });
  }

  @Override
  public Tip skip(int log, Tip at, long entries, long batch) throws LogException {
    int era = producerIds.size() - 1;
    if (batch <= accepted.lossBefore() && era > at.era()) {
      return new Tip(entries, at.offset(), at.identity(), entries, 0, era);
    }
    throw new LogException(
        LogException.Kind.REFUSED,
        "%s, which has lost the job's rows %d to %d, of batches before %d that the store no longer keeps"
            .formatted(topicOfLog.get(log).partition(log), at.entries(), entries - 1, batch),
        "Put the brokers' files back if you can. "
            + Accepted.how("go on without those rows", Accepted.LOSS, batch));
  }

  @Override
  public void allowRepeats(long batch, LogException unsure) throws LogException {
    if (batch >= accepted.repeatsBefore()) {
      throw new LogException(
          LogException.Kind.REFUSED,
          unsure.getMessage() + " from batch " + batch + " on",
          Accepted.how("write them, perhaps a second time", Accepted.REPEATS, batch + 1)
              + " A higher batch covers other partitions too.");
    }
  }

  @Override
  public CompletableFuture<Void> claimFrom(long batch) {
    return onOwnThread(() -> claims.claim(batch, new SinkClaims.Claim(jobName, claimant)));
  }

  @Override
  public CompletableFuture<LogException> whySlow(int log) {
    SinkPartition partition = topicOfLog.get(log).partition(log);
    CompletableFuture<LogException> why = new CompletableFuture<>();
    return onOwnThread(
            () ->
                why.complete(
                    SlowCopy.among(
                        pinned.connection(),
                        partition.topic(),
                        partition.index(),
                        ordersAcrossLogs)))
        .thenCompose(done -> why);
  }

  @Override
  public void writeAs(int generation) {
    restoredJobs = new SuccessorWatch(pinned, claimant, generation);
  }

  @Override
  public CompletableFuture<Void> takeOver(int generation) {
    return onOwnThread(
        () -> claims.takeOver(claimant, generation, new SinkClaims.Claim(jobName, writer)));
  }

  @Override
  public WholeBatch decode(Entry listed) throws IOException {
    return Marker.decode(listed.value()).whole();
  }

  private interface Blocking {
    void run() throws IOException;
  }

  private CompletableFuture<Void> onOwnThread(Blocking call) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            call.run();
            done.complete(null);
          } catch (IOException | RuntimeException e) {
            done.completeExceptionally(e);
          }
        };
    KafkaConnection.daemon("kafka-call-" + jobName, task).start();
    return done;
  }

  @Override
  public void close() {
    topics.forEach(SinkTopic::close);
    risks.close();
    turn.close();
    Optional.ofNullable(restoredJobs).ifPresent(SuccessorWatch::close);
  }
}
