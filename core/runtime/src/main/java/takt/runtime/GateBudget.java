package takt.runtime;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds broken code that too few records reach to use up the {@link ErrorBudget}. Each {@link
 * takt.runtime.exec.RecordGate} has a debt of its own, which only the records that pass it pay off.
 *
 * <p>One record in ten may be struck there, with ten to spare. After a union, each way that leads
 * to it has its own debts, up to 64 ways. The debts start anew with an upgrade, and when a failed
 * job is resumed.
 */
public final class GateBudget {
  private static final long ONE_IN = 10;
  private static final long SPARE_RECORDS = 10;
  private static final long MAX_OVERLAP = 1 << 24;

  /**
   * What is stored of a gate that has a debt or that counts timers or windows, and of a stage's
   * widest fan-out.
   *
   * @param overlap the greatest {@link Errors.Tally#overlap} since it was last without debt
   * @param fired how many timers or windows there have been
   * @param threw how many of those were struck
   */
  public record Balance(int gate, long debt, int overlap, long fired, long threw) {}

  private final Map<Integer, Balance> balances = new TreeMap<>();
  private String example = "The output rejects has them";

  public GateBudget() {
    this(List.of());
  }

  public GateBudget(List<Balance> stored) {
    stored.forEach(balance -> balances.put(balance.gate, balance));
  }

  public List<Balance> balances() {
    return List.copyOf(balances.values());
  }

  /** Those that outlast a fresh start, as the windows and timers that they explain do. */
  public static List<Balance> fanOuts(List<Balance> all) {
    return all.stream().filter(balance -> Errors.Tally.Kind.FAN_OUT.has(balance.gate)).toList();
  }

  /**
   * Notes the next batch's fan-outs, and gives its errors as all budgets must take them. A window
   * does not tell which record has spoilt it, so one record is taken to explain as many as any has
   * ever reached.
   */
  public Errors allowingForFanOut(Errors errors) {
    for (Errors.Tally tally : errors.gates()) {
      if (tally.is(Errors.Tally.Kind.FAN_OUT)) {
        balances.merge(
            tally.gate(),
            new Balance(tally.gate(), 0, tally.overlap(), 0, 0),
            (known, seen) -> known.overlap >= seen.overlap ? known : seen);
      }
    }
    return errors.count() == 0
        ? errors
        : new Errors(
            errors.firings(),
            errors.count(),
            errors.origins(),
            errors.example(),
            errors.gates().stream().map(this::widened).toList());
  }

  private Errors.Tally widened(Errors.Tally tally) {
    if (tally.struck() == 0) {
      return tally;
    }
    long overlap = tally.overlap();
    for (Balance stage : fanOuts(balances())) {
      if (Errors.Tally.Kind.stageOf(stage.gate) <= Errors.Tally.Kind.stageOf(tally.gate())) {
        overlap = Math.min(MAX_OVERLAP, overlap * stage.overlap);
      }
    }
    return new Errors.Tally(tally.gate(), tally.passed(), tally.struck(), (int) overlap);
  }

  /** Takes the next batch's errors, and says whether a debt is now too high. */
  public boolean isExceededAfter(Errors errors) {
    boolean exceeded = false;
    example = errors.count() > 0 ? errors.example() : example;
    for (Errors.Tally tally : errors.gates()) {
      if (tally.is(Errors.Tally.Kind.RECORDS) || tally.is(Errors.Tally.Kind.FIRINGS)) {
        Balance next = after(tally, errors);
        if (next.debt > 0 || next.fired > 0) {
          balances.put(next.gate, next);
        } else {
          balances.remove(next.gate);
        }
        // One poison record may strike each window that it lies in.
        exceeded |= next.debt > (ONE_IN - 1) * (SPARE_RECORDS + next.overlap - 1);
      }
    }
    return exceeded;
  }

  private Balance after(Errors.Tally tally, Errors errors) {
    Balance before = balances.getOrDefault(tally.gate(), new Balance(tally.gate(), 0, 1, 0, 0));
    long struck = Math.min(tally.struck(), errors.records());
    long sound = tally.passed() - tally.struck();
    long debt = Math.max(0, before.debt + (ONE_IN - 1) * struck - sound);
    boolean fires = tally.is(Errors.Tally.Kind.FIRINGS);
    return new Balance(
        tally.gate(),
        debt,
        debt == 0 ? 1 : Math.max(before.overlap, tally.overlap()),
        before.fired + (fires ? tally.passed() : 0),
        before.threw + (fires ? tally.struck() : 0));
  }

  /**
   * The start of a message if a step's timers or windows have all thrown, and were more than one
   * record explains. They may have been too few to use up a budget.
   */
  public Optional<String> complaintAtEnd() {
    return balances.values().stream()
        .filter(all -> all.threw > all.overlap && all.threw >= all.fired)
        .findAny()
        .map(all -> "exceptions struck every timer or window of a step. " + example);
  }

  /** The start of a message for the user. */
  public static String complaint(Errors errors) {
    return "exceptions struck more than 1 in %d of the records that reach a step. %s"
        .formatted(ONE_IN, errors.example());
  }
}
