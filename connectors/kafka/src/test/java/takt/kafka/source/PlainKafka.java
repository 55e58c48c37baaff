package takt.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import takt.kafka.SharedBroker;

/** One broker without Takt's guards, which answers as a user's own would. */
public final class PlainKafka implements AutoCloseable {
  public final String bootstrap;
  private final KafkaRaftServer server;

  public PlainKafka(Path dir) throws Exception {
    // This starts the shared broker, which must be the first to load Kafka's classes.
    int[] ports = SharedBroker.freePorts(2);
    bootstrap = "127.0.0.1:" + ports[0];
    String controller = "127.0.0.1:" + ports[1];
    new Formatter()
        .setPrintStream(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8))
        .setClusterId(Uuid.randomUuid().toString())
        .setNodeId(0)
        .setControllerListenerName("CONTROLLER")
        .setMetadataLogDirectory(dir.toString())
        .addDirectory(dir.toString())
        .run();
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "node.id", "0",
            "process.roles", "broker,controller",
            "log.dirs", dir.toString(),
            "listeners", "PLAINTEXT://" + bootstrap + ",CONTROLLER://" + controller,
            "controller.listener.names", "CONTROLLER",
            "controller.quorum.voters", "0@" + controller,
            "offsets.topic.replication.factor", "1",
            "offsets.topic.num.partitions", "1",
            "log.cleaner.dedupe.buffer.size", "2097152",
            // Trimmed segments stay until the first such check.
            "log.initial.task.delay.ms", "3600000"));
    server = new KafkaRaftServer(KafkaConfig.fromProps(settings, false), Time.SYSTEM);
    server.startup();
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
  }
}
