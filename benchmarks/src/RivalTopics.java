import java.util.*;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.errors.TopicExistsException;

/** Arguments: brokers, then 'prepare', 'delete TOPIC', or 'create PARTITIONS any|ID,ID,ID TOPIC...'. */
public final class RivalTopics {
  public static void main(String[] args) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
      switch (args[1]) {
        // This makes __transaction_state, on the brokers that are up.
        case "prepare" -> admin.fenceProducers(List.of("first")).all().get();
        case "delete" -> admin.deleteTopics(List.of(args[2])).all().get();
        default -> {
          for (int at = 4; at < args.length; at++) {
            create(admin, args[at], Integer.parseInt(args[2]), args[3]);
          }
        }
      }
    }
  }

  private static void create(Admin admin, String name, int partitions, String on) throws Exception {
    NewTopic topic =
        on.equals("any")
            ? new NewTopic(name, partitions, (short) 3)
            : new NewTopic(name, Map.of(0, Arrays.stream(on.split(",")).map(Integer::valueOf).toList()));
    topic.configs(Map.of("message.timestamp.before.max.ms", "3600000"));
    while (true) {
      try {
        admin.createTopics(List.of(topic)).all().get();
        return;
      } catch (ExecutionException e) {
        if (e.getCause() instanceof TopicExistsException) {
          return;
        }
        Thread.sleep(500);
      }
    }
  }
}
