import java.io.FileReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** What kcat cannot do, on Kafka's own Java client: SETTINGS VERB TOPIC [ARGUMENT]... */
public final class KafkaUser {
  public static void main(String[] args) throws Exception {
    Properties settings = new Properties();
    settings.load(new FileReader(args[0]));
    TopicPartition first = new TopicPartition(args[2], 0);
    if (args[1].equals("follow")) {
      follow(settings, first);
    }
    if (args[1].equals("mirror")) {
      mirror(settings, args[2], args[3], List.of(args).subList(4, args.length));
      return;
    }
    try (Admin admin = Admin.create(settings)) {
      administer(admin, args[1], first, List.of(args).subList(3, args.length));
    }
  }

  private static void administer(Admin admin, String verb, TopicPartition first, List<String> args)
      throws Exception {
    String topic = first.topic();
    switch (verb) {
      case "create" -> {
        NewTopic wanted =
            new NewTopic(topic, Integer.parseInt(args.get(0)), Short.parseShort(args.get(1)));
        Map<String, String> configs =
            args.stream()
                .skip(2)
                .map(pair -> pair.split("="))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        admin.createTopics(List.of(wanted.configs(configs))).all().get();
      }
      case "delete" -> admin.deleteTopics(List.of(topic)).all().get();
      case "widen" -> {
        NewPartitions count = NewPartitions.increaseTo(Integer.parseInt(args.get(0)));
        admin.createPartitions(Map.of(topic, count)).all().get();
      }
      case "purge" ->
          admin.deleteRecords(Map.of(first, RecordsToDelete.beforeOffset(-1))).all().get();
      case "commit" -> {
        OffsetAndMetadata offset = new OffsetAndMetadata(Long.parseLong(args.get(1)));
        admin.alterConsumerGroupOffsets(args.get(0), Map.of(first, offset)).all().get();
      }
      case "committed" -> {
        OffsetAndMetadata offset =
            admin.listConsumerGroupOffsets(args.get(0)).partitionsToOffsetAndMetadata().get().get(first);
        System.out.println(offset == null ? "none" : offset.offset());
      }
      default -> throw new IllegalArgumentException(verb);
    }
  }

  /**
   * Copies each range PARTITION:FROM:TO, without its end, and keeps partitions and timestamps as a
   * mirror does.
   */
  private static void mirror(Properties settings, String topic, String copy, List<String> ranges)
      throws Exception {
    var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    List<Future<?>> sent = new ArrayList<>();
    for (String range : ranges) {
      String[] parts = range.split(":");
      TopicPartition partition = new TopicPartition(topic, Integer.parseInt(parts[0]));
      long end = Long.parseLong(parts[2]);
      consumer.assign(List.of(partition));
      consumer.seek(partition, Long.parseLong(parts[1]));
      while (consumer.position(partition) < end) {
        for (var row : consumer.poll(Duration.ofMillis(100))) {
          if (row.offset() < end) {
            var same = new ProducerRecord<>(copy, row.partition(), row.timestamp(), row.key(), row.value());
            sent.add(producer.send(same));
          }
        }
      }
    }
    for (Future<?> answer : sent) {
      answer.get();
    }
  }

  /** Prints as the check's kcat does. It has Kafka's defaults, but asks for metadata more often. */
  private static void follow(Properties settings, TopicPartition first) {
    settings.put("metadata.max.age.ms", "2000");
    var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(first));
    consumer.seek(first, 0);
    while (true) {
      for (var row : consumer.poll(Duration.ofMillis(100))) {
        System.out.println("0 " + row.offset() + " " + row.timestamp() + " " + row.value());
      }
    }
  }
}
