package takt.sim.drill;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import takt.base.MessageCodec;
import takt.engine.shuffle.ShuffleFrame;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;
import takt.store.StoreMessages;

/** Counts what each worker sends in each second, by its cause. */
final class TrafficMeter {
  private static final int BUSIEST_SHOWN = 3;
  private static final int CAUSES_SHOWN = 6;

  private record Second(String worker, long number) {}

  private record Sent(long bytes, long messages) {
    static final Sent NOTHING = new Sent(0, 0);

    Sent plus(Sent other) {
      return new Sent(bytes + other.bytes, messages + other.messages);
    }
  }

  private final Simulation sim;
  private final Map<Second, Map<String, Sent>> counts = new HashMap<>();

  TrafficMeter(Simulation sim) {
    this.sim = sim;
    sim.network().tap(this::sent);
  }

  /** The mean worker's second since the last call, and the seconds with most bytes and messages. */
  List<String> take() {
    Map<String, Sent> all = new TreeMap<>();
    counts
        .values()
        .forEach(its -> its.forEach((cause, sent) -> all.merge(cause, sent, Sent::plus)));
    List<String> lines = new ArrayList<>();
    lines.add("a mean second: " + text(all, Math.max(1, counts.size())));
    lines.addAll(busiest(Comparator.comparingLong(Sent::bytes)));
    lines.addAll(busiest(Comparator.comparingLong(Sent::messages)));
    counts.clear();
    return lines;
  }

  private List<String> busiest(Comparator<Sent> order) {
    return counts.keySet().stream()
        .sorted(
            Comparator.<Second, Sent>comparing(each -> total(causesOf(each)), order.reversed())
                .thenComparing(Second::toString))
        .limit(BUSIEST_SHOWN)
        .map(each -> each.worker() + " at " + each.number() + " s: " + text(causesOf(each), 1))
        .toList();
  }

  private Map<String, Sent> causesOf(Second second) {
    return counts.computeIfAbsent(second, unused -> new TreeMap<>());
  }

  private void sent(SimMachine from, String to, byte[] message) {
    if (from.address().startsWith("w")) {
      causesOf(new Second(from.address(), sim.millis() / 1000))
          .merge(causeOf(message), new Sent(sim.scale().ofMessage(message), 1), Sent::plus);
    }
  }

  private static String causeOf(byte[] message) {
    Class<? extends Record> type = MessageCodec.typeOf(message);
    if (type == ShuffleFrame.class) {
      return MessageCodec.decode(ShuffleFrame.class, message).purpose();
    } else if (type == StoreMessages.Put.class) {
      return "put " + MessageCodec.decode(StoreMessages.Put.class, message).ref().id().kind();
    }
    return type.getName().substring(type.getPackageName().length() + 1);
  }

  private static Sent total(Map<String, Sent> causes) {
    return causes.values().stream().reduce(Sent.NOTHING, Sent::plus);
  }

  /** A message costs a rented machine as much as 80 kB do. */
  private static String text(Map<String, Sent> causes, int seconds) {
    return causes.entrySet().stream()
        .sorted(
            Comparator.comparingLong(
                each -> -each.getValue().bytes() - 80_000 * each.getValue().messages()))
        .limit(CAUSES_SHOWN)
        .map(each -> each.getKey() + " " + text(each.getValue(), seconds))
        .collect(Collectors.joining(", ", text(total(causes), seconds) + ": ", ""));
  }

  private static String text(Sent sent, int seconds) {
    return String.format(
        Locale.ROOT, "%.1f MB in %d", sent.bytes() / 1e6 / seconds, sent.messages() / seconds);
  }
}
