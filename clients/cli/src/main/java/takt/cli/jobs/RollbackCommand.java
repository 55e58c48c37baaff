package takt.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.JobHistory;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.job.Promotion;
import takt.runtime.Drops;

/** {@code takt rollback}. */
@Command(
    name = "rollback",
    description = {
      "Goes on with the code and options of an earlier revision, keeping the state and all output.",
      "As in an upgrade, what only the later code has must be named with --drop."
    })
public final class RollbackCommand extends JobCommand {
  @Option(
      names = "--to",
      paramLabel = "REVISION",
      description = "By default, the one that the last upgrade has replaced.")
  @Nullable Integer to;

  @Option(
      names = "--drop",
      paramLabel = "NAME",
      description =
          "A STATE, STATE.FIELD, OUTPUT or PARAMETER that only the later code has, and that is to be lost. May be repeated.")
  List<String> drops = new ArrayList<>();

  @Override
  void run(TaktClient client) {
    JobRecord seen;
    Code code;
    byte[] jar;
    try (JobHistory history = client.history(name, this::notice)) {
      seen = history.job();
      code = choose(seen, to);
      requireStrict(seen, code);
      requireNamedLosses(seen, code, drops);
      jar = history.jar(code);
    }
    Map<String, String> options = new TreeMap<>(code.options());
    // Going back to that revision's options is what was asked for, and loses no data.
    List<String> dropped = new ArrayList<>(drops);
    dropped.add(Drops.OPTIONS);
    options.put(Drops.OPTION, String.join(",", dropped));
    JobStatus job = client.upgrade(seen, code.name(), jar, options);
    tell("%s: %s, with the code of revision %d".formatted(name, job.stateName(), code.revision()));
  }

  /**
   * The job has gone on from its shadow's state, so the earlier code does not find what only it
   * had. The upgrade itself would let that begin empty unasked.
   */
  static void requireNamedLosses(JobRecord job, Code code, List<String> drops) {
    Set<String> lost = new TreeSet<>();
    Set<String> empty = new TreeSet<>();
    String shadow = "";
    for (Promotion promotion : job.spec().promotions()) {
      if (promotion.revision() > code.revision()) {
        shadow = promotion.shadowName();
        promotion.endedStates().stream().filter(name -> !lost.remove(name)).forEach(empty::add);
        promotion.addedStates().stream().filter(name -> !empty.contains(name)).forEach(lost::add);
      }
    }
    List<String> all = Stream.concat(lost.stream(), empty.stream()).toList();
    if (!drops.containsAll(all) && !drops.contains("*")) {
      throw new TaktException(
          "job '%s' has had the state of its shadow %s since revision %d, and keeps what both codes have.%s%s To go back all the same, add %s"
              .formatted(
                  job.spec().name(),
                  shadow,
                  code.revision(),
                  lost.isEmpty()
                      ? ""
                      : " A rollback would lose "
                          + lost
                          + ", which only a new shadow can make again from history.",
                  empty.isEmpty()
                      ? ""
                      : " The promotion has ended " + empty + ", which would begin empty.",
                  all.stream().map(name -> "--drop " + name).collect(Collectors.joining(" "))));
    }
  }

  /** Its jar would get the strict rules, which is no way back. */
  static void requireStrict(JobRecord job, Code code) {
    if (code.isTolerant()) {
      throw new TaktException(
          "job '%s' ran revision %d under the tolerant rules of an earlier release, which no code gets any more. Rebuild %s with its libraries, and give it to 'takt upgrade'"
              .formatted(job.spec().name(), code.revision(), code.name()));
    }
  }

  /** Looks past the revisions that Takt has made of this code, since they are no way back. */
  private static int firstRevisionOf(Code latest, List<Code> earlier) {
    Code first = latest;
    for (int i = earlier.size() - 1; i >= 0 && first.renews(earlier.get(i)); i--) {
      first = earlier.get(i);
    }
    return first.revision();
  }

  /** An accepted replay also leaves a gap, but of code that is kept. */
  private static boolean hasLostAWaitingUpgrade(JobRecord job) {
    Code latest = job.latestCode();
    return job.displaced() == null
        && latest.revision() > job.spec().code().revision() + 1
        && !latest.acceptsReplay();
  }

  static Code choose(JobRecord job, @Nullable Integer to) {
    List<Code> earlier = new ArrayList<>(job.earlierCode());
    if (job.upgrade() != null) {
      earlier.add(job.spec().code());
    }
    Optional.ofNullable(job.displaced()).ifPresent(earlier::add);
    int current = firstRevisionOf(job.latestCode(), earlier);
    return earlier.stream()
        .filter(code -> to == null ? code.revision() < current : to == code.revision())
        .filter(code -> to != null || !hasLostAWaitingUpgrade(job))
        .reduce((older, newer) -> newer)
        .orElseThrow(
            () ->
                new TaktException(
                    "job '%s' cannot go back to that; its earlier revisions are %s. Name one with --to, or give 'takt upgrade' the code"
                        .formatted(
                            job.spec().name(), earlier.stream().map(Code::revision).toList())));
  }
}
