package takt.engine.publish;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import takt.base.Strand;
import takt.engine.policy.PublishTuning;

/**
 * Finds the calls of a sink that do not end. It counts its own looks, and not the time, so a frozen
 * process blames no sink. Used on the loop.
 */
final class CallWatch {
  private record Task(Strand strand, long id) {}

  /** How many looks each task or awaited answer has lasted, the oldest first. */
  private final Map<Object, Long> looks = new LinkedHashMap<>();

  private long patience = PublishTuning.HUNG_CALL_LOOKS;

  /** The most looks that a call has lasted which then ended. */
  private long longestEnded;

  private long listedBefore;

  /** Returns the call that lasts, as a noun phrase; empty if none does. */
  String look(List<Strand> strands, List<Object> awaited) {
    List<Object> open = new ArrayList<>();
    for (Strand strand : strands) {
      long id = strand.task();
      if (id != 0) {
        open.add(new Task(strand, id));
      }
    }
    open.addAll(awaited);
    Map<Object, Long> ended = new LinkedHashMap<>(looks);
    for (Object call : open) {
      ended.remove(call);
      looks.merge(call, 1L, Long::sum);
    }
    ended.forEach(
        (call, lasted) -> {
          looks.remove(call);
          longestEnded = Math.max(longestEnded, lasted);
        });
    if (longest() < PublishTuning.SLOW_CALL_LOOKS) {
      return "";
    }
    String place =
        looks.keySet().iterator().next() instanceof Task task ? task.strand().placeInJob() : "";
    return "the sink, which does not answer" + (place.isEmpty() ? "" : " in " + place);
  }

  /** Interrupts the calls if one has lasted too long, and says so. The next get twice as long. */
  boolean givesUp() {
    if (longest() <= patience) {
      return false;
    }
    for (Object call : looks.keySet()) {
      if (call instanceof Task task) {
        task.strand().interrupt(task.id());
      }
    }
    looks.clear();
    patience *= 2;
    return true;
  }

  /**
   * A sink that moves needs only as much patience as its slowest call has shown. Only a newly
   * listed batch shows that, since a publisher that starts again repeats its earlier steps.
   */
  void listedBefore(long batch) {
    if (batch > listedBefore) {
      listedBefore = batch;
      patience = Math.max(PublishTuning.HUNG_CALL_LOOKS, 2 * longestEnded);
    }
  }

  private long longest() {
    return looks.isEmpty() ? 0 : looks.values().iterator().next();
  }
}
