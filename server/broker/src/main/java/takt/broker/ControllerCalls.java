package takt.broker;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.server.common.ControllerRequestCompletionHandler;
import org.apache.kafka.server.common.NodeToControllerChannelManager;

/**
 * Asks the controller on a broker's own connection, since an admin client might go through the slow
 * broker. A call is dropped while another is under way, and no answer is read: the caller sees in
 * the metadata what is left to do.
 */
final class ControllerCalls {
  private static final int TIMEOUT_MS = 2_000;

  private final NodeToControllerChannelManager channel;
  private final AtomicBoolean isBusy = new AtomicBoolean();

  ControllerCalls(NodeToControllerChannelManager channel) {
    this.channel = channel;
  }

  /** For {@link ClusterFacts} that are all in their names. */
  void replaceFacts(Set<String> old, Set<String> wanted) {
    List<AlterConfigOp> changes =
        Stream.concat(old.stream(), wanted.stream())
            .distinct()
            .map(
                name ->
                    wanted.contains(name)
                        ? new AlterConfigOp(new ConfigEntry(name, "true"), OpType.SET)
                        : new AlterConfigOp(new ConfigEntry(name, null), OpType.DELETE))
            .toList();
    send(
        new IncrementalAlterConfigsRequest.Builder(
            List.of(Growth.DEFAULTS), Map.of(Growth.DEFAULTS, changes), false));
  }

  void elect(List<TopicPartition> partitions) {
    if (!partitions.isEmpty()) {
      send(new ElectLeadersRequest.Builder(ElectionType.PREFERRED, partitions, TIMEOUT_MS));
    }
  }

  private void send(AbstractRequest.Builder<? extends AbstractRequest> request) {
    if (isBusy.compareAndSet(false, true)) {
      channel.sendRequest(
          request,
          new ControllerRequestCompletionHandler() {
            @Override
            public void onComplete(ClientResponse response) {
              isBusy.set(false);
            }

            @Override
            public void onTimeout() {
              isBusy.set(false);
            }
          });
    }
  }
}
