package takt.kafka.source.retention;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import takt.kafka.Topics;
import takt.kafka.source.TopicIngest;
import takt.kafka.source.cuts.LostCuts;
import takt.kafka.source.cuts.OriginChoice;

/**
 * Removes what deleted jobs have left in Takt's consumer groups, where it would keep input from
 * being trimmed. Offsets that others have committed stay, and so does a trace of how far each topic
 * was cut, by which later jobs know of {@link LostCuts}. It needs nothing of a job but its id.
 */
public final class DeletedJobs {
  public static final String TRACE_PREFIX = "takt-reached-";

  /** Keeps two removals from overwriting each other's part of a trace. */
  private static final Object TRACES = new Object();

  private DeletedJobs() {}

  public static boolean isTrace(String group) {
    return group.startsWith(TRACE_PREFIX);
  }

  /**
   * @param keepsHolds whether their {@link InputHold}s stay
   */
  public static void forget(Topics topics, TopicIngest.Deletions deletions, boolean keepsHolds)
      throws IOException {
    var groups = Groups.all(topics);
    // Earlier releases wrote to users' groups too. Their applications go on from those offsets.
    groups.keySet().removeIf(group -> !Groups.hasOurPrefix(group));
    Set<Long> jobs = new HashSet<>();
    for (var group : groups.entrySet()) {
      for (OffsetAndMetadata at : group.getValue().values()) {
        jobOf(group.getKey(), at, groups.keySet()).ifPresent(jobs::add);
      }
    }
    Set<Long> deleted = deletions.among(jobs);
    for (var group : groups.entrySet()) {
      if (keepsHolds && InputHold.jobOf(group.getKey()).stream().anyMatch(deleted::contains)) {
        continue;
      }
      Map<TopicPartition, OffsetAndMetadata> left = new HashMap<>();
      for (var each : group.getValue().entrySet()) {
        if (jobOf(group.getKey(), each.getValue(), groups.keySet()).stream()
            .anyMatch(deleted::contains)) {
          left.put(each.getKey(), each.getValue());
        }
      }
      if (InputHold.jobOf(group.getKey()).isEmpty()) {
        trace(topics, left);
      }
      Groups.deleteOffsets(topics, group.getKey(), left.keySet());
    }
  }

  private static OptionalLong jobOf(String group, OffsetAndMetadata at, Set<String> groups)
      throws IOException {
    // A job's name can make its group look like one of Takt's own, as "hold-orders-2" does.
    OptionalLong shown = Groups.number(at, 0);
    if (shown.isPresent() && JobProgress.isUsualGroupOf(group, shown.getAsLong(), groups)) {
      return shown;
    }
    if (isTrace(group) || group.startsWith(OriginChoice.GROUP_PREFIX)) {
      return OptionalLong.empty();
    }
    OptionalLong holder = InputHold.jobOf(group);
    return holder.isPresent() ? holder : shown;
  }

  /** Each topic has a trace for each home of cuts, and one for jobs that store none. */
  private static void trace(Topics topics, Map<TopicPartition, OffsetAndMetadata> reached)
      throws IOException {
    Map<String, String> ids = new HashMap<>();
    Map<String, Map<TopicPartition, OffsetAndMetadata>> traces = new HashMap<>();
    for (var each : reached.entrySet()) {
      String topic = each.getKey().topic();
      if (each.getValue().offset() > 0 && !ids.containsKey(topic)) {
        ids.put(topic, topics.describe(topic).map(its -> its.topicId().toString()).orElse(""));
      }
      if (!ids.getOrDefault(topic, "").isEmpty()) {
        OptionalLong home = Groups.number(each.getValue(), 1);
        String name =
            TRACE_PREFIX + ids.get(topic) + (home.isEmpty() ? "" : "-" + home.getAsLong());
        traces.computeIfAbsent(name, unused -> new HashMap<>()).put(each.getKey(), each.getValue());
      }
    }
    synchronized (TRACES) {
      for (var trace : traces.entrySet()) {
        Map<TopicPartition, OffsetAndMetadata> further = trace.getValue();
        Groups.offsetsIfAllowed(topics, trace.getKey())
            .forEach(
                (partition, known) ->
                    further.computeIfPresent(
                        partition, (same, at) -> at.offset() > known.offset() ? at : null));
        if (!further.isEmpty()) {
          Groups.commitIfAllowed(topics, trace.getKey(), further);
        }
      }
    }
  }
}
