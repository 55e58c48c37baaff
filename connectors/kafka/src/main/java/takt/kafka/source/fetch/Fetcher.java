package takt.kafka.source.fetch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import takt.api.connector.Position;
import takt.kafka.BrokerRequests;
import takt.kafka.source.InputTopic;
import takt.kafka.source.cuts.CappedBatchCount;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.PartitionCount;
import takt.kafka.source.cuts.PartitionSealer;
import takt.kafka.source.ends.BrokerPauses;
import takt.kafka.source.ends.IdleProofs;
import takt.kafka.source.ends.PartitionEnds;
import takt.kafka.source.schemas.EarlyDecoding;

/**
 * Fetches a reader's input ahead of its batches. No batch can be cut before its interval ends, so
 * until then the brokers are asked to gather records, instead of answering for each producer's
 * write.
 */
public final class Fetcher implements FetchThread.Work {
  /** Also how long a partition that has room again may wait for its broker's next fetch. */
  private static final long MAX_WAIT_MS = 50;

  /** How often a partition is fetched whose end is in doubt. */
  private static final long DOUBT_WAIT_MS = 10;

  /**
   * A broker gathers a third of a partition's limit, or this. A fetch costs as much as a thousand
   * records do, and what is left at the close is unpacked while the closing record is on its way.
   */
  private static final int LEAST_GATHER_BYTES = 48 << 10;

  /** A record of this age closes no batch that a partition could be in which is not yet counted. */
  private static final long COUNTED_AFTER_MS = 2 * CutRules.MAX_AHEAD_MS;

  private record Withheld(Fetches.Fetched fetched, long neededNanos) {}

  private final BrokerRequests wire;
  private final InputTopic topic;
  private final ReaderPartitions partitions;
  private final Map<Integer, EarlyDecoding> decoding;
  private final LongSupplier clockMs;
  private final BrokerPauses pauses;
  private final Fetches fetches;
  private final PartitionEnds ends;
  private final PartitionCount.Watch count;
  private final CappedBatchCount capped;
  private final IdleProofs idle;
  private final List<Cursor> cursors = new ArrayList<>();
  private final Map<Integer, Long> fetchedTo = new HashMap<>();

  /**
   * What has come while the count of partitions was old or too high. It stays small: each broker is
   * asked for the count before its next fetch, and a high count ends the fetches.
   */
  private final Queue<Withheld> withheld = new ArrayDeque<>();

  /** Since the last fetch. Slow or throttled questions could otherwise take every turn. */
  private boolean askedForSetting;

  /**
   * @param jobPartitions it fetches nothing while the topic has more; 0 for no such limit
   */
  public Fetcher(
      BrokerRequests wire,
      InputTopic topic,
      List<Position> from,
      ReaderPartitions partitions,
      Map<Integer, EarlyDecoding> decoding,
      LongSupplier clockMs,
      int jobPartitions)
      throws IOException {
    this.wire = wire;
    this.topic = topic;
    this.partitions = partitions;
    this.decoding = decoding;
    this.clockMs = clockMs;
    pauses = new BrokerPauses(partitions.graceMs());
    fetches = new Fetches(wire, topic, clockMs, pauses);
    count = topic.count.new Watch(wire, jobPartitions, pauses, clockMs);
    for (Position at : from) {
      cursors.add(topic.cursor(at, from.size()));
      fetchedTo.put(at.partition(), at.offset());
    }
    capped = new CappedBatchCount(count, partitions, cursors);
    idle = new IdleProofs(topic);
    ends = new PartitionEnds(wire, topic, pauses, count, cursors, clockMs);
    for (Position at : from) {
      if (!Marks.isUncut(at)) {
        ends.resumes(at.partition(), partitions.sealedMs(List.of(at.partition())));
      }
    }
  }

  @Override
  public void step() throws IOException {
    List<Cursor> open = new ArrayList<>();
    for (Cursor cursor : cursors) {
      if (partitions.hasRoom(cursor.partition) && (withheld.isEmpty() || !cursor.isInBatch())) {
        open.add(cursor);
      } else {
        fetches.rest(cursor.partition);
      }
    }
    count.ask(capped.isWanted(clockMs.getAsLong()) || !withheld.isEmpty() ? cursors : open);
    if (count.isOutgrown()) {
      open.forEach(cursor -> fetches.rest(cursor.partition));
      open.clear();
    }
    askedForSetting = askedForSetting || topic.timestamps.ask(wire, open, pauses, clockMs);
    long nowMs = clockMs.getAsLong();
    long brokersMs = ends.brokersMs(nowMs);
    Set<Cursor> quiet = partitions.quietBy(open, brokersMs);
    for (Cursor cursor : idle.isResting() ? cursors : List.<Cursor>of()) {
      if (idle.rests(cursor.partition, partitions.nextOpenMs(cursor.partition), nowMs)) {
        quiet.remove(cursor);
      }
    }
    ends.ask(quiet::contains);
    List<Fetches.Fetched> answers = fetches.poll(open, together -> hold(together, brokersMs));
    askedForSetting &= answers.isEmpty();
    for (Fetches.Fetched each : answers) {
      // Aborted records and those before the job's start are a backlog too, though none is kept.
      Long before = fetchedTo.put(each.partition(), each.endOffset());
      if (!each.atEnd() && each.endOffset() > requireNonNull(before)) {
        topic.fetchedBacklog(clockMs.getAsLong());
      }
      if (mayCloseRecentBatch(each, nowMs)) {
        count.doubt(each.partition());
      }
    }
    for (Fetches.Fetched each : ends.vouchFor(answers)) {
      withheld.add(new Withheld(each, count.neededNanos(each.partition())));
      if (each.atEnd()) {
        idle.proven(each.partition(), ends.takeListedBytes(each.partition()), nowMs);
      }
    }
    handOn();
    capped.handOn();
  }

  private boolean mayCloseRecentBatch(Fetches.Fetched fetched, long nowMs) {
    if (fetched.messages().isEmpty()) {
      return false;
    }
    long fromMs = Math.max(nowMs - COUNTED_AFTER_MS, partitions.nextCloseMs(fetched.partition()));
    for (TopicRecord record : fetched.messages()) {
      if (record.timeMs() >= fromMs) {
        return true;
      }
    }
    return false;
  }

  private void handOn() {
    List<Fetches.Fetched> counted = new ArrayList<>();
    while (!withheld.isEmpty() && count.isWhole(withheld.element().neededNanos())) {
      counted.add(withheld.remove().fetched());
    }
    if (!counted.isEmpty()) {
      counted.forEach(each -> requireNonNull(decoding.get(each.partition())).add(each.messages()));
      partitions.add(counted, clockMs.getAsLong());
    }
  }

  @Override
  public String waitingFor() {
    if (count.isOutgrown()) {
      return "its coordinator to add the new partitions of " + topic.pinned;
    }
    String reason = fetches.waitingFor();
    return reason.isEmpty() ? ends.waitingFor() : reason;
  }

  @Override
  public boolean isPatient() {
    return count.isOutgrown()
        || fetches.awaitsOnlySlowBrokers()
        || ((ends.isPatient() || (idle.isResting() && ends.waitingFor().isEmpty()))
            && fetches.waitingFor().isEmpty());
  }

  @Override
  public void close() {
    fetches.close();
    ends.close();
    count.close();
  }

  private Fetches.Hold hold(List<Cursor> together, long nowMs) {
    boolean stamped = topic.timestamps.areBrokers();
    long untilCloseMs = partitions.earliest(together, PartitionSealer::nextNeedMs) - nowMs;
    if (untilCloseMs > 0 && (!stamped || partitions.isAnyBusy(together))) {
      int limitBytes = together.stream().mapToInt(Cursor::limitBytes).min().orElse(0);
      return new Fetches.Hold(
          (int) Math.min(MAX_WAIT_MS, untilCloseMs), Math.max(LEAST_GATHER_BYTES, limitBytes / 3));
    }
    long untilQuietMs = partitions.earliest(together, PartitionSealer::nextQuietMs) - nowMs;
    long mostMs = stamped ? MAX_WAIT_MS : Math.min(MAX_WAIT_MS, pauses.halfGraceMs());
    return new Fetches.Hold(
        (int) (untilQuietMs < 0 ? DOUBT_WAIT_MS : Math.min(mostMs, untilQuietMs)), 1);
  }
}
