package takt.engine.recompute;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.engine.job.Findings;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.RecomputeTuning;
import takt.engine.recompute.TrialMessages.Asked;
import takt.engine.recompute.TrialMessages.Found;

/** The trials that this worker leads, one at a time, for as long as a coordinator asks. */
final class Trials {
  private static final class Entry {
    final Asked asked;
    Messenger.Route from;
    long askedAtMs;
    @Nullable TrialRun run;
    @Nullable Findings findings;

    Entry(Asked asked, Messenger.Route from) {
      this.asked = asked;
      this.from = from;
    }
  }

  private final RecomputeContext context;
  private final RecomputeParts parts;
  private final Scope scope;

  /** By question. Each is an open request of a client, or was one a moment ago. */
  private final Map<Long, Entry> entries = new LinkedHashMap<>();

  Trials(RecomputeContext context, RecomputeParts parts) {
    this.context = context;
    this.parts = parts;
    scope = new Scope(context.world());
    context.messenger().on(Asked.class, this::asked);
  }

  void heard(RecomputeMessages.Answer answer) {
    entries.values().stream()
        .map(entry -> entry.run)
        .filter(run -> run != null)
        .findAny()
        .ifPresent(run -> run.heard(answer));
  }

  private void asked(Messenger.Route from, Asked asked) {
    if (context.seat() < 0) {
      return;
    }
    if (entries.putIfAbsent(asked.question(), new Entry(asked, from)) == null) {
      forgetLater(asked.question());
    }
    Entry entry = requireNonNull(entries.get(asked.question()));
    entry.from = from;
    entry.askedAtMs = scope.millis();
    if (entry.findings != null) {
      context.messenger().send(from, new Found(asked.question(), entry.findings));
    } else if (entries.values().stream().allMatch(each -> each.run == null)) {
      entry.run = new TrialRun(context, parts, entry.asked, findings -> ended(entry, findings));
    }
  }

  private void ended(Entry entry, Findings findings) {
    entry.run = null;
    entry.findings = findings;
    context.messenger().send(entry.from, new Found(entry.asked.question(), findings));
  }

  private void forgetLater(long question) {
    scope.after(
        Intervals.SLOW_LOOK_MS,
        () -> {
          Entry entry = requireNonNull(entries.get(question));
          if (scope.millis() - entry.askedAtMs < RecomputeTuning.SILENT_MS) {
            forgetLater(question);
            return;
          }
          entries.remove(question);
          if (entry.run != null) {
            entry.run.close();
          }
        });
  }
}
