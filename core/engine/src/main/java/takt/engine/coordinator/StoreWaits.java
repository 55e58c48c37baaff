package takt.engine.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import takt.base.Roster;
import takt.engine.coordinator.job.WaitCause;
import takt.engine.meta.Scope;
import takt.engine.protocol.WaitReasons;

/** Says why a request takes long while the leader stores blocks for it. */
public final class StoreWaits {
  /** Gives the callbacks of one request's puts, each of which ends the wait. */
  public final class Wait {
    private final String job;
    private final String what;
    private final Scope waiting = reign.scope().child();

    private Wait(String job, String what) {
      this.job = job;
      this.what = what;
    }

    public <T> Consumer<T> stored(Consumer<T> then) {
      return reign
          .scope()
          .guarded(
              result -> {
                end();
                then.accept(result);
              });
    }

    /** Workers drop the blocks of a revision that is past, and of a job that is gone. */
    public Runnable dropped(Consumer<IllegalArgumentException> refused) {
      return reign
          .scope()
          .guard(
              () -> {
                end();
                refused.accept(
                    new IllegalArgumentException(
                        "job " + job + " was upgraded or deleted meanwhile; try again"));
              });
    }

    private void end() {
      waiting.close();
      lasting.remove(this);
    }
  }

  private final Reign reign;
  private final Supplier<Roster> latestRoster;
  private final List<Wait> lasting = new ArrayList<>();

  StoreWaits(Reign reign, Supplier<Roster> latestRoster) {
    this.reign = reign;
    this.latestRoster = latestRoster;
  }

  /**
   * Begins a wait.
   *
   * @param job the name of a job, which need not exist yet
   * @param what a noun phrase
   */
  public Wait begin(String job, String what) {
    Wait wait = new Wait(job, what);
    wait.waiting.after(
        WaitReasons.LASTING_MS,
        () -> {
          lasting.add(wait);
          reign.context().events().add(ClusterView.Kind.JOB, job, sentence(wait));
        });
    return wait;
  }

  /** Sentences by the job's name. */
  Map<String, String> sentences() {
    Map<String, String> all = new TreeMap<>();
    lasting.forEach(wait -> all.putIfAbsent(wait.job, sentence(wait)));
    return all;
  }

  private String sentence(Wait wait) {
    return "A request waits for the workers to store %s. %s"
        .formatted(
            wait.what,
            latestRoster.get().lacksSecondHost()
                ? "Only one host has workers up, and that needs two: " + WaitCause.REGAIN_HOST
                : WaitCause.CHECK_WORKERS);
  }
}
