package takt.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import takt.client.ClusterStatus;
import takt.client.ClusterStatus.Node;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.commands.cluster.LocalCluster;
import takt.commands.cluster.LocalNode;
import takt.platform.Access;
import takt.platform.HostAndPort;
import takt.server.node.Role;

/** What a local cluster's folder adds to what the cluster says of itself. */
final class LocalNodes {
  private LocalNodes() {}

  static void requireRunning(Access access) {
    Optional<LocalCluster> local = LocalCluster.of(access);
    if (local.isPresent()
        && local.get().nodes().stream().allMatch(node -> pid(local.get(), node.id()) == null)) {
      throw new TaktException(
          "the cluster is not running; start it with: takt cluster up --dir %s --workers %d"
              .formatted(local.get().folder(), local.get().nodes(Role.WORKER).size()));
    }
  }

  static ClusterStatus status(TaktClient client) {
    return LocalCluster.of(client.access())
        .map(local -> status(client, local))
        .orElseGet(client::status);
  }

  private static ClusterStatus status(TaktClient client, LocalCluster local) {
    List<CompletableFuture<Node>> brokers =
        local.nodes(Role.KAFKA).stream()
            .map(
                node ->
                    CompletableFuture.supplyAsync(
                        () -> broker(local, node), task -> new Thread(task).start()))
            .toList();
    ClusterStatus status =
        client.status(
            local.nodes().stream()
                .filter(node -> node.role() == Role.COORDINATOR || node.role() == Role.WORKER)
                .map(node -> node(node, false))
                .toList());
    List<Node> nodes = new ArrayList<>(status.nodes());
    brokers.forEach(broker -> nodes.add(broker.join()));
    nodes.replaceAll(node -> withProcess(node, local));
    return new ClusterStatus(
        status.epoch(),
        local.kafka(),
        status.http(),
        status.gateways(),
        nodes,
        status.jobs(),
        status.problem());
  }

  private static Node broker(LocalCluster local, LocalNode node) {
    return node(node, pid(local, node.id()) != null && local.brokerServes(node.index()));
  }

  private static Node node(LocalNode node, boolean alive) {
    String address = HostAndPort.loopback(node.port()).toString();
    return new Node(node.id(), node.role().toString(), address, null, null, alive, false, null);
  }

  /** A node that joined from elsewhere has neither a folder nor a process here. */
  private static Node withProcess(Node node, LocalCluster local) {
    String id = node.id();
    if (local.nodes().stream().noneMatch(own -> own.id().equals(id))) {
      return node;
    }
    return new Node(
        id,
        node.role(),
        node.address(),
        pid(local, id),
        local.dir(id).toString(),
        node.alive(),
        node.leader(),
        node.standing());
  }

  private static @Nullable Long pid(LocalCluster local, String id) {
    return local.pid(id).stream().boxed().findAny().orElse(null);
  }
}
