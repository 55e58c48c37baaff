package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.base.Messenger;
import takt.base.Roster;
import takt.base.World;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.log.KeyRead;
import takt.engine.log.KeyReader;
import takt.engine.meta.Scope;
import takt.runtime.Programs;
import takt.runtime.state.KeyLookup;
import takt.sim.check.CommitJudge;
import takt.sim.workload.Row;
import takt.sim.workload.Traced;

/**
 * A client that reads the keys of a {@link Traced} job without a pause. Each answer must be what
 * the committed rows say of its batch, which must be no older than the last commit before the
 * question.
 */
final class KeyProbe {
  /** How long each answer took. */
  final List<Long> waitsMs = new ArrayList<>();

  int unanswered;

  private final Trial trial;
  private final CommitJudge ledger;
  private final int keys;
  private final TreeMap<Long, Map<String, Object>> ranksAfter =
      new TreeMap<>(Map.of(-1L, Map.of()));

  KeyProbe(Trial trial, Owner owner) {
    this.trial = trial;
    ledger = owner.ledger();
    keys = ((Traced) owner.job().workload()).keys();
    ledger.onCommit(this::note);
    trial
        .cluster()
        .add("probe", "probe", world -> ask(world, new KeyReader(world, new Messenger(world))));
  }

  private void note(CommitJudge.Commit commit) {
    Map<String, Object> ranks = new HashMap<>(ranksAfter.lastEntry().getValue());
    for (Row row : commit.rows()) {
      if (row.output().equals("ranked")) {
        ranks.put((String) row.values().get(0), row.values().get(3));
      }
    }
    ranksAfter.put(commit.manifest().batch(), ranks);
  }

  private void ask(World world, KeyReader reader) {
    Runnable again =
        () -> new Scope(world).after(1 + world.random().nextInt(60), () -> ask(world, reader));
    JobRecord job = ledger.record();
    if (job == null || !job.state().isActive() || ledger.head().committed() < 0) {
      again.run();
      return;
    }
    Code code = job.spec().code();
    String key = "" + world.random().nextInt(keys + 1);
    KeyLookup lookup = Programs.lookup(code.shape(), code.dropCounts(), Traced.RANKS, key);
    int group = lookup.group(job.spec().settings().keyGroups());
    long seen = ledger.head().committed();
    long askedMs = trial.sim().millis();
    reader.read(
        new KeyRead.Query(job.id(), code.revision(), Traced.RANKS, group, lookup.key(), seen),
        trial.cluster().roster().members().stream().map(Roster.Member::address).toList(),
        answer -> {
          if (answer == null) {
            unanswered++;
          } else {
            lookup.accept(answer.entries());
            assertThat(answer.batch()).isBetween(seen, ledger.head().committed());
            assertThat(lookup.result(answer.batch(), 100))
                .as("key %s after batch %d", key, answer.batch())
                .isEqualTo(ranksAfter.floorEntry(answer.batch()).getValue().get(key));
            waitsMs.add(trial.sim().millis() - askedMs);
          }
          again.run();
        });
  }
}
