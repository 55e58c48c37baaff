package takt.cli.rights;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.acl.AclBinding;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.broker.ClientPrincipals;
import takt.platform.Access;
import takt.platform.ClientCertificate;
import takt.platform.SetupException;
import takt.platform.Tls;

/** {@code takt kafka-client}. */
@Command(
    name = "kafka-client",
    description = "Makes, lists and revokes certificates for clients of Takt's brokers.",
    subcommands = {
      KafkaClientCommand.Create.class,
      KafkaClientCommand.Show.class,
      KafkaClientCommand.Revoke.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class KafkaClientCommand {
  abstract static class OnBrokers extends BrokersCommand {
    abstract void run(BrokerAcls acls, Tls tls) throws IOException;

    @Override
    public final Integer call() throws IOException {
      Tls tls =
          Access.resolve(cluster)
              .tls()
              .orElseThrow(
                  () ->
                      new SetupException(
                          "this cluster has no TLS, so its brokers' clients need no certificate"));
      try (BrokerAcls acls = new BrokerAcls(bootstrap(), tls)) {
        run(acls, tls);
      }
      return 0;
    }
  }

  /** {@code takt kafka-client create}. */
  @Command(name = "create", description = "Writes a new client's certificate and settings.")
  static final class Create extends OnBrokers {
    @Parameters(paramLabel = "CLIENT", description = "A name to list and revoke it by.")
    String name;

    @Option(names = "--dir", required = true, description = "A new folder for the client's files.")
    Path dir;

    @Option(
        names = "--read",
        split = ",",
        paramLabel = "TOPIC",
        description = "It may read this topic, and TOPIC._batches.")
    List<String> reads = new ArrayList<>();

    @Option(
        names = "--write",
        split = ",",
        paramLabel = "TOPIC",
        description = "It may write to this topic.")
    List<String> writes = new ArrayList<>();

    @Option(
        names = "--group",
        split = ",",
        paramLabel = "GROUP",
        description = "It may use this consumer group. A * at the end makes it a prefix.")
    List<String> groups = new ArrayList<>();

    @Option(
        names = "--transactional-id",
        split = ",",
        paramLabel = "ID",
        description = "It may use this transactional id. A * at the end makes it a prefix.")
    List<String> transactionalIds = new ArrayList<>();

    @Override
    void run(BrokerAcls acls, Tls tls) throws IOException {
      if (reads.isEmpty() && writes.isEmpty()) {
        throw misuse("give --read TOPIC or --write TOPIC");
      }
      String subject = ClientPrincipals.newSubject(name);
      Set<AclBinding> wanted =
          new Rights(reads, writes, groups, transactionalIds)
              .aclsFor(BrokerAcls.principalOf(subject));
      acls.requireAuthorizers();
      if (acls.byClient().containsKey(name)) {
        throw new SetupException(
            "there is a client '%s' already; revoke it, or choose another name".formatted(name));
      }
      Set<String> topics = acls.topics();
      ClientFolder folder = new ClientFolder(dir);
      ClientCertificate certificate = ClientCertificate.create(tls, subject);
      acls.grant(wanted);
      folder.write(certificate, bootstrap());
      tell("%s: its certificate and settings are in %s".formatted(name, dir));
      for (String topic : writes) {
        if (!topics.contains(topic)) {
          tell(
              "Topic '%s' does not exist yet, and a client cannot create it. A job's submit does, with partitions=N."
                  .formatted(topic));
        }
      }
    }
  }

  /** {@code takt kafka-client list}. */
  @Command(name = "list", description = "Prints each client's name and what it may do.")
  static final class Show extends OnBrokers {
    @Override
    void run(BrokerAcls acls, Tls tls) throws IOException {
      for (var client : acls.byClient().entrySet()) {
        print(
            client.getKey()
                + "\t"
                + client.getValue().stream().map(Rights::describe).sorted().collect(joining(", ")));
      }
    }
  }

  /** {@code takt kafka-client revoke}. */
  @Command(name = "revoke", description = "Ends a client's rights, also on open connections.")
  static final class Revoke extends OnBrokers {
    @Parameters(paramLabel = "CLIENT", description = "Its name.")
    String name;

    @Override
    void run(BrokerAcls acls, Tls tls) throws IOException {
      List<AclBinding> its = acls.byClient().get(name);
      if (its == null) {
        throw new SetupException(
            "there is no client '%s'; see 'takt kafka-client list'".formatted(name));
      }
      acls.revoke(its);
      tell(name + ": revoked");
    }
  }
}
