package takt.broker;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.LogFolder.Copy;

/**
 * What a broker does before Kafka starts on it, because its disk may be old or empty.
 *
 * <p>Kafka trusts such a disk in two places. The broker votes on metadata that it has forgotten.
 * And when all of a partition's replicas have crashed, the last leader leads again, and the others
 * cut their logs down to match it. So a broker first takes every log that another broker holds more
 * of. Where the others serve all its partitions without it, Kafka's own replication is safe, and
 * only the metadata is taken.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final long RETRY_MS = 100;
  private static final Duration HANDOVER = Duration.ofSeconds(6);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

  /** What a peer holds. */
  private record Holding(Peer peer, Map<String, Copy> copies) {}

  private final BrokerOptions options;
  private final LogFolder folder;
  private final Mender mender;
  private final Refill refill;
  private final Seals seals;
  private final List<Peer> peers;
  private final long startNanos = System.nanoTime();
  private long reportedNanos = startNanos;

  CatchUp(BrokerOptions options, LogFolder folder, Mender mender, Refill refill, Seals seals)
      throws IOException {
    this.options = options;
    this.folder = folder;
    this.mender = mender;
    this.refill = refill;
    this.seals = seals;
    peers = Peer.of(options);
  }

  /** Returns once Kafka may start, however long that takes. */
  void await() throws InterruptedException {
    while (true) {
      try {
        if (tryOnce()) {
          refillAll();
          seals.dropUnsealed(this::mendClosed);
          Checkpoints.rewrite(folder);
          return;
        }
      } catch (IOException e) {
        report("Catching up failed, and is tried again: " + e);
      }
      Thread.sleep(RETRY_MS);
    }
  }

  private boolean tryOnce() throws IOException, InterruptedException {
    List<Peer> answering = new ArrayList<>();
    List<Peer> servingVoters = new ArrayList<>();
    for (Peer peer : peers) {
      Peer.State state = peer.state();
      if (state != Peer.State.SILENT) {
        answering.add(peer);
      }
      if (state == Peer.State.SERVING && options.ensemble().votes(peer.index())) {
        servingVoters.add(peer);
      }
    }
    if (2 * servingVoters.size() > options.ensemble().copies()) {
      if (servedWithoutUs(servingVoters)) {
        takeWhatIsAhead(servingVoters, false);
        return true;
      }
      if (System.nanoTime() - startNanos < HANDOVER.toNanos()) {
        return false;
      }
    }
    if (answering.size() < peers.size() && !options.withoutMissing()) {
      report(
          "Waiting for "
              + peers.stream().filter(peer -> !answering.contains(peer)).toList()
              + ", which may hold newer data. Start it, or, if it is gone for good, start this"
              + " broker with --without-missing");
      return false;
    }
    takeWhatIsAhead(answering, true);
    skipPastElections(answering);
    return true;
  }

  /** A broker that has forgotten an election could vote in it twice, or be told that it won. */
  private void skipPastElections(List<Peer> answering) throws IOException {
    int last = folder.electionEpoch();
    for (Peer peer : answering) {
      last = Math.max(last, peer.electionEpoch());
    }
    folder.enterElection(
        last + 1, IntStream.range(0, options.ensemble().copies()).boxed().collect(toSet()));
  }

  /** Whether every partition of ours has a leader, and none could be handed to us as we are. */
  private boolean servedWithoutUs(List<Peer> serving) throws InterruptedException {
    String bootstrap =
        serving.stream()
            .map(peer -> options.ensemble().members().get(peer.index()).clientAddress())
            .collect(joining(","));
    Admin admin = Admin.create(BrokerSettings.client(bootstrap, options.tls()));
    try {
      return Leaders.partitions(admin).stream()
          .filter(partition -> includesUs(partition.replicas().stream()))
          .allMatch(this::isLedWithoutUs);
    } catch (ExecutionException e) {
      LOG.debug("Could not list the partitions", e);
      return false;
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private boolean isLedWithoutUs(TopicPartitionInfo partition) {
    return partition.leader() != null
        && !includesUs(Stream.concat(partition.isr().stream(), partition.elr().stream()));
  }

  private boolean includesUs(Stream<Node> nodes) {
    return nodes.anyMatch(node -> node.id() == options.index());
  }

  private void takeWhatIsAhead(List<Peer> from, boolean all) throws IOException {
    List<Holding> holdings = new ArrayList<>();
    for (Peer peer : from) {
      holdings.add(new Holding(peer, peer.copies(all)));
    }
    Map<String, Copy> ours = folder.copies(all);
    // Of two topics with one name, the broker with the newer metadata holds the present one.
    holdings.sort(
        Comparator.comparingLong((Holding held) -> metadataOffset(held.copies())).reversed());
    Map<String, List<Holding>> holders = new TreeMap<>();
    for (Holding held : holdings) {
      for (String log : held.copies().keySet()) {
        holders.computeIfAbsent(log, unused -> new ArrayList<>()).add(held);
      }
    }
    // The metadata goes last, so that a crash here does not make an old disk look new.
    List<Holding> metadataHolders = holders.remove(LogFolder.METADATA_LOG);
    Map<String, List<Holding>> elsewhere = new TreeMap<>();
    for (var entry : holders.entrySet()) {
      boolean mayBeOurs = entry.getValue().size() < options.ensemble().copies();
      if (mayBeOurs || ours.containsKey(entry.getKey())) {
        takeIfAhead(entry.getKey(), entry.getValue(), ours);
      } else {
        elsewhere.put(entry.getKey(), entry.getValue());
      }
    }
    if (metadataHolders != null) {
      takeIfAhead(LogFolder.METADATA_LOG, metadataHolders, ours);
    }
    // A broker that was never given one of our logs may have taken it already, as above.
    if (!elsewhere.isEmpty()) {
      KnownTopics topics = new KnownTopics(folder);
      for (var entry : elsewhere.entrySet()) {
        if (topics.wasGivenTo(entry.getKey(), options.index())) {
          takeIfAhead(entry.getKey(), entry.getValue(), ours);
        }
      }
    }
  }

  private void takeIfAhead(String log, List<Holding> newestFirst, Map<String, Copy> ours)
      throws IOException {
    Copy best = ours.getOrDefault(log, new Copy("", LogEnd.NONE));
    long bestMetadata = metadataOffset(ours);
    Peer source = null;
    for (Holding held : newestFirst) {
      Copy copy = held.copies().getOrDefault(log, best);
      boolean sameTopic =
          copy.topic().equals(best.topic()) || copy.topic().isEmpty() || best.topic().isEmpty();
      long metadata = metadataOffset(held.copies());
      if (sameTopic ? copy.end().isAheadOf(best.end()) : metadata > bestMetadata) {
        best = copy;
        bestMetadata = metadata;
        source = held.peer();
      }
    }
    if (source != null && best.end().offset() > 0) {
      LOG.info("Taking {} up to offset {} from {}", log, best.end().offset(), source);
      Path staged = source.fetch(log, folder);
      // Ours may be the last copy of a segment that theirs lacks.
      refill.fill(log, staged, folder.losses(log, staged));
      mender.mendLog(log, staged, best.end().offset());
      folder.replace(log);
    }
  }

  /** A reader that asks for what lies before a log's start gets an error, so that may be left. */
  private void refillAll() throws IOException {
    for (String log : folder.logs()) {
      Path path = folder.root().resolve(log);
      for (Gaps.Gap gap : refill.fill(log, path, folder.losses(log, path))) {
        String loss = log + " lacks " + gap + ", and no broker that answers has them all";
        if (!gap.leading() && !options.withoutMissing()) {
          throw new IOException(
              loss
                  + ". Put the segment back, or start this broker on an empty folder if others"
                  + " serve the topic, or with --without-missing to do without those records");
        }
        LOG.warn(loss);
      }
    }
  }

  private void mendClosed(String log, Path segment, long endOffset) throws IOException {
    try {
      mender.mend(log, segment, endOffset, true, unused -> {});
    } catch (IOException e) {
      if (!options.withoutMissing()) {
        throw new IOException(
            e.getMessage() + ". With --without-missing, the rest of that segment is dropped", e);
      }
      LOG.warn(e.getMessage());
    }
  }

  private static long metadataOffset(Map<String, Copy> copies) {
    Copy metadata = copies.get(LogFolder.METADATA_LOG);
    return metadata == null ? -1 : metadata.end().offset();
  }

  private void report(String problem) {
    if (System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos()) {
      reportedNanos = System.nanoTime();
      LOG.warn(problem);
    }
  }
}
