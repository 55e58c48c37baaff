import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.taskexecutor.TaskExecutorResourceUtils;
import org.apache.flink.runtime.taskexecutor.TaskManagerRunner;

/** The settings of a Flink cluster on loopback, tuned for throughput, and a task manager's main. */
public final class FlinkNodes {
  static final String HOST = "127.0.0.1";
  static final int REST_PORT = Integer.getInteger("port") + 1;
  static final int CORES = Integer.getInteger("cores");
  static final int TASK_MANAGERS = 4;

  private FlinkNodes() {}

  public static void main(String[] args) {
    TaskManagerRunner.runTaskManagerProcessSecurely(
        TaskExecutorResourceUtils.adjustForLocalExecution(settings()));
  }

  static Configuration settings() {
    Map<String, String> all = new HashMap<>();
    for (String role : new String[] {"jobmanager", "taskmanager"}) {
      all.put(role + ".bind-host", HOST);
    }
    all.put("jobmanager.rpc.address", HOST);
    all.put("jobmanager.rpc.port", System.getProperty("port"));
    all.put("rest.address", HOST);
    all.put("rest.bind-address", HOST);
    all.put("rest.port", String.valueOf(REST_PORT));
    all.put("taskmanager.host", HOST);
    all.put("cluster.registration.error-delay", "200ms");
    all.put("restart-strategy.type", "none");

    all.put("taskmanager.numberOfTaskSlots", String.valueOf((CORES - 1) / TASK_MANAGERS + 1));
    all.put("taskmanager.memory.network.min", "512m");
    all.put("taskmanager.memory.network.max", "512m");
    all.put("pipeline.max-parallelism", String.valueOf(8 * CORES));
    all.put("pipeline.object-reuse", "true");

    Path checkpoints = Path.of(System.getProperty("java.io.tmpdir"), "checkpoints");
    all.put("state.backend.type", "hashmap");
    all.put("execution.checkpointing.mode", "EXACTLY_ONCE");
    all.put("execution.checkpointing.interval", "10s");
    all.put("execution.checkpointing.dir", checkpoints.toUri().toString());
    all.put("execution.checkpointing.checkpoints-after-tasks-finish", "false");
    return Configuration.fromMap(all);
  }
}
