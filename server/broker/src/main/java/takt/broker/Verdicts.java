package takt.broker;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.metadata.BrokerRegistration;
import org.jspecify.annotations.Nullable;

/**
 * Which followers the leaders have found slow. Each verdict is the name of one of the {@link
 * ClusterFacts}, which only its judge writes. So all brokers know them, also after a restart.
 */
record Verdicts(List<Verdict> all) {
  private static final Pattern NAME =
      Pattern.compile("takt\\.slow\\.(\\d{1,9})\\.(\\d{1,18})\\.by\\.(\\d{1,9})");

  /**
   * @param epoch of the slow broker's registration, so that it begins anew when it is restarted
   */
  record Verdict(int broker, long epoch, int judge) {
    String name() {
      return "takt.slow." + broker + "." + epoch + ".by." + judge;
    }
  }

  static Verdicts of(ClusterFacts facts) {
    return new Verdicts(
        facts.settings().keySet().stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .map(
                name ->
                    new Verdict(
                        Integer.parseInt(name.group(1)),
                        Long.parseLong(name.group(2)),
                        Integer.parseInt(name.group(3))))
            .toList());
  }

  /**
   * The brokers that are to sit out. A judge that is away does not count, since it cannot lift its
   * verdict. Nor does one against which there are more verdicts, since a slow leader misjudges.
   */
  Set<Integer> sitters(IntFunction<@Nullable BrokerRegistration> brokers) {
    List<Verdict> valid = all.stream().filter(each -> isValid(each, brokers)).toList();
    Map<Integer, Long> against = valid.stream().collect(groupingBy(Verdict::broker, counting()));
    return valid.stream()
        .filter(
            each -> {
              long lead =
                  against.getOrDefault(each.broker, 0L) - against.getOrDefault(each.judge, 0L);
              return lead > 0 || (lead == 0 && each.broker > each.judge);
            })
        .map(Verdict::broker)
        .collect(toUnmodifiableSet());
  }

  private static boolean isValid(
      Verdict verdict, IntFunction<@Nullable BrokerRegistration> brokers) {
    BrokerRegistration judge = brokers.apply(verdict.judge);
    BrokerRegistration slow = brokers.apply(verdict.broker);
    return judge != null && !judge.fenced() && slow != null && slow.epoch() == verdict.epoch;
  }
}
