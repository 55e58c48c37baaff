package takt.sim.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import takt.api.connector.Logs.Entry;
import takt.api.connector.WholeBatch;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;

/**
 * Sees each entry of a sink at the instants it is durable and served, and holds it against the
 * commits. A log must have its part of a batch in the order in which the job's plain loop made the
 * rows.
 */
final class SinkCheck {
  boolean ordersAcrossLogs = true;

  private final String job;
  private final List<String> outputs;
  private final List<List<Entry>> logs = new ArrayList<>();

  /** The committed rows that have not shown yet, by their batch as users count them. */
  private final NavigableMap<Long, Map<String, Integer>> owed = new TreeMap<>();

  /** For each batch that is owed, the turns in which the plain loop made each row. */
  private final Map<Long, Map<String, NavigableSet<Long>>> turns = new HashMap<>();

  /** For each log, the earliest turn in which its last row can have been made. */
  private final long[] lastTurns;

  private long turn;

  private final NavigableMap<Long, WholeBatch> unlisted = new TreeMap<>();
  private long loadDigest;
  private long nextListed;

  SinkCheck(String job, List<String> outputs, int logCount) {
    this.outputs = outputs;
    this.job = job;
    lastTurns = new long[logCount];
    for (int log = 0; log < logCount; log++) {
      logs.add(new ArrayList<>());
    }
  }

  /** An iterative job's load counts in its iteration 0. */
  void committed(CommitJudge.Commit commit, long zero) {
    long batch = Math.max(0, commit.manifest().batch() - zero);
    commit.rows().stream()
        .filter(row -> outputs.contains(row.output()))
        .forEach(row -> owe(batch, row.toString()));
    loadDigest += commit.manifest().digest();
    if (commit.manifest().batch() >= zero) {
      unlisted.put(
          batch,
          new WholeBatch(
              batch,
              commit.manifest().lastBatch() - zero,
              commit.manifest().totals().records(),
              loadDigest));
      loadDigest = 0;
    }
  }

  private void owe(long batch, String row) {
    owed.computeIfAbsent(batch, any -> new HashMap<>()).merge(row, 1, Integer::sum);
    turns
        .computeIfAbsent(batch, any -> new HashMap<>())
        .computeIfAbsent(row, any -> new TreeSet<>())
        .add(++turn);
  }

  void saw(int log, int offset, Entry entry) {
    List<Entry> seen = logs.get(log);
    String text = new String(entry.value(), UTF_8);
    if (offset < seen.size()) {
      check(Arrays.equals(seen.get(offset).value(), entry.value()), text, "took another's offset");
      return;
    }
    seen.add(entry);
    if (log == logs.size() - 1) {
      listed(text);
      return;
    }
    Map<String, Integer> rows = owed.getOrDefault(entry.batch(), Map.of());
    check(rows.containsKey(text), text, "is there twice, or was never committed");
    Long made =
        turns
            .getOrDefault(entry.batch(), Map.of())
            .getOrDefault(text, new TreeSet<>())
            .higher(lastTurns[log]);
    check(made != null, text, "comes after a row that was made later");
    lastTurns[log] = Objects.requireNonNull(made);
    rows.computeIfPresent(text, (row, count) -> count == 1 ? null : count - 1);
    if (rows.isEmpty()) {
      owed.remove(entry.batch());
      turns.remove(entry.batch());
    }
  }

  /** The witness of order: once a consumer has a row, all rows of earlier batches are durable. */
  void served(Entry entry) {
    if (ordersAcrossLogs && !owed.headMap(entry.batch()).isEmpty()) {
      String text = new String(entry.value(), UTF_8);
      check(false, text, "shows before the rows of batch " + owed.firstKey());
    }
  }

  /** The first batch that is not listed as whole. */
  long nextListed() {
    return nextListed;
  }

  int seen(int log) {
    return logs.get(log).size();
  }

  private void listed(String text) {
    var next = unlisted.pollFirstEntry();
    if (next == null || !next.getValue().toString().equals(text)) {
      throw new Violation("the sink of " + job + " lists " + text + " in the place of " + next);
    }
    nextListed = next.getValue().lastBatch() + 1;
    check(owed.headMap(nextListed).isEmpty(), text, "is listed before it is whole");
  }

  private void check(boolean holds, String entry, String otherwise) {
    Violation.unless(holds, () -> "in the sink of " + job + ", " + entry + " " + otherwise);
  }
}
