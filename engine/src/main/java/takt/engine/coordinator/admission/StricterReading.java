package takt.engine.coordinator.admission;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import takt.api.connector.Decoder;
import takt.api.connector.ReaderContext;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.admission.RecentInput.Sample;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.policy.WarmUpTuning;
import takt.runtime.input.PartitionSet;

/**
 * Keeps a job's own upgrade from turning its usual input into rejects. It decodes recent records by
 * the old and the new rules, and runs none of the job's functions.
 */
@SuppressWarnings("ArrayRecordComponent")
record StricterReading(LeaderTerm term, JobRecord job, byte[] jar, RecentInput input) {
  /**
   * Blocks, and throws {@link IllegalArgumentException} if over 1% of a source would become
   * rejects.
   */
  void check(LoadedJob next) {
    int sources = next.program().inputs().size();
    IntStream.range(0, sources)
        .forEach(
            source ->
                check(next, partition -> PartitionSet.sourceOf(partition, sources) == source));
  }

  private void check(LoadedJob next, IntPredicate partitions) {
    var context = new ReaderContext(job.originMs(), term.context().clock()::millis, () -> {});
    try {
      List<Sample> samples = input.read(next.source(), context, partitions);
      Map<Sample, String> rejects = rejects(next, samples);
      if (samples.size() < WarmUpTuning.TRIAL_FEW_RECORDS || rejects.isEmpty()) {
        return;
      }
      try (LoadedJob old = term.context().loader().load(job.spec(), jar)) {
        rejects.keySet().removeAll(rejects(old, rejects.keySet()).keySet());
      }
      if (100 * rejects.size() > samples.size()) {
        throw new IllegalArgumentException(
            "the new rules would reject %d more of its last %d records (%s); mend the code or the input, or take the rules with `takt upgrade`"
                .formatted(rejects.size(), samples.size(), rejects.values().iterator().next()));
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("its recent input cannot be read: " + e.getMessage(), e);
    }
  }

  private static Map<Sample, String> rejects(LoadedJob code, Collection<Sample> samples)
      throws IOException {
    var inputs = code.program().inputs();
    Map<Integer, Decoder<?>> decoders = new HashMap<>();
    Map<Sample, String> reasons = new LinkedHashMap<>();
    for (Sample sample : samples) {
      int partition = sample.partition();
      Decoder<?> decoder = decoders.get(partition);
      if (decoder == null) {
        Class<?> type = inputs.get(PartitionSet.sourceOf(partition, inputs.size())).type();
        decoder = code.source().decoder(partition, type);
        decoders.put(partition, decoder);
      }
      try {
        // A tombstone reaches no decoder.
        if (sample.bytes().length > 0) {
          var unused = decoder.decodeAt(sample.offset(), sample.bytes(), 0, sample.bytes().length);
        }
      } catch (IOException | RuntimeException | LinkageError e) {
        reasons.put(sample, String.valueOf(e.getMessage()));
      }
    }
    return reasons;
  }
}
