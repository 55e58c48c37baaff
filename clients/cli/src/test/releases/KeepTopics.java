import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;

/** Turns retention off for all topics of a broker, so that a test finds the same in any year. */
final class KeepTopics {
  public static void main(String[] arguments) throws Exception {
    var forEver = new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      for (String name : admin.listTopics().names().get()) {
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
        admin.incrementalAlterConfigs(Map.of(topic, List.of(forEver))).all().get();
      }
    }
  }
}
