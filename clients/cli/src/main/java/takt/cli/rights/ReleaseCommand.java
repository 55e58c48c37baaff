package takt.cli.rights;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import takt.kafka.KafkaConnection;
import takt.kafka.sink.HeldRows;
import takt.platform.Access;

/** {@code takt release}. */
@Command(
    name = "release",
    description =
        "Lets consumers have the rows that a lost job has left held in a topic of Takt's brokers,"
            + " though earlier batches may be missing.")
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class ReleaseCommand extends BrokersCommand {
  @Parameters(paramLabel = "TOPIC", description = "One topic of the job's sink.")
  String topic;

  @Override
  public Integer call() throws IOException {
    KafkaConnection connection =
        Access.resolve(cluster)
            .tls()
            .map(tls -> BrokerAcls.connectionTo(bootstrap(), tls))
            .orElseGet(() -> new KafkaConnection(bootstrap(), Map.of()));
    int partitions = HeldRows.releaseAll(connection, topic);
    tell(
        topic
            + (partitions == 0
                ? ": holds no rows"
                : ": released in " + partitions + " partitions"));
    return 0;
  }
}
