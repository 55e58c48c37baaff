package takt.cli.rights;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import takt.broker.ClientPrincipals;
import takt.kafka.KafkaConnection;
import takt.platform.Tls;

/** The clients' rights, which Takt's brokers keep as ACLs in Kafka's metadata. */
final class BrokerAcls implements AutoCloseable {
  private static final String USER = "User:";

  /** By name, since commands run without the jars of Kafka's server. */
  private static final String AUTHORIZER = "takt.broker.ClientAuthorizer";

  private final KafkaConnection connection;
  private final Admin admin;

  BrokerAcls(String bootstrap, Tls tls) throws IOException {
    connection = connectionTo(bootstrap, tls);
    admin = connection.admin();
  }

  /** With the cluster's own keys, which have every right. */
  static KafkaConnection connectionTo(String bootstrap, Tls tls) {
    return new KafkaConnection(
        bootstrap,
        Map.of(
            "security.protocol", "SSL",
            "ssl.keystore.type", "PEM",
            "ssl.keystore.location", tls.identity().toString(),
            "ssl.truststore.type", "PEM",
            "ssl.truststore.location", tls.authority().toString(),
            "ssl.endpoint.identification.algorithm", "",
            "default.api.timeout.ms", "30000"));
  }

  static String principalOf(String subject) {
    return USER + subject;
  }

  /** An older broker would refuse the client's certificate. */
  void requireAuthorizers() throws IOException {
    for (Node node : connection.await("list the brokers", admin.describeCluster().nodes())) {
      var broker = new ConfigResource(ConfigResource.Type.BROKER, node.idString());
      var answer = requireNonNull(admin.describeConfigs(List.of(broker)).values().get(broker));
      var authorizer =
          connection.await("read a broker's settings", answer).get("authorizer.class.name");
      if (authorizer == null || !AUTHORIZER.equals(authorizer.value())) {
        throw new IOException(
            "the broker at %s:%d does not know clients' certificates; upgrade all brokers first"
                .formatted(node.host(), node.port()));
      }
    }
  }

  SortedMap<String, List<AclBinding>> byClient() throws IOException {
    SortedMap<String, List<AclBinding>> clients = new TreeMap<>();
    for (AclBinding acl :
        connection.await("list the rights", admin.describeAcls(AclBindingFilter.ANY).values())) {
      ClientPrincipals.nameIn(acl.entry().principal().replaceFirst("^" + USER, ""))
          .ifPresent(name -> clients.computeIfAbsent(name, any -> new ArrayList<>()).add(acl));
    }
    return clients;
  }

  Set<String> topics() throws IOException {
    return connection.await("list the topics", admin.listTopics().names());
  }

  void grant(Collection<AclBinding> acls) throws IOException {
    connection.await("store the rights", admin.createAcls(acls).all());
  }

  void revoke(Collection<AclBinding> acls) throws IOException {
    var filters = acls.stream().map(AclBinding::toFilter).toList();
    connection.await("delete the rights", admin.deleteAcls(filters).all());
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
