package takt.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import takt.base.Roster;
import takt.base.World;
import takt.client.ClusterStatus.Node;
import takt.engine.job.JobRecord;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.engine.meta.Coordinators;
import takt.engine.meta.Leader;
import takt.platform.Access;
import takt.platform.Daemons;
import takt.platform.HostAndPort;
import takt.platform.SetupException;
import takt.platform.TlsProbe;
import takt.platform.metastore.MemberProbe;
import takt.platform.metastore.MemberStatus;

/** Asks the metastore and every node side by side, and never waits long for any. */
final class ClusterSurvey {
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** For a metastore most of whose members have just failed to answer. */
  private static final Duration LITTLE_PATIENCE = Duration.ofMillis(500);

  private static final Executor OWN_THREAD = task -> Daemons.start("takt-survey", task);

  private record Stored(
      Optional<Leader> leader,
      List<Coordinators.Entry> coordinators,
      List<Node> nodes,
      Supplier<List<JobStatus>> jobs,
      boolean known) {
    static final Stored UNKNOWN =
        new Stored(Optional.empty(), List.of(), List.of(), List::of, false);
  }

  private ClusterSurvey() {}

  /** See {@link TaktClient#status(List)}. */
  static ClusterStatus take(
      Access access,
      World world,
      Breakdown breakdown,
      Pinger pinger,
      Standstills standstills,
      List<Node> known) {
    CompletableFuture<List<MemberStatus>> members =
        CompletableFuture.supplyAsync(() -> MemberProbe.askAll(access), OWN_THREAD);
    CompletableFuture<Stored> reading =
        CompletableFuture.supplyAsync(
            () -> read(new MetastoreReads(world, PATIENCE, breakdown), standstills), OWN_THREAD);
    CompletableFuture<Set<String>> knownAnswers = pinger.ask(addresses(known));
    CompletableFuture<Set<String>> otherAnswers =
        reading.thenCompose(
            stored -> {
              List<String> others = new ArrayList<>(addresses(stored.nodes()));
              others.removeAll(addresses(known));
              return pinger.ask(others);
            });

    List<String> silent =
        members.join().stream().filter(member -> !member.alive()).map(MemberStatus::id).toList();
    if (access.tls().isEmpty() && silent.size() == members.join().size()) {
      requireNoTls(members.join());
    }
    // A majority that answers elects a leader in a moment. A user's own members are not asked.
    boolean quorum = silent.isEmpty() || 2 * silent.size() < members.join().size();
    Optional<Stored> read = Waits.atMost(quorum ? PATIENCE : LITTLE_PATIENCE, reading);
    Stored stored = read.orElse(Stored.UNKNOWN);
    Set<String> answered = new HashSet<>(Waits.get(knownAnswers));
    if (read.isPresent()) {
      answered.addAll(Waits.get(otherAnswers));
    }

    Map<String, Node> byId = new LinkedHashMap<>();
    known.forEach(node -> byId.put(node.id(), node));
    stored.nodes().forEach(node -> byId.put(node.id(), node));
    List<Node> nodes = new ArrayList<>(members.join().stream().map(ClusterSurvey::node).toList());
    String leaderId = stored.leader().map(leader -> leader.coordinator().id()).orElse("");
    for (Node node : byId.values()) {
      boolean alive = answered.contains(node.address());
      boolean leads = alive && node.role().equals("coordinator") && node.id().equals(leaderId);
      nodes.add(
          new Node(
              node.id(), node.role(), node.address(), null, null, alive, leads, node.standing()));
    }
    return new ClusterStatus(
        stored.leader().map(Leader::epoch).orElse(0L),
        "",
        stored.leader().map(leader -> leader.coordinator().http()).orElse(""),
        stored.coordinators().stream()
            .filter(entry -> answered.contains(entry.address()))
            .map(Coordinators.Entry::http)
            .distinct()
            .toList(),
        nodes,
        stored.jobs().get(),
        stored.known() ? null : problem(quorum, silent, members.join()));
  }

  private static void requireNoTls(List<MemberStatus> members) {
    List<CompletableFuture<Boolean>> probes =
        members.stream()
            .map(member -> HostAndPort.parse(member.address()))
            .map(
                node ->
                    CompletableFuture.supplyAsync(
                        () -> TlsProbe.showsCertificate(node), OWN_THREAD))
            .toList();
    if (probes.stream().anyMatch(CompletableFuture::join)) {
      throw new SetupException(
          "the cluster uses TLS, and this client has no certificates; set TAKT_KEYS to a copy of the cluster's folder");
    }
  }

  private static String problem(boolean quorum, List<String> silent, List<MemberStatus> members) {
    List<String> full =
        members.stream().filter(MemberStatus::unwritable).map(MemberStatus::id).toList();
    if (!full.isEmpty()) {
      return "the metastore does not answer, so the epoch and the jobs are unknown; make room on the disks of "
          + String.join(" and ", full)
          + (silent.isEmpty() ? "" : ", and bring back " + String.join(" and ", silent));
    }
    return quorum
        ? "the metastore does not answer, so the epoch and the jobs are unknown; check that most of its members run and reach each other"
        : "no majority of the metastore answers, so the epoch and the jobs are unknown. Unless only this machine is slow or cut off, nothing is committed; bring back "
            + String.join(" or ", silent);
  }

  private static Stored read(MetastoreReads catalog, Standstills standstills) {
    try {
      // Comes first, since it brings the later reads up to date.
      List<JobRecord> records = catalog.jobs();
      List<Head> heads = catalog.heads(records);
      List<Optional<Archived>> archives = records.stream().map(catalog::archived).toList();
      List<String> silent =
          IntStream.range(0, records.size())
              .mapToObj(i -> catalog.silentSource(records.get(i), heads.get(i)))
              .toList();
      Optional<Leader> leader = catalog.leader();
      CompletableFuture<Standstills.Answer> why = standstills.ask(leader);
      // Later, so that a silent leader is waited for beside the pings, not before them.
      Supplier<List<JobStatus>> jobs =
          () ->
              IntStream.range(0, records.size())
                  .mapToObj(
                      i ->
                          Waits.get(why)
                              .statusOf(
                                  records.get(i), heads.get(i), silent.get(i), archives.get(i)))
                  .toList();
      List<Node> nodes = new ArrayList<>();
      List<Coordinators.Entry> coordinators = catalog.coordinators();
      for (Coordinators.Entry entry : coordinators) {
        nodes.add(
            new Node(entry.id(), "coordinator", entry.address(), null, null, false, false, null));
      }
      for (Roster.Member member : catalog.roster().members()) {
        String standing = member.standing().name().toLowerCase(Locale.ROOT);
        nodes.add(
            new Node(member.id(), "worker", member.address(), null, null, false, false, standing));
      }
      return new Stored(leader, coordinators, nodes, jobs, true);
    } catch (UnavailableException e) {
      return Stored.UNKNOWN;
    }
  }

  private static Node node(MemberStatus member) {
    return new Node(
        member.id(),
        "metastore",
        member.address(),
        member.alive() ? member.pid() : null,
        member.alive() ? member.dir() : null,
        member.alive(),
        member.leader(),
        null);
  }

  private static List<String> addresses(List<Node> nodes) {
    return nodes.stream().map(Node::address).toList();
  }
}
