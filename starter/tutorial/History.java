import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates the tutorial's topic on the given brokers, and fills it with a day of payments. */
public final class History {
  private static final String TOPIC = "payments";
  private static final int PAYMENTS = 1_000;
  private static final long GAP_MS = Duration.ofDays(1).toMillis() / PAYMENTS;

  public static void main(String[] args) throws Exception {
    Map<String, Object> brokers = Map.of("bootstrap.servers", args[0]);
    try (Admin admin = Admin.create(brokers)) {
      var topic = new NewTopic(TOPIC, Optional.of(4), Optional.empty());
      admin.createTopics(List.of(topic)).all().get();
      produce(args[0]);

      // The history keeps its own times. From here on, the brokers stamp each record.
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
      var setting = new ConfigEntry("message.timestamp.type", "LogAppendTime");
      var change = new AlterConfigOp(setting, AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    }
    System.out.println("Wrote " + PAYMENTS + " payments.");
  }

  private static void produce(String brokers) throws Exception {
    // A new partition may refuse a first request and take a second, and then never takes the first.
    Map<String, Object> settings =
        Map.of("bootstrap.servers", brokers, "max.in.flight.requests.per.connection", 1);
    long nowMs = System.currentTimeMillis();
    List<Future<?>> sent = new ArrayList<>();
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (int id = 1; id <= PAYMENTS; id++) {
        long timeMs = nowMs - (PAYMENTS - id) * GAP_MS;
        String card = Integer.toString(cardOf(id));
        int cents = 500 + id * 37 % 90 * 100;
        String json = "{\"id\":" + id + ",\"card\":" + card + ",\"cents\":" + cents + "}";
        sent.add(producer.send(new ProducerRecord<>(TOPIC, null, timeMs, card, json)));
      }
    }
    for (Future<?> each : sent) {
      each.get();
    }
  }

  /** Card 666 was used eight times in a row half a day ago, and card 4242 five times just now. */
  private static int cardOf(int id) {
    if (id > 500 && id <= 508) {
      return 666;
    }
    return id > PAYMENTS - 5 ? 4242 : id % 100;
  }
}
