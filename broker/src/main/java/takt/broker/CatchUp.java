package takt.broker;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Choice.Claim;
import takt.broker.Partitions.Partition;
import takt.broker.Rebuild.Source;

/**
 * What a broker does before Kafka starts on it, because its disk may be old, empty or damaged.
 *
 * <p>Kafka trusts such a disk in two places. The broker votes on metadata that it has forgotten.
 * And when all of a partition's replicas have crashed, the last leader leads again, and the others
 * cut their logs down to match it. So a broker takes the newest metadata, and makes each of its
 * partitions equal to the {@link Choice best copy}. Any election is then safe. A sound copy that
 * cannot be elected, because others serve the partition, is left to Kafka's own replication.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final Pattern TOPIC_ID = Pattern.compile("version: 0\ntopic_id: [\\w-]{22}");
  private static final long RETRY_MS = 200;
  private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

  /** How long the others are given to notice that this broker has gone. */
  private static final Duration HANDOVER = Duration.ofSeconds(6);

  private final BrokerOptions options;
  private final LogFolder folder;
  private final List<Peer> peers;
  private final long startNanos = System.nanoTime();
  private long reportedNanos = startNanos;

  CatchUp(BrokerOptions options, LogFolder folder) throws IOException {
    this.options = options;
    this.folder = folder;
    peers = Peer.of(options);
  }

  /** Returns once Kafka may start, however long that takes. */
  void await() throws InterruptedException {
    while (true) {
      try {
        new Attempt().run();
        return;
      } catch (IOException | UncheckedIOException e) {
        if (System.nanoTime() - reportedNanos > REPORT_EVERY.toNanos()) {
          reportedNanos = System.nanoTime();
          LOG.warn(
              "Not serving yet: {}",
              e.getClass() == IOException.class ? e.getMessage() : e.toString());
        }
      }
      Thread.sleep(RETRY_MS);
    }
  }

  /** One try, with what the other brokers say at that time. */
  private final class Attempt {
    private final int self = options.index();
    private final Map<Integer, Peer> answering = new HashMap<>();
    private final Set<Integer> serving = new HashSet<>();
    private final List<Integer> voters =
        IntStream.range(0, options.ensemble().copies()).boxed().toList();
    private final Metadata own = folder.metadata();
    private final List<Partitions> views = new ArrayList<>();
    private final boolean quorumServes;
    private final Metadata newest;

    Attempt() throws IOException {
      for (Peer peer : peers) {
        Peer.State state = peer.state();
        if (state != Peer.State.SILENT) {
          answering.put(peer.index(), peer);
        }
        if (state == Peer.State.SERVING) {
          serving.add(peer.index());
        }
      }
      quorumServes = 2 * voters.stream().filter(serving::contains).count() > voters.size();
      List<Metadata> copies = new ArrayList<>(List.of(own));
      for (int broker : reach(voters, quorumServes)) {
        if (broker != self) {
          Metadata theirs = donor(broker).metadata();
          copies.add(theirs);
          views.add(theirs.partitions());
        }
      }
      newest =
          copies.stream()
              .max(Comparator.comparing(Metadata::last, Metadata.BY_PROGRESS))
              .orElseThrow();
    }

    void run() throws IOException {
      boolean beyond = Metadata.BY_PROGRESS.compare(own.furthest(), newest.last()) > 0;
      if ((beyond || (newest.last().to() == 0 && !folder.partitions().isEmpty()))
          && !options.withoutMissing()) {
        throw new IOException(
            folder.path(Metadata.LOG)
                + " is damaged, and no other broker has it whole. Put its files back, or start"
                + " this broker with --without-missing to do without what they held");
      }
      Partitions partitions = newest.partitions();
      Map<String, Partition> ours = new HashMap<>(partitions.byLog());
      ours.values().removeIf(partition -> !partition.isOn(self));
      if (quorumServes
          && System.nanoTime() - startNanos < HANDOVER.toNanos()
          && !ours.keySet().stream().allMatch(this::isServedWithoutUs)) {
        throw new IOException("the other brokers have not taken over yet");
      }
      for (var each : ours.entrySet()) {
        catchUp(each.getKey(), each.getValue(), partitions.mayBeThinned(each.getValue()));
      }
      // The metadata goes last, so that a crash before it does not make an old disk look new.
      storeMetadata();
      folder.handOver(partitions.registration(self));
    }

    private void catchUp(String log, Partition partition, boolean thinned) throws IOException {
      Survey survey = folder.survey(log, thinned);
      Copy ours = ofTopic(survey.copy(), partition);
      String topic = Partitions.idFile(partition.topicId());
      boolean served = isServedWithoutUs(log);

      if (!served || !survey.isWhole() || !ours.equals(survey.copy())) {
        List<Claim> claims = new ArrayList<>();
        List<Source> sources = new ArrayList<>();
        for (int broker :
            reach(IntStream.of(partition.state().replicas).boxed().toList(), served)) {
          Copy copy = ofTopic(donor(broker).copy(log, thinned), partition);
          claims.add(new Claim(copy, partition.hasInSync(broker)));
          sources.add(new Source(donor(broker), copy));
        }

        Rebuild rebuild = new Rebuild(folder, log, survey, sources, Choice.best(claims));
        if (rebuild.isNeeded()) {
          rebuild.run(topic, thinned, options.withoutMissing());
          return;
        }
      }
      if (folder.partitions().contains(log)) {
        survey.prepare(topic, survey.copy().start(), ours.roles());
      }
    }

    /** All the other voters must say so, since one alone may hold what is never committed. */
    private boolean isServedWithoutUs(String log) {
      return !views.isEmpty()
          && views.stream()
              .map(view -> view.byLog().get(log))
              .allMatch(
                  each ->
                      each != null
                          && serving.contains(each.state().leader)
                          && !each.hasInSync(self));
    }

    /** A copy that plainly names an earlier topic of the same name counts as none. */
    private Copy ofTopic(Copy copy, Partition partition) {
      boolean other =
          TOPIC_ID.matcher(copy.topic()).matches()
              && !Identity.nearlyEqual(copy.topic(), Partitions.idFile(partition.topicId()));
      return other ? Copy.NONE : copy;
    }

    /**
     * A broker that does not vote starts with no election, and follows whoever leads. Nobody would
     * ever follow it into a later one.
     */
    private void storeMetadata() throws IOException {
      Path old = folder.path(Metadata.LOG);
      Path staged = folder.stage();
      newest.store(staged, new Identity(options, folder));
      if (options.ensemble().votes(self)) {
        List<Vote> others = new ArrayList<>();
        for (Peer peer : answering.values()) {
          if (voters.contains(peer.index())) {
            others.add(peer.vote());
          }
        }
        Vote.read(old).after(others, self).write(staged, voters.stream().collect(toSet()));
      }
      boolean broken = own.furthest().to() > own.last().to();
      folder.replace(Metadata.LOG, broken ? Set.copyOf(Disk.list(old, ".*")) : Set.of());
    }

    /** This broker, and then those of a group that answer. All must, unless others serve. */
    private List<Integer> reach(List<Integer> group, boolean served) throws IOException {
      List<Peer> silent =
          peers.stream()
              .filter(peer -> group.contains(peer.index()) && !answering.containsKey(peer.index()))
              .toList();
      if (!silent.isEmpty() && !served && !options.withoutMissing()) {
        throw new IOException(
            "waiting for "
                + silent
                + ", which may hold newer data. Start it, or, if it is gone for good, start this"
                + " broker with --without-missing");
      }
      List<Integer> reached = new ArrayList<>(List.of(self));
      group.stream().filter(answering::containsKey).forEach(reached::add);
      return reached;
    }

    private Donor donor(int broker) {
      Peer peer = answering.get(broker);
      return peer == null ? folder : peer;
    }
  }
}
