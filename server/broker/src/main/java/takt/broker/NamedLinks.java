package takt.broker;

import java.util.HashMap;
import kafka.server.ControllerApis;
import kafka.server.KafkaApis;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Has a broker's first request on a connection name the broker that it meant, and any other refuse
 * it; see {@link Patches}. The dialer then hangs up, and looks the name up again.
 *
 * <p>Kafka does this for clients, but not between brokers. A follower that reached the wrong broker
 * while DNS lagged would be told for good that it is not the leader. The name goes where a client
 * gives its software's, which a broker without this check accepts.
 */
public final class NamedLinks {
  private static final String CALLING = "takt-broker-calling-";

  /** The first requests that a client has yet to send, by the id of the broker that each is for. */
  @SuppressWarnings("serial")
  private static final class Greetings extends HashMap<String, ApiVersionsRequest.Builder> {
    @Override
    public ApiVersionsRequest.@Nullable Builder put(
        String broker, ApiVersionsRequest.Builder plain) {
      ApiVersionsRequestData named = plain.build().data().setClientSoftwareName(CALLING + broker);
      return super.put(
          broker,
          new ApiVersionsRequest.Builder(
              named, plain.oldestAllowedVersion(), plain.latestAllowedVersion()));
    }
  }

  private NamedLinks() {}

  /** Called for each client that a broker makes. A fetcher's would send no greeting at all. */
  public static void greetByName(NetworkClient client) {
    HiddenFields.set(client, NetworkClient.class, "discoverBrokerVersions", true);
    HiddenFields.set(client, NetworkClient.class, "nodesNeedingApiVersionsFetch", new Greetings());
  }

  /** Replaces {@link ApiVersionsRequest#isValid} on the clients' port. */
  public static boolean isForBroker(ApiVersionsRequest greeting, KafkaApis broker) {
    return isFor(greeting, broker.config().nodeId());
  }

  /** Likewise on the controller's port. */
  public static boolean isForController(ApiVersionsRequest greeting, ControllerApis controller) {
    return isFor(greeting, controller.config().nodeId());
  }

  private static boolean isFor(ApiVersionsRequest greeting, int self) {
    String name = greeting.data().clientSoftwareName();
    return greeting.isValid() && (!name.startsWith(CALLING) || name.equals(CALLING + self));
  }
}
