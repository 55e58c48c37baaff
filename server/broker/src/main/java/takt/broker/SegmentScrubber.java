package takt.broker;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Seals.Seal;
import takt.broker.SegmentRepair.SegmentLock;

/**
 * Checks a running broker's segments. It seals each one that Kafka closes, and reads the sealed
 * ones again, slowly, since a start would take hours if it read them all. Damage that a {@link
 * SegmentRepair} cannot mend in place needs a {@link CatchUp}: once other brokers are known to have
 * what is damaged, Kafka is started again.
 */
final class SegmentScrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentScrubber.class);
  private static final long BYTES_A_SECOND = 8 << 20;

  /** Read at once when damage shows. It seldom comes alone, and one restart should mend it all. */
  private static final long BYTES_AFTER_DAMAGE = 256 << 20;

  private static final Duration STEP = Duration.ofSeconds(1);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMinutes(10);
  private static final Duration BETWEEN_ALARMS = Duration.ofSeconds(10);

  /** A segment as Kafka knows it; {@code to} is {@link KafkaSegment#OPEN} for a log's newest. */
  record Known(long sizeBytes, long to, boolean compacted) {
    boolean fits(Seal seal) {
      return seal.sizeBytes() == sizeBytes && seal.to() == to;
    }
  }

  private final LogFolder folder;
  private final List<PeerBroker> peers;
  private final RepairTurn turn;
  private final Supplier<Map<Path, NavigableMap<Long, Known>>> logs;
  private final SegmentLock lock;
  private final Consumer<String> restart;
  private final Thread thread = new Thread(this::run, "patrol");
  private final Deque<Path> round = new ArrayDeque<>();
  private final Map<Path, Long> alarmedNanos = new HashMap<>();
  private Map<Path, NavigableMap<Long, Known>> lastStep = Map.of();
  private volatile Map<Path, NavigableMap<Long, Known>> stepBefore = Map.of();
  private long nextReadNanos = System.nanoTime();
  private boolean lookedFurther;
  private int peersThatServed;

  /**
   * Makes one that has not started.
   *
   * @param logs gives each log's segments by base offset
   * @param restart is told why
   */
  SegmentScrubber(
      LogFolder folder,
      List<PeerBroker> peers,
      RepairTurn turn,
      Supplier<Map<Path, NavigableMap<Long, Known>>> logs,
      SegmentLock lock,
      Consumer<String> restart) {
    this.folder = folder;
    this.peers = peers;
    this.turn = turn;
    this.logs = logs;
    this.lock = lock;
    this.restart = restart;
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns once it has stopped writing. */
  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Any thread may call this. */
  void suspect(Path segment) {
    folder.distrusted().add(segment);
  }

  /** Whether a position was written in about the last two seconds. Any thread may ask. */
  boolean isFresh(Path log, long baseOffset, long position) {
    NavigableMap<Long, Known> before = stepBefore.get(log);
    Map.Entry<Long, Known> newest = before == null ? null : before.lastEntry();
    return newest != null
        && (baseOffset == newest.getKey()
            ? position >= newest.getValue().sizeBytes
            : baseOffset > newest.getKey());
  }

  private void step() {
    Map<Path, NavigableMap<Long, Known>> now = logs.get();
    stepBefore = lastStep;
    lastStep = now;
    now.forEach((log, segments) -> tolerate(() -> seal(log, segments)));
    if (System.nanoTime() - nextReadNanos >= 0) {
      tolerate(() -> readNext(now, BYTES_A_SECOND));
    }
    if (folder.distrusted().isEmpty()) {
      lookedFurther = false;
      return;
    }
    if (!lookedFurther) {
      lookedFurther = true;
      tolerate(() -> readNext(now, BYTES_AFTER_DAMAGE));
    }
    var serving = peers.stream().filter(peer -> peer.state() == PeerBroker.State.SERVING).toList();
    if (serving.size() > peersThatServed) {
      alarmedNanos.clear();
    }
    peersThatServed = serving.size();
    for (Path segment : folder.distrusted()) {
      tolerate(() -> raiseAlarm(segment, serving));
    }
  }

  private void seal(Path log, NavigableMap<Long, Known> segments) throws IOException {
    Seals seals = Seals.read(log);
    var before = Map.copyOf(seals.bySegment());
    seals.bySegment().keySet().retainAll(segments.keySet());
    for (long base : before.keySet()) {
      if (!segments.containsKey(base)) {
        GapList.delete(KafkaSegment.path(log, base));
      }
    }
    for (var each : segments.entrySet()) {
      Path path = KafkaSegment.path(log, each.getKey());
      Known known = each.getValue();
      Seal seal = seals.bySegment().get(each.getKey());
      if (folder.distrusted().contains(path)) {
        continue;
      }
      if (path.toFile().length() < known.sizeBytes) {
        suspectIfUnchanged(path, known);
      } else if (known.to == KafkaSegment.OPEN) {
        seals.bySegment().remove(each.getKey());
      } else if (seal == null || !known.fits(seal)) {
        KafkaSegment.Scan scan = scan(path, known);
        long checksum = Indexes.checksum(path);
        long indexes = scan.whole() && IndexCheck.passes(path) ? checksum : Seal.DOUBTED;
        if (!scan.whole()) {
          suspectIfUnchanged(path, known);
        } else if (known.equals(lookUp(path))) {
          seals
              .bySegment()
              .put(each.getKey(), new Seal(known.sizeBytes, known.to, indexes, scan.spans()));
        }
      } else if (seal.indexes() == Seal.DERIVED) {
        seals
            .bySegment()
            .put(
                each.getKey(),
                new Seal(seal.sizeBytes(), seal.to(), Indexes.checksum(path), seal.spans()));
      }
    }
    if (!seals.bySegment().equals(before)) {
      seals.write(log);
    }
  }

  /** Goes in a random order, so that a broker which is often restarted still gets everywhere. */
  private void readNext(Map<Path, NavigableMap<Long, Known>> now, long mostBytes)
      throws IOException {
    if (round.isEmpty()) {
      List<Path> all = new ArrayList<>();
      now.forEach(
          (log, known) -> known.keySet().forEach(base -> all.add(KafkaSegment.path(log, base))));
      Collections.shuffle(all);
      round.addAll(all);
    }
    for (long readBytes = 0; readBytes < mostBytes && !round.isEmpty(); ) {
      Path path = round.remove();
      Path log = path.resolveSibling("");
      Known known = lookUp(path);
      Seal seal = Seals.read(log).bySegment().get(KafkaSegment.baseOffset(path));
      if (seal != null && known.fits(seal)) {
        readBytes += known.sizeBytes;
        nextReadNanos = System.nanoTime() + readBytes * 1_000_000_000 / BYTES_A_SECOND;
        // Compaction may index a segment anew and leave its size as it was.
        if (!scan(path, known).whole()
            || (!known.compacted
                && seal.indexes() >= 0
                && seal.indexes() != Indexes.checksum(path))) {
          suspectIfUnchanged(path, known);
        }
      }
    }
    if (round.isEmpty()) {
      nextReadNanos = System.nanoTime() + BETWEEN_ROUNDS.toNanos();
    }
  }

  /** Also lists the gaps that a sound segment has had since an earlier release, or a crash. */
  private KafkaSegment.Scan scan(Path segment, Known known) throws IOException {
    var scan = KafkaSegment.scan(segment, known.to, new Epochs(segment.resolveSibling("")));
    if (scan.whole() && scan.unlisted()) {
      lock.ifUnchanged(segment, known, GapWriter.draftAsFound(segment, known.to)::install);
    }
    return scan;
  }

  private void raiseAlarm(Path segment, List<PeerBroker> serving) throws IOException {
    Known known = lookUp(segment);
    long nowNanos = System.nanoTime();
    Long lastNanos = alarmedNanos.get(segment);
    if (known.sizeBytes < 0) {
      endAlarm(segment);
    } else if (lastNanos == null || nowNanos - lastNanos > BETWEEN_ALARMS.toNanos()) {
      alarmedNanos.put(segment, nowNanos);
      mend(segment, known, serving);
    }
  }

  private void mend(Path segment, Known known, List<PeerBroker> serving) throws IOException {
    SegmentRepair repair = new SegmentRepair(segment, known, serving);
    if (repair.mendInPlace(folder, lock)) {
      LOG.warn("{} was damaged, and has been mended with other brokers' records", segment);
      endAlarm(segment);
    } else if (serving.size() < peers.size() || !repair.othersHaveTheRest()) {
      LOG.error("{} is damaged. It is mended once all brokers serve, if one has it whole", segment);
    } else if (turn.take()) {
      restart.accept(segment + " or its indexes are damaged");
    } else {
      // The alarms are raised anew at the next step.
      peersThatServed = 0;
    }
  }

  private void endAlarm(Path segment) {
    folder.distrusted().remove(segment);
    alarmedNanos.remove(segment);
  }

  /** Kafka may have compacted, cut or trimmed the segment while it was read. */
  private void suspectIfUnchanged(Path segment, Known known) throws IOException {
    try {
      Thread.sleep(100);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    Known now = lookUp(segment);
    if (now.equals(known) || segment.toFile().length() < Math.min(known.sizeBytes, now.sizeBytes)) {
      suspect(segment);
    }
  }

  private Known lookUp(Path segment) {
    var segments = logs.get().get(segment.resolveSibling(""));
    Known known = segments == null ? null : segments.get(KafkaSegment.baseOffset(segment));
    return known == null ? new Known(-1, -1, false) : known;
  }

  private void run() {
    try {
      while (true) {
        step();
        Thread.sleep(STEP.toMillis());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  interface Work {
    void run() throws IOException;
  }

  private static void tolerate(Work work) {
    try {
      work.run();
    } catch (IOException e) {
      LOG.debug("A file changed while it was checked, or a broker went away", e);
    }
  }
}
