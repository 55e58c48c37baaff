package takt.kafka.source.ends;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;

/**
 * What a partition's brokers have said in one round of questions. The leader says where its log
 * ends, and each other copy that it has not taken the lead. Then no record beyond that end has a
 * stamp from before the earliest of their words. No I/O.
 */
final class EndProof {
  /**
   * One broker's answer.
   *
   * @param tickMs by its own clock, if it is one of Takt's; else negative
   * @param confirms false for one that has yet to hear of the leader
   */
  record Word(int broker, long askedAtMs, long tickMs, boolean confirms) {
    /** It stamps no further record before this time. */
    long untilMs() {
      return hasTick() ? Math.min(askedAtMs, tickMs) : askedAtMs;
    }

    boolean hasTick() {
      return tickMs >= 0;
    }

    long behindMs() {
      return askedAtMs - untilMs();
    }
  }

  private final Map<Integer, Word> words = new HashMap<>();

  void add(Word word) {
    words.put(word.broker(), word);
  }

  boolean has(Node broker) {
    return words.containsKey(broker.id());
  }

  boolean isConfirmedBy(Node broker) {
    Word word = words.get(broker.id());
    return word != null && word.confirms();
  }

  void clear() {
    words.clear();
  }

  /**
   * Whether the copies beside the leader have spoken. One that serves the brokers and no client
   * stays in sync for ever, so the others answer for it: they would know of its election.
   */
  boolean isConfirmedBy(List<Node> others, Predicate<Node> outOfReach) {
    return others.stream().allMatch(other -> has(other) || outOfReach.test(other))
        && (others.isEmpty() || others.stream().anyMatch(this::isConfirmedBy));
  }

  Word earliest() {
    return words.values().stream().min(Comparator.comparingLong(Word::untilMs)).orElseThrow();
  }

  /** Whether it holds however the brokers' clocks differ from the reader's. */
  boolean hasAllTicks() {
    return words.values().stream().allMatch(Word::hasTick);
  }
}
