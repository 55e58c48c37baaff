package takt.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import takt.base.Messenger;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.engine.meta.Leader;
import takt.engine.meta.Scope;
import takt.engine.meta.StandstillMessages;
import takt.engine.meta.StandstillMessages.StandstillsAre;

/** Asks the leading coordinator why jobs stand still. */
final class Standstills {
  private static final long SILENCE_MS = 1500;
  private static final long RESEND_MS = 250;

  /**
   * What the leader said.
   *
   * @param sentences by the job's name; empty if no leader has answered
   */
  record Answer(
      Optional<Map<String, String>> sentences, Map<String, StandstillsAre.Running> running) {
    static final Answer NONE = new Answer(Optional.empty(), Map.of());

    JobStatus statusOf(JobRecord job, Head head, String silentSource, Optional<Archived> archived) {
      return JobStatus.of(
          job,
          head,
          sentences
              .map(all -> all.getOrDefault(job.spec().name(), ""))
              .orElseGet(() -> withoutLeader(job, head)),
          silentSource,
          archived,
          running.getOrDefault(job.spec().name(), StandstillsAre.Running.UNKNOWN));
    }

    /** See {@link TaktClient#waitingFor}. */
    String about(String job) {
      if (sentences.isEmpty()) {
        return "No leading coordinator answers. Check with 'takt status' that a coordinator runs.";
      }
      return new TreeMap<>(sentences.get())
          .entrySet().stream()
              .filter(one -> job.isEmpty() || one.getKey().equals(job))
              .map(one -> one.getKey() + ": " + one.getValue())
              .findFirst()
              .orElse("");
    }

    /** Workers go on for a while by the plans that they have. */
    private static String withoutLeader(JobRecord job, Head head) {
      boolean onTime =
          job.hasSchedule()
              && !job.isBehind(
                  head.committed(), System.currentTimeMillis() - StandstillMessages.LASTING_MS);
      return onTime || !job.state().isActive()
          ? ""
          : "The job waits for a leading coordinator, since batch %d. Check that a coordinator runs, and can reach the metastore."
              .formatted(head.shownCommitted(job.mode()) + 1);
    }
  }

  private final World world;
  private final Messenger messenger;
  private final Breakdown breakdown;
  private final Map<Long, CompletableFuture<Answer>> open = new HashMap<>();
  private long questions;

  /** Made on the loop. */
  Standstills(World world, Messenger messenger, Breakdown breakdown) {
    this.world = world;
    this.messenger = messenger;
    this.breakdown = breakdown;
    messenger.on(
        StandstillMessages.StandstillsAre.class, (from, m) -> settle(m.question(), answerOf(m)));
  }

  /** Answers within two seconds. May be called on any thread. */
  CompletableFuture<Answer> ask(Optional<Leader> leader) {
    if (leader.isEmpty()) {
      return CompletableFuture.completedFuture(Answer.NONE);
    }
    CompletableFuture<Answer> answer = breakdown.guard(new CompletableFuture<>());
    Scope scope = new Scope(world);
    scope.execute(
        () -> {
          long question = questions++;
          open.put(question, answer);
          send(scope, leader.get().coordinator().address(), question);
          scope.after(SILENCE_MS, () -> settle(question, Answer.NONE));
        });
    return answer;
  }

  private void send(Scope scope, String address, long question) {
    if (open.containsKey(question)) {
      messenger.send(address, new StandstillMessages.StandstillsAsked(question));
      scope.after(RESEND_MS, () -> send(scope, address, question));
    }
  }

  private void settle(long question, Answer heard) {
    CompletableFuture<Answer> answer = open.remove(question);
    if (answer != null) {
      answer.complete(heard);
    }
  }

  private static Answer answerOf(StandstillsAre message) {
    return new Answer(
        Optional.of(
            message.jobs().stream()
                .collect(Collectors.toMap(StandstillsAre.Job::name, StandstillsAre.Job::why))),
        message.running().stream()
            .collect(Collectors.toMap(StandstillsAre.Running::name, job -> job)));
  }
}
