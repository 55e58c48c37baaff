package takt.engine.worker.host;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import takt.api.connector.Position;
import takt.engine.job.Parameter;
import takt.engine.log.Manifest;
import takt.engine.policy.WarmUpTuning;
import takt.runtime.Skip;
import takt.runtime.input.PartitionSet;

/**
 * Some batches of a few partitions, to warm a job's code up on.
 *
 * @param recordsABatch in all partitions of the source; an estimate
 */
record WarmUpSamples(List<Batch> batches, long recordsABatch) {
  static final WarmUpSamples NONE = new WarmUpSamples(List.of(), 0);

  record Batch(long number, List<Position> from, List<Position> to, byte[] carry) {}

  /** Takes consecutive manifests, and leaves out those of code before this revision. */
  static WarmUpSamples committed(List<Manifest> manifests, int oldestRevision) {
    if (manifests.size() < 2) {
      return NONE;
    }
    long records =
        manifests.stream().mapToLong(manifest -> manifest.totals().records()).sum()
            / manifests.size();
    int partitions = partitionsToTake(manifests.get(0).cuts().size(), records);
    List<Batch> batches = new ArrayList<>();
    for (int i = 1; i < manifests.size(); i++) {
      Manifest before = manifests.get(i - 1);
      Manifest its = manifests.get(i);
      if (its.revision() >= oldestRevision) {
        batches.add(
            new Batch(
                its.batch(),
                firstOf(before.cuts(), partitions),
                firstOf(its.cuts(), partitions),
                before.carry()));
      }
    }
    return new WarmUpSamples(batches, records);
  }

  /** Leaves out the batches with a value that has been replaced, which new code need not take. */
  WarmUpSamples withLatestValuesOf(List<Parameter> history) {
    long first =
        history.stream()
            .filter(one -> !Skip.isParameter(one.name()))
            .mapToLong(Parameter::fromBatch)
            .max()
            .orElse(0);
    return new WarmUpSamples(
        batches.stream().filter(one -> one.number() >= first).toList(), recordsABatch);
  }

  private static int partitionsToTake(int all, long recordsABatch) {
    long enough = 1 + WarmUpTuning.SAMPLE_RECORDS * all / Math.max(1, recordsABatch);
    return (int) Math.min(enough, Math.min(all, WarmUpTuning.SAMPLE_PARTITIONS));
  }

  /** Takes the first partitions of each source in turn. */
  private static List<Position> firstOf(List<Position> all, int partitions) {
    Comparator<Position> byNumber = Comparator.comparingInt(Position::partition);
    return all.stream()
        .sorted(
            Comparator.<Position>comparingInt(at -> at.partition() % PartitionSet.STRIDE)
                .thenComparing(byNumber))
        .limit(partitions)
        .sorted(byNumber)
        .toList();
  }
}
