package takt.engine.publish;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.GatherPlan.Sections;

/**
 * An owner's side of the {@link GatherPlan}. It passes sections to the pass that waits for them,
 * keeps those that come before their turn, and knows which gatherers have fallen silent. Used on
 * the loop.
 */
final class Gatherers {
  private final Scope scope;
  private final Messenger messenger;
  private final Relays relays;
  private final Supplier<GatherPlan> stage;
  private final long mostKeptBytes;
  private final Map<Long, Consumer<Sections>> passes = new HashMap<>();
  private final NavigableMap<Long, List<Sections>> kept = new TreeMap<>();
  private final Map<String, Long> silentUntilMs = new HashMap<>();
  private final Map<String, Long> answers = new HashMap<>();
  private final Map<Long, Long> passNumbers = new HashMap<>();
  private long passesBegun;
  private long keptBytes;
  private long firstWanted;

  Gatherers(Scope scope, Messenger messenger, Supplier<GatherPlan> stage, long mostKeptBytes) {
    this.scope = scope;
    this.messenger = messenger;
    this.stage = stage;
    this.mostKeptBytes = mostKeptBytes;
    relays = new Relays(scope, messenger);
  }

  GatherPlan stage() {
    return stage.get();
  }

  /** Returns whether the sections are kept for a pass that has yet to begin. */
  boolean heard(Route from, Sections sections) {
    long batch = sections.of().batch();
    if (sections.terms() != stage().terms() || sections.share() != stage().slot().share()) {
      return false;
    }
    silentUntilMs.remove(from.address());
    Consumer<Sections> pass = passes.get(batch);
    if (pass != null) {
      answers.merge(from.address(), from.via() == null ? 1L : 0L, Long::sum);
      pass.accept(sections);
      return false;
    }
    if (batch < firstWanted || keptBytes + sections.sizeBytes() > mostKeptBytes) {
      return false;
    }
    kept.computeIfAbsent(batch, first -> new ArrayList<>()).add(sections);
    keptBytes += sections.sizeBytes();
    return true;
  }

  /** Gives a pass the sections of its batch that have come, and those that come until it ends. */
  void begin(long batch, Consumer<Sections> pass) {
    passes.put(batch, pass);
    passNumbers.put(batch, ++passesBegun);
    for (Sections each : kept.getOrDefault(batch, List.of())) {
      keptBytes -= each.sizeBytes();
      pass.accept(each);
    }
    kept.remove(batch);
  }

  void end(long batch) {
    passes.remove(batch);
    passNumbers.remove(batch);
  }

  void forgetBefore(long batch) {
    firstWanted = batch;
    while (!kept.isEmpty() && kept.firstKey() < batch) {
      keptBytes -= kept.pollFirstEntry().getValue().stream().mapToLong(Sections::sizeBytes).sum();
    }
  }

  /**
   * @param again whether the direct way has given no answer
   */
  void ask(
      String gatherer,
      GatherPlan.Blocks of,
      long from,
      long records,
      int groupSize,
      boolean again) {
    GatherPlan now = stage();
    var ask =
        new GatherPlan.Ask(
            now.sink(),
            now.terms(),
            now.slot().share(),
            of,
            from,
            records,
            groupSize,
            passNumbers.getOrDefault(of.batch(), 0L));
    if (again && !gatherer.equals(messenger.address())) {
      relays.sendBothWays(gatherer, ask);
    } else {
      messenger.send(gatherer, ask);
    }
    // A gatherer's partner has mostly split the same blocks already.
    if (from == 0) {
      now.partnerAt(now.workers().indexOf(gatherer)).ifPresent(other -> messenger.send(other, ask));
    }
  }

  /**
   * How often a gatherer has sent sections that a pass was waiting for. Those that took a detour do
   * not count, since a direct request may be lost all the same.
   */
  long answersFrom(String gatherer) {
    return answers.getOrDefault(gatherer, 0L);
  }

  void gaveUpOn(String gatherer) {
    silentUntilMs.values().removeIf(untilMs -> untilMs <= scope.millis());
    silentUntilMs.put(gatherer, scope.millis() + PublishTuning.GATHERER_SHUNNED_MS);
  }

  boolean isSilent(String gatherer) {
    return scope.millis() < silentUntilMs.getOrDefault(gatherer, Long.MIN_VALUE);
  }
}
