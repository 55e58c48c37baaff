package takt.engine.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.base.StoredFormat;
import takt.engine.meta.MetastorePaths;

/**
 * How a restored job's originals are known to have made the batches after its checkpoint. The
 * restored job commits none that differs. Batches are as the log counts them. It is stored at
 * {@link MetastorePaths#precedents} from before the restored job's first attempt until it has
 * passed them all.
 *
 * @param outputs from the sinks' listings and the archived lineage; in order, and with gaps
 * @param replays from that lineage alone, whose digests cover input and state too
 * @param fingerprint the original job's, which the archive keeps meanwhile
 */
public record Precedents(List<Run> outputs, List<Run> replays, String fingerprint) {
  public static final StoredFormat<Precedents> FORMAT =
      new StoredFormat<>("precedents", 1, Precedents.class);

  /** Of each kind, so that all fit in one entry. Of more, as many are kept, evenly spread. */
  static final int MOST_RUNS = 30_000;

  /** Consecutive batches that each have this digest. */
  public record Run(long first, long count, int digest) {
    public static Run ofOutput(long first, long last, long records, long digest) {
      return new Run(first, last - first + 1, Long.hashCode(digest + 31 * records));
    }

    public static Run ofOutput(Manifest made) {
      return ofOutput(made.batch(), made.lastBatch(), made.totals().records(), made.digest());
    }

    /** Stages without work count for nothing, since a manifest may leave them out. */
    public static Run ofReplay(Manifest made) {
      long[] work = made.replay().work();
      long sum = made.replay().input();
      for (int stage = 0; stage < work.length; stage++) {
        sum += (2L * stage + 3) * work[stage];
      }
      return new Run(made.batch(), made.lastBatch() - made.batch() + 1, Long.hashCode(sum));
    }

    long end() {
      return first + count;
    }
  }

  /** The runs may overlap, and come in any order. */
  public static Precedents of(List<Run> outputs, List<Run> replays, String fingerprint) {
    return new Precedents(thinned(joined(outputs)), thinned(joined(replays)), fingerprint);
  }

  private static List<Run> joined(List<Run> runs) {
    List<Run> all = new ArrayList<>();
    for (Run run : runs.stream().sorted(Comparator.comparingLong(Run::first)).toList()) {
      Run last = all.isEmpty() ? null : all.get(all.size() - 1);
      if (last == null || run.first > last.end()) {
        all.add(run);
      } else if (run.end() > last.end()) {
        long first = run.digest == last.digest ? all.remove(all.size() - 1).first : last.end();
        all.add(new Run(first, run.end() - first, run.digest));
      }
    }
    return all;
  }

  private static List<Run> thinned(List<Run> runs) {
    return runs.size() <= MOST_RUNS
        ? runs
        : IntStream.range(0, MOST_RUNS)
            .mapToObj(i -> runs.get((int) (i * (runs.size() - 1L) / (MOST_RUNS - 1))))
            .toList();
  }

  /** -1 if there is none. */
  public long lastBatch() {
    return outputs.isEmpty() ? -1 : outputs.get(outputs.size() - 1).end() - 1;
  }

  /** The first of a manifest's batches that has come out otherwise. */
  public OptionalLong firstUnlike(Manifest made) {
    return Stream.of(
            firstUnlike(Run.ofOutput(made), outputs), firstUnlike(Run.ofReplay(made), replays))
        .flatMapToLong(OptionalLong::stream)
        .min();
  }

  private static OptionalLong firstUnlike(Run made, List<Run> known) {
    int found = Collections.binarySearch(known, made, Comparator.comparingLong(Run::first));
    for (int i = found >= 0 ? found : Math.max(0, -found - 2);
        i < known.size() && known.get(i).first < made.end();
        i++) {
      Run run = known.get(i);
      if (run.end() > made.first && run.digest != made.digest) {
        return OptionalLong.of(Math.max(run.first, made.first));
      }
    }
    return OptionalLong.empty();
  }
}
