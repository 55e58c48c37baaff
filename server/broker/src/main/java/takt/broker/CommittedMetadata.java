package takt.broker;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import kafka.server.BrokerServer;
import org.apache.kafka.common.Node;
import org.apache.kafka.server.ControllerInformation;
import org.apache.kafka.server.NodeToControllerChannelManagerImpl;
import org.apache.kafka.server.RaftControllerNodeProvider;
import takt.broker.ControllerCalls.Progress;

/**
 * Learns an offset before which lies all metadata that was committed when it was asked.
 *
 * <p>The controller's word is not enough, since it may have been replaced while it was frozen. So
 * the voters are asked for their epochs at the same time. If most have none later than the
 * controller's, no successor had been elected. Thread-safe.
 */
final class CommittedMetadata implements AutoCloseable {
  static final long UNKNOWN = -1;

  private static final long GIVE_UP_MS = 1_000;

  private final ControllerCalls controller;
  private final List<NodeToControllerChannelManagerImpl> lines = new ArrayList<>();
  private final List<ControllerCalls> voters;

  /** Starts a thread for each voter, which connects at the first question. */
  CommittedMetadata(BrokerServer broker, Ensemble ensemble) {
    controller = new ControllerCalls(broker.clientToControllerChannelManager());
    ControllerInformation usual =
        RaftControllerNodeProvider.create(broker.sharedServer().raftManager(), broker.config())
            .get();
    for (int id = 0; id < ensemble.voters(); id++) {
      Ensemble.Member member = ensemble.members().get(id);
      var voter =
          new ControllerInformation(
              Optional.of(new Node(id, member.host(), member.controllerPort())),
              usual.listenerName(),
              usual.securityProtocol(),
              usual.saslMechanism());
      lines.add(
          new NodeToControllerChannelManagerImpl(
              () -> voter,
              broker.time(),
              broker.metrics(),
              broker.config(),
              "voter-" + id,
              "",
              GIVE_UP_MS));
    }
    lines.forEach(NodeToControllerChannelManagerImpl::start);
    voters = lines.stream().map(ControllerCalls::new).toList();
  }

  /** May give {@link #UNKNOWN}, or take long. */
  CompletableFuture<Long> end() {
    return vouchedFor(controller.progress(), voters.stream().map(ControllerCalls::epoch).toList());
  }

  /**
   * @param epochs one for each voter, which is empty if it has not told its own
   */
  static CompletableFuture<Long> vouchedFor(
      CompletableFuture<Optional<Progress>> told,
      List<CompletableFuture<Optional<Integer>>> epochs) {
    return told.thenCompose(
        progress ->
            progress
                .map(known -> poll(known, epochs))
                .orElseGet(() -> CompletableFuture.completedFuture(UNKNOWN)));
  }

  private static CompletableFuture<Long> poll(
      Progress told, List<CompletableFuture<Optional<Integer>>> epochs) {
    var end = new CompletableFuture<Long>();
    var ayes = new AtomicInteger();
    var noes = new AtomicInteger();
    for (var answer : epochs) {
      var unused =
          answer.thenAccept(
              epoch -> {
                if (epoch.filter(its -> its <= told.epoch()).isPresent()) {
                  if (2 * ayes.incrementAndGet() > epochs.size()) {
                    end.complete(told.end());
                  }
                } else if (2 * noes.incrementAndGet() >= epochs.size()) {
                  end.complete(UNKNOWN);
                }
              });
    }
    return end;
  }

  @Override
  public void close() {
    try {
      for (NodeToControllerChannelManagerImpl line : lines) {
        line.shutdown();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
