package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import takt.api.Job;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.sim.scenario.Revised.Kept;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;

/**
 * Gives commands to a {@link Revised} job as the client does, and works out the rows that they
 * should lead to. From the job's record it takes only the order of the commands, and their batches.
 */
final class Operator implements Workload {
  static final String JOB = "job0";

  /** An upgrade, or else a value of the parameter. */
  static final class Command {
    Revised code;
    long value;
    boolean answered;
    Object answer;
    Throwable refusal;
  }

  private final Trial trial;
  private final Map<Long, Command> commands = new LinkedHashMap<>();
  private final Map<Long, Long> counts = new HashMap<>();
  private final Map<Long, Long> extras = new HashMap<>();
  private long revision;
  private Revised code = Revised.FIRST;

  Operator(Trial trial) {
    this.trial = trial;
    Revised.loadIn(trial);
  }

  Command upgrade(Revised to, String drops) {
    return upgrade(to, drops, "");
  }

  Command upgrade(Revised to, String drops, String note) {
    Command command = give(admin -> admin.upgrade(JOB, JOB, new byte[0], to.options(drops, note)));
    command.code = to;
    return command;
  }

  Command set(long value) {
    Command command = give(admin -> admin.setParameter(JOB, "factor", "" + value));
    command.value = value;
    return command;
  }

  /** Runs until a command has its answer. */
  Command await(Command command) {
    trial.await(() -> command.answered, Trial.PATIENCE_MS, () -> "a command has no answer");
    return command;
  }

  /** Checks that just the granted commands were made, each once, and gives how many they are. */
  int requireEachMadeOnce() {
    List.copyOf(commands.values()).forEach(this::await);
    JobRecord job = trial.cluster().job(JOB);
    List<Long> granted = new ArrayList<>(commands.keySet());
    granted.removeIf(token -> commands.get(token).refusal != null);
    assertThat(job.changes().stream().map(JobRecord.Change::token))
        .containsExactlyInAnyOrderElementsOf(granted);
    long upgrades = 0;
    for (JobRecord.Change change : job.changes()) {
      Command command = commands.get(change.token());
      upgrades += command.code != null ? 1 : 0;
      assertThat(change.result())
          .isEqualTo(command.code != null ? (Object) upgrades : command.answer);
    }
    assertThat(job.latestCode().revision()).isEqualTo(upgrades);
    return granted.size();
  }

  private Command give(Function<Admin, CompletableFuture<?>> request) {
    ChangeToken token = ChangeToken.of("command " + commands.size());
    Command command = new Command();
    commands.put(token.hash(), command);
    send(command, admin -> request.apply(admin.once(token)).thenApply(answer -> answer));
    return command;
  }

  private void send(Command command, Function<Admin, CompletableFuture<Object>> request) {
    trial
        .cluster()
        .ask(
            request,
            (answer, failure) -> {
              if (failure instanceof NotLeaderException) {
                trial.sim().after(100, () -> send(command, request));
              } else {
                command.answered = true;
                command.answer = answer;
                command.refusal = failure;
              }
            });
  }

  @Override
  public Job job() {
    return Revised.JOB;
  }

  @Override
  public Record decode(long bits) {
    return new Revised.Key(bits);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return (batch, records, parameters) -> {
      long factor = advanceTo(batch);
      return records.stream().map(record -> row(record.bits(), factor)).toList();
    };
  }

  /** Goes through every upgrade up to a batch's, and gives the parameter's value in it. */
  private long advanceTo(long batch) {
    JobRecord job = trial.cluster().job(JOB);
    long running =
        job.spec().predecessors().stream()
            .filter(earlier -> earlier.lastBatch() >= batch)
            .map(JobSpec.Predecessor::code)
            .findFirst()
            .orElse(job.spec().code())
            .revision();
    long factor = 1;
    for (JobRecord.Change change : job.changes()) {
      Command command = commands.get(change.token());
      if (command.code == null) {
        factor = change.result() <= batch ? command.value : factor;
      } else if (change.result() <= running) {
        factor = command.code.most() == 0 ? 1 : factor;
        if (change.result() > revision) {
          revision = change.result();
          takeOver(command.code);
        }
      }
    }
    return factor;
  }

  private void takeOver(Revised next) {
    code = next;
    if (next.kept() == Kept.NOTHING) {
      counts.clear();
    }
    if (next.kept() != Kept.COUNT_AND_EXTRA) {
      extras.clear();
    }
  }

  private Row row(long bits, long factor) {
    long key = Math.floorMod(bits, Revised.KEYS);
    long n = code.kept() == Kept.NOTHING ? 0 : counts.merge(key, 1L, Long::sum);
    long extra = code.kept() == Kept.COUNT_AND_EXTRA ? extras.merge(key, 1L, Long::sum) : 0;
    return Row.of("out", n, extra, factor, (long) code.tag());
  }
}
