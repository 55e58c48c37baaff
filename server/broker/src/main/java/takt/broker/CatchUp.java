package takt.broker;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.BestCopy.Claim;
import takt.broker.CopyComparison.Better;
import takt.broker.PartitionStates.Partition;
import takt.broker.Rebuild.Source;

/**
 * What a broker does before Kafka starts on it, because its disk may be old, empty or damaged.
 *
 * <p>Kafka trusts such a disk in two places. The broker may vote although it has forgotten
 * metadata. And when all of a partition's replicas have crashed, the last leader leads again, and
 * the others cut their logs down to match it. So a broker first takes the newest metadata, and
 * makes each of its partitions equal to the {@linkplain BestCopy best copy}. Any election is then
 * safe. An undamaged copy that cannot be elected, because others serve the partition, is left to
 * Kafka's own replication. Nothing is changed while there are {@link Losses} that no operator has
 * accepted.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final Pattern TOPIC_ID = Pattern.compile("version: 0\ntopic_id: [\\w-]{22}");

  /** How long the others are given to notice that this broker has gone. */
  private static final Duration HANDOVER = Duration.ofSeconds(6);

  private final BrokerOptions options;
  private final LogFolder folder;
  private final List<PeerBroker> peers;
  private final Leftovers leftovers;
  private final Supplier<DiskReserve> room;
  private final long startNanos = System.nanoTime();

  CatchUp(BrokerOptions options, LogFolder folder) throws IOException {
    this(options, folder, () -> DiskReserve.of(folder.root()));
  }

  CatchUp(BrokerOptions options, LogFolder folder, Supplier<DiskReserve> room) throws IOException {
    this.room = room;
    leftovers = new Leftovers(folder, options.index());
    this.options = options;
    this.folder = folder;
    peers = PeerBroker.of(options);
  }

  /** Returns once Kafka may start, however long that takes. */
  void await() throws InterruptedException {
    StartupRetry.await(
        () -> {
          attempt();
          return this;
        });
  }

  /** Throws with the reason if Kafka may not start yet. */
  void attempt() throws IOException {
    folder.finishReplacing();
    leftovers.deleteMarked();
    try {
      new Attempt().run();
    } catch (IOException e) {
      if (room.get() != DiskReserve.NONE) {
        throw e;
      }
      throw new IOException(
          "the disk of %s is full. Add room, or delete topics, records or what %s has (%s)"
              .formatted(folder, folder.doubted(), e.getMessage()),
          e);
    }
  }

  /** The best copy of a compacted log, and the other brokers' whole copies on its branch. */
  private record Others(BestCopy choice, List<Source> copies) {
    /** The first source is this broker's own. */
    static Others among(List<Source> sources, BestCopy choice) {
      return new Others(
          choice,
          sources.stream()
              .skip(1)
              .filter(each -> each.copy().lost().isEmpty())
              .filter(each -> each.copy().agreement(choice.best()) >= each.copy().end())
              .toList());
    }

    /** How far a log can be compared. Only damaged copies go on beyond that. */
    long wholeTo() {
      return copies.stream().mapToLong(each -> each.copy().end()).max().orElse(0);
    }

    /** Whether Kafka may continue a copy, since it is on the best branch and can be compared. */
    boolean canContinue(Copy own) {
      Copy best = choice.best();
      return own.agreement(best) >= own.end() && (own.end() == 0 || wholeTo() >= best.end());
    }
  }

  /** What a partition's folder is to become. */
  private record Plan(
      Partition partition,
      FolderSurvey survey,
      Optional<Rebuild> rebuild,
      int rank,
      Optional<Others> others) {
    Set<Path> damageInKafkasWay() throws IOException {
      return rebuild.isPresent()
          ? rebuild.get().damageInKafkasWay(survey)
          : survey.damageInKafkasWay(survey.sound(), survey.copy().start());
    }
  }

  /** One try, with what the other brokers say at that time. */
  private final class Attempt {
    private final int self = options.index();
    private final Map<Integer, PeerBroker> answering = new HashMap<>();
    private final Set<Integer> serving = new HashSet<>();
    private final List<Integer> voters =
        IntStream.range(0, options.ensemble().voters()).boxed().toList();
    private final MetadataCopy own = folder.metadata();
    private final List<PartitionStates> views = new ArrayList<>();
    private final List<PartitionStates> servedViews = new ArrayList<>();
    private final Losses losses = new Losses(folder);
    private final Rulings rulings = new Rulings(folder);

    /** Looked for first, since brokers that found the cluster meanwhile write it. */
    private final Optional<String> foundingDoubt = new FoundingNote(options).doubtAboutFounding();

    private final boolean quorumServes;
    private final MetadataCopy newest;

    Attempt() throws IOException {
      for (PeerBroker peer : peers) {
        PeerBroker.State state = peer.state();
        if (state != PeerBroker.State.SILENT) {
          answering.put(peer.index(), peer);
        }
        if (state == PeerBroker.State.SERVING) {
          serving.add(peer.index());
        }
      }
      quorumServes = 2 * voters.stream().filter(serving::contains).count() > voters.size();
      Map<Integer, MetadataCopy> copies = new LinkedHashMap<>(Map.of(self, own));
      for (int broker : reach(voters, quorumServes)) {
        if (broker != self) {
          MetadataCopy theirs = donor(broker).metadata();
          copies.put(broker, theirs);
          views.add(theirs.partitions());
          if (serving.contains(broker)) {
            servedViews.add(views.get(views.size() - 1));
          }
        }
      }
      // The other brokers follow the metadata too, and may have what the voters have lost.
      List<Integer> followers =
          IntStream.range(voters.size(), options.ensemble().members().size()).boxed().toList();
      for (int broker : reach(quorumServes ? List.of() : followers, true)) {
        copies.put(broker, broker == self ? own : donor(broker).metadata());
      }
      List<MetadataCopy> all = List.copyOf(copies.values());
      List<MetadataCopy> ofVoters =
          voters.stream().map(copies::get).filter(Objects::nonNull).toList();
      // A quorum that serves cannot be taken to another branch.
      boolean astray = quorumServes && isOnAnotherBranch(ofVoters);
      List<MetadataCopy> sources = astray ? all.subList(1, all.size()) : all;
      newest =
          MetadataCopy.newest(
              sources.stream().filter(each -> !quorumServes || ofVoters.contains(each)).toList(),
              sources);

      // Whatever was committed is on a majority, so any set of this many voters includes one that
      // had it.
      int needed = (voters.size() + 1) / 2;
      boolean proven =
          ofVoters.stream().filter(newest::covers).count() >= needed
              && !newest.isBlank()
              && all.stream().noneMatch(newest::fallsShortOf);
      if (!proven) {
        reach(followers, quorumServes);
        if (!all.stream().allMatch(MetadataCopy::isBlank) || !folder.partitions().isEmpty()) {
          losses.add(
              MetadataCopy.LOG, "lacks any records from offset " + newest.last().to() + " on");
        } else {
          foundingDoubt.ifPresent(doubt -> losses.add(MetadataCopy.LOG, doubt));
        }
      }
      for (var copy : copies.entrySet()) {
        OptionalLong offset = newest.contradiction(copy.getValue());
        if (offset.isPresent()) {
          losses.add(
              MetadataCopy.LOG,
              "lacks the records that broker %d has from offset %d on"
                  .formatted(copy.getKey(), offset.getAsLong()));
        }
      }
      noteStrangers(copies);
    }

    /** A quorum that serves has all that was committed in its history. */
    private boolean isOnAnotherBranch(List<MetadataCopy> ofVoters) throws IOException {
      for (MetadataCopy voter : ofVoters) {
        if (voter.contradiction(own).isPresent()) {
          return true;
        }
      }
      return ofVoters.stream().allMatch(each -> each.equals(own) || each.fallsShortOf(own));
    }

    /**
     * One disk may be so old that all its topics have been deleted since. Unless more voters speak
     * for the newest metadata than seem so, it may be that of another Kafka cluster with the same
     * secret.
     */
    private void noteStrangers(Map<Integer, MetadataCopy> copies) throws IOException {
      List<Integer> strangers = new ArrayList<>();
      int others = 0;
      for (int voter : voters) {
        MetadataCopy copy = copies.get(voter);
        if (copy != null && newest.hasNoTraceOf(copy)) {
          strangers.add(voter);
        } else if (copy != null && !copy.isBlank()) {
          others++;
        }
      }
      if (!strangers.isEmpty() && strangers.size() >= others) {
        losses.add(
            MetadataCopy.LOG,
            "has none of the topics of brokers %s in its newest copy, so check the others' --dir"
                .formatted(strangers));
      }
    }

    void run() throws IOException {
      PartitionStates partitions = newest.partitions();
      Map<String, Partition> ours = new HashMap<>(partitions.byLog());
      ours.values().removeIf(partition -> !partition.isOn(self));
      makeRoom(ours);
      if (quorumServes
          && System.nanoTime() - startNanos < HANDOVER.toNanos()
          && !ours.keySet().stream().allMatch(this::isServedWithoutUs)) {
        throw new IOException("the other brokers have not taken over yet");
      }
      Map<String, Plan> plans = new HashMap<>();
      for (var each : ours.entrySet()) {
        boolean thinned = partitions.mayBeThinned(each.getValue());
        plans.put(each.getKey(), checkedPlan(each.getKey(), each.getValue(), thinned));
      }
      losses.requireAccepted();
      new FoundingNote(options).requireWritable();

      leftovers.setAsideAllBut(ours);
      Map<String, RecordedLogEnd> reaches = carryOutAll(plans, partitions);
      // The metadata goes last, so that a crash before it does not make an old disk look new.
      storeMetadata();
      Span last = newest.last();
      reaches.put(
          MetadataCopy.LOG,
          new RecordedLogEnd(Uuid.METADATA_TOPIC_ID, 0, last.to(), last.epoch(), 0, Span.NO_EPOCH));
      losses.close();
      rulings.close();
      folder.handOver(reaches, partitions.registration(self));
    }

    /** Follows the deletions and trims of the brokers that serve, and throws if no room is left. */
    private void makeRoom(Map<String, Partition> ours) throws IOException {
      if (quorumServes && losses.isEmpty()) {
        leftovers.deleteGivenUp(servedViews);
        for (var each : ours.entrySet()) {
          if (room.get() != DiskReserve.ENOUGH && isServedWithoutUs(each.getKey())) {
            Partition partition = each.getValue();
            boolean thinned = servedViews.get(0).mayBeThinned(partition);
            Copy leaders = donor(partition.state().leader).copy(each.getKey(), thinned);
            leftovers.trim(each.getKey(), partition, leaders);
          }
        }
      }
      if (room.get() == DiskReserve.NONE) {
        throw new IOException("the other brokers have given up nothing more");
      }
    }

    /** A plan that rests on no seal of a damaged segment which Kafka will read. */
    private Plan checkedPlan(String log, Partition partition, boolean thinned) throws IOException {
      while (true) {
        Plan plan = plan(log, partition, thinned);
        Set<Path> damaged = plan.damageInKafkasWay();
        if (damaged.isEmpty()) {
          return plan;
        }
        folder.distrust(log, damaged);
      }
    }

    private Plan plan(String log, Partition partition, boolean thinned) throws IOException {
      FolderSurvey survey = folder.survey(log, thinned);
      Copy ours = ofTopic(survey.copy(), partition);
      boolean served = isServedWithoutUs(log);
      boolean isLeftToKafka = served && survey.isWhole() && ours.equals(survey.copy());
      if (isLeftToKafka && !thinned) {
        return new Plan(
            partition, survey, Optional.empty(), ours.reach().matched(), Optional.empty());
      }
      List<Claim> claims = new ArrayList<>();
      List<Source> sources = new ArrayList<>();
      for (int broker : reach(IntStream.of(partition.state().replicas).boxed().toList(), served)) {
        Copy copy = ofTopic(donor(broker).copy(log, thinned), partition);
        claims.add(new Claim(copy, partition.hasInSync(broker)));
        sources.add(new Source(donor(broker), copy));
      }
      BestCopy choice = BestCopy.among(claims, partition.state().leaderEpoch);
      Optional<Others> others =
          thinned && choice.loss().isEmpty()
              ? Optional.of(Others.among(sources, choice))
              : Optional.empty();
      // A dead branch is cut first, or its records would count as a difference.
      if (isLeftToKafka && (others.isEmpty() || others.get().canContinue(ours))) {
        return new Plan(partition, survey, Optional.empty(), ours.reach().matched(), others);
      }
      choice.loss().ifPresent(loss -> losses.add(log, loss));
      if (thinned) {
        // The further a donor reaches, the fewer deletions it can have missed.
        sources.subList(1, sources.size()).sort(comparingLong(each -> -each.copy().end()));
      }
      Rebuild rebuild = new Rebuild(folder, log, survey, sources, choice.best());
      return new Plan(
          partition, survey, Optional.of(rebuild).filter(Rebuild::isNeeded), choice.rank(), others);
    }

    /**
     * A log in doubt holds up no other. A broker that waits thus mends all else first, so two never
     * wait for each other's repairs of different logs.
     */
    private Map<String, RecordedLogEnd> carryOutAll(
        Map<String, Plan> plans, PartitionStates partitions) throws IOException {
      Map<String, RecordedLogEnd> reaches = new HashMap<>();
      List<StartupRetry.Costly> doubts = new ArrayList<>();
      for (var each : plans.entrySet()) {
        boolean isCompacted = partitions.isCompacted(each.getValue().partition);
        try {
          reaches.put(each.getKey(), carryOut(each.getKey(), each.getValue(), isCompacted));
        } catch (StartupRetry.Costly doubt) {
          doubts.add(doubt);
        }
      }
      if (!doubts.isEmpty()) {
        throw doubts.get(0);
      }
      return reaches;
    }

    private RecordedLogEnd carryOut(String log, Plan plan, boolean isCompacted) throws IOException {
      Uuid topicId = plan.partition.topicId();
      Copy copy = plan.survey.copy();
      if (plan.rebuild.isPresent()) {
        boolean needsComparing = plan.others.isPresent() && rulings.brokerOf(log).isEmpty();
        long comparableTo = needsComparing ? plan.others.get().wholeTo() : Long.MAX_VALUE;
        copy = plan.rebuild.get().run(PartitionStates.idFile(topicId), comparableTo);
      } else if (Files.exists(folder.path(log))) {
        plan.survey.prepare(PartitionStates.idFile(topicId), copy.start());
      }
      int rank = plan.rank;
      if (plan.others.isPresent()) {
        long followedTo = plan.survey.isWhole() ? plan.survey.copy().agreement(copy) : 0;
        Others others = plan.others.get();
        Optional<Better> better = findBetter(log, copy, followedTo, others);
        if (better.isPresent()) {
          Rebuild anew = rebuildFrom(better.get().source(), log, copy, others);
          String topic = PartitionStates.idFile(topicId);
          copy = isCompacted ? anew.runOverCompacted(topic, copy) : anew.run(topic);
          CopyComparison.noteTaken(folder.path(log), copy, better.get());
          rank = others.choice.rank();
        }
      }
      long start = Math.max(copy.start(), copy.first());
      long acknowledged = Math.min(copy.end(), copy.reach().acknowledged());
      return new RecordedLogEnd(
          topicId, start, copy.end(), Span.lastEpoch(copy.held()), acknowledged, rank);
    }

    private Optional<Better> findBetter(String log, Copy own, long followedTo, Others others)
        throws IOException {
      OptionalInt ruled = rulings.brokerOf(log);
      if (ruled.isEmpty()) {
        return CopyComparison.findBetter(folder, log, own, followedTo, others.copies, room);
      }
      LOG.warn("An operator has said that broker {} has the right {}", ruled.getAsInt(), log);
      if (ruled.getAsInt() == self) {
        Files.write(folder.path(log).resolve(CopyComparison.MARK), new byte[0]);
        return Optional.empty();
      }
      for (Source other : others.copies) {
        if (other.donor().equals(answering.get(ruled.getAsInt()))) {
          return Optional.of(new Better(other, true));
        }
      }
      throw new IOException(
          "waiting for a whole copy of %s on broker %d. Start it, or name another: %s"
              .formatted(log, ruled.getAsInt(), rulings.howToGive(log)));
    }

    /** A wrong copy supplies only the last records, if no other has those. */
    private Rebuild rebuildFrom(Source better, String log, Copy ours, Others others)
        throws IOException {
      LOG.warn("{} differs from its other copies, and is taken from {}", log, better.donor());
      List<Source> sources = new ArrayList<>();
      sources.add(new Source(folder, Copy.none(ours.reach())));
      sources.add(better);
      sources.addAll(others.copies);
      sources.add(new Source(folder, ours));
      Copy best = others.choice.best();
      if (!best.gaps(sources.stream().map(Source::copy).toList()).isEmpty()) {
        throw new IOException("no whole copy of " + log + " has its last records yet");
      }
      return new Rebuild(folder, log, folder.survey(log, true), sources, best);
    }

    /**
     * Whether another broker leads a partition, with this one out of sync. All other voters must
     * say so, since one alone may hold metadata that is never committed.
     */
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

    /**
     * A copy that plainly names another topic of the same name counts as none. It is no witness if
     * its ledger and its folder disagree about whose records those are.
     */
    private Copy ofTopic(Copy copy, Partition partition) {
      boolean named = TOPIC_ID.matcher(copy.topic()).matches();
      boolean ours =
          FolderIdentity.nearlyEqual(copy.topic(), PartitionStates.idFile(partition.topicId()));
      if (copy.reach().isOfAnother(partition.topicId())) {
        return Copy.none(
            ours && !copy.held().isEmpty() ? RecordedLogEnd.UNKNOWN : RecordedLogEnd.NONE);
      }
      if (named && !ours) {
        return Copy.none(copy.reach().end() > 0 ? RecordedLogEnd.UNKNOWN : copy.reach());
      }
      return copy;
    }

    /**
     * Stores the newest metadata. Only a voter gets an election's state: a broker that does not
     * vote would wait for ever in an epoch that nobody else enters.
     */
    private void storeMetadata() throws IOException {
      Path old = folder.path(MetadataCopy.LOG);
      Path staged = folder.stage();
      newest.store(staged, new FolderIdentity(options, folder));
      if (options.ensemble().votes(self)) {
        List<Vote> others = new ArrayList<>();
        for (PeerBroker peer : answering.values()) {
          if (voters.contains(peer.index())) {
            others.add(peer.vote());
          }
        }
        // A log that came from a broker without a vote can be of a later epoch than all votes.
        Vote vote = Vote.read(old).after(others, self);
        vote.notBefore(newest.last().epoch()).write(staged, voters.stream().collect(toSet()));
      }
      folder.replace(
          MetadataCopy.LOG,
          own.isDamaged() || newest.fallsShortOf(own) || newest.contradiction(own).isPresent()
              ? Set.copyOf(SmallFiles.list(old, ".*"))
              : Set.of());
    }

    /**
     * This broker, and then those of the given brokers that answer. Throws unless all answer,
     * others serve, or the operator has said to go on without them.
     */
    private List<Integer> reach(List<Integer> group, boolean served) throws IOException {
      List<PeerBroker> silent =
          peers.stream()
              .filter(peer -> group.contains(peer.index()) && !answering.containsKey(peer.index()))
              .toList();
      if (!served) {
        int unlisted = group.stream().reduce(0, Math::max);
        if (unlisted > peers.size() && !options.withoutMissing()) {
          throw new IOException(
              "broker %d may hold newer data, but --brokers lists only %d. List them all"
                  .formatted(unlisted, peers.size() + 1));
        }
        options.requireOrGoWithout(silent, "which may hold newer data");
      }
      List<Integer> reached = new ArrayList<>(List.of(self));
      group.stream().filter(answering::containsKey).forEach(reached::add);
      return reached;
    }

    private Donor donor(int broker) {
      PeerBroker peer = answering.get(broker);
      return peer == null ? folder : peer;
    }
  }
}
