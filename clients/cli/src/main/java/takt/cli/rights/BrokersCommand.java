package takt.cli.rights;

import static java.util.stream.Collectors.joining;

import java.util.List;
import picocli.CommandLine.Option;
import takt.commands.Subcommand;
import takt.commands.cluster.HostPatterns;

/** Needs the cluster's keys and its brokers, but no other node. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class BrokersCommand extends Subcommand {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "C",
      defaultValue = "${env:TAKT_CLUSTER}",
      description =
          "The cluster's folder, or its metastore's host:port,... list. Default: $TAKT_CLUSTER.")
  String cluster;

  @Option(
      names = "--brokers",
      required = true,
      paramLabel = "HOST[:PORT],...",
      description = "The brokers, as they were given to 'takt node kafka'.")
  String brokers;

  final String bootstrap() {
    return HostPatterns.expand(List.of(brokers.split(",", -1))).stream()
        .map(broker -> broker.matches(".*:[0-9]+") ? broker : broker + ":9092")
        .collect(joining(","));
  }
}
