import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/** Makes up 20 days of payments in a new topic, and writes their chargebacks to a file. */
public final class History {
  private record Payment(int id, long timeMs, int card, int cents, boolean fraud) {}

  private static final String TOPIC = "payments";
  private static final int CARDS = 100;
  private static final int PURCHASES = 1_000;
  private static final long GAP_MS = Duration.ofDays(20).toMillis() / PURCHASES;
  private static final long CHARGEBACK_AFTER_MS = Duration.ofDays(2).toMillis();

  public static void main(String[] args) throws Exception {
    List<Payment> payments = makeUp();
    Map<String, Object> brokers = Map.of("bootstrap.servers", args[0]);
    try (Admin admin = Admin.create(brokers)) {
      var topic =
          new NewTopic(TOPIC, Optional.of(2), Optional.empty())
              .configs(Map.of("retention.ms", "-1"));
      admin.createTopics(List.of(topic)).all().get();
      produce(args[0], payments);

      // The history keeps its own times. From here on, the brokers stamp each record.
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
      var setting = new ConfigEntry("message.timestamp.type", "LogAppendTime");
      var change = new AlterConfigOp(setting, AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    }
    List<String> chargebacks =
        payments.stream()
            .filter(Payment::fraud)
            .map(it -> "{\"id\":%s,\"time_ms\":%s}".formatted(it.id, it.timeMs + CHARGEBACK_AFTER_MS))
            .toList();
    Files.write(Path.of(args[1]), chargebacks);
    System.out.println(
        "Wrote " + payments.size() + " payments and " + chargebacks.size() + " chargebacks.");
  }

  /** Each card pays ten times, and a higher number pays more. Now and then a thief uses one. */
  private static List<Payment> makeUp() {
    Random random = new Random(1);
    long startMs = System.currentTimeMillis() - (PURCHASES + 3) * GAP_MS;
    List<Payment> all = new ArrayList<>();
    for (int i = 0; i < PURCHASES; i++) {
      long timeMs = startMs + i * GAP_MS;
      int card = i % CARDS;
      int cents = 500 + 60 * card + random.nextInt(500);
      all.add(new Payment(all.size() + 1, timeMs, card, cents, false));
      if (i % 50 == 49) {
        int stolen = 10 + random.nextInt(CARDS - 10);
        for (int minute = 1; minute <= 5; minute++) {
          int loot = 20_000 + random.nextInt(30_000);
          all.add(new Payment(all.size() + 1, timeMs + minute * 60_000L, stolen, loot, true));
        }
      }
    }
    return all;
  }

  private static void produce(String brokers, List<Payment> payments) throws Exception {
    // A new partition may refuse a first request and take a second, and then never takes the first.
    Map<String, Object> settings =
        Map.of("bootstrap.servers", brokers, "max.in.flight.requests.per.connection", 1);
    List<Future<?>> sent = new ArrayList<>();
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (Payment it : payments) {
        String json =
            "{\"id\":%s,\"time_ms\":%s,\"card\":%s,\"cents\":%s}"
                .formatted(it.id, it.timeMs, it.card, it.cents);
        sent.add(producer.send(new ProducerRecord<>(TOPIC, null, it.timeMs, "" + it.card, json)));
      }
    }
    for (Future<?> each : sent) {
      each.get();
    }
  }
}
