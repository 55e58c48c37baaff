package takt.engine.coordinator.admission;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import takt.api.connector.InputLostException;
import takt.api.connector.Metadata;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Scope;
import takt.engine.policy.WarmUpTuning;

/**
 * The input of a job's last committed batches.
 *
 * @param manifests oldest first
 */
record RecentInput(List<Manifest> manifests) {
  /** One record. */
  record Sample(long batch, int partition, long offset, Metadata metadata, byte[] bytes) {}

  /** What one batch took of one partition. */
  private record Range(long batch, Position from, Position to) {}

  /**
   * Looks further back the less input the last batches had. Code that the job has had gets none: it
   * has been tried or has run, and could fail here only for the trial's machine. That does not hold
   * for a jar which leaves its tolerant rules.
   */
  static void find(
      LeaderTerm term,
      Scope scope,
      JobRecord job,
      Code next,
      byte[] jar,
      Consumer<RecentInput> done) {
    if (job.listedCode().stream().anyMatch(had -> !had.isTolerant() && had.isSameAs(next, jar))) {
      done.accept(new RecentInput(List.of()));
      return;
    }
    LogReader log = new LogReader(scope, term.context().blocks(), job.id());
    log.read(
        Long.MAX_VALUE,
        result -> {
          if (result instanceof LogReader.NotYet end) {
            lookBack(log, end.head(), WarmUpTuning.TRIAL_FIRST_BATCHES, done);
          } else {
            done.accept(new RecentInput(List.of()));
          }
        });
  }

  private static void lookBack(LogReader log, Head head, int batches, Consumer<RecentInput> done) {
    long last = head.firstIteration() < 0 ? head.committed() : head.firstIteration() - 1;
    long first = Math.max(head.firstKept(), last - batches);
    if (last < first) {
      done.accept(new RecentInput(List.of()));
      return;
    }
    log.readAll(
        head,
        first,
        last,
        manifests -> {
          RecentInput found = new RecentInput(manifests);
          if (found.records() >= WarmUpTuning.TRIAL_WANTED_RECORDS
              || first == head.firstKept()
              || batches >= WarmUpTuning.TRIAL_MAX_BATCHES) {
            done.accept(found);
          } else {
            lookBack(log, head, 8 * batches, done);
          }
        });
  }

  /** The share of the records that was rejected, in any stage. */
  double rejectedShare() {
    return (double) manifests.stream().mapToLong(m -> m.totals().rejects()).sum()
        / Math.max(1, records());
  }

  /** Where the partitions stood after the last batch. */
  List<Position> reached() {
    return manifests.isEmpty() ? List.of() : manifests.get(manifests.size() - 1).cuts();
  }

  /** What the batch before has handed on. Empty for the job's first. */
  Optional<byte[]> carryInto(long batch) {
    return manifests.stream()
        .filter(m -> m.lastBatch() == batch - 1)
        .map(Manifest::carry)
        .findAny();
  }

  private long records() {
    return manifests.stream().mapToLong(m -> m.totals().records()).sum();
  }

  /** Reads a bounded part of it, the newest by preference, and gives that oldest first. Blocks. */
  List<Sample> read(Source source, ReaderContext context) throws IOException {
    List<Range> ranges = rangesNewestFirst(source);
    Map<Integer, Position> ends = new LinkedHashMap<>();
    ranges.stream()
        .filter(range -> ends.size() < WarmUpTuning.SAMPLE_PARTITIONS)
        .forEach(range -> ends.putIfAbsent(range.to().partition(), range.to()));
    ranges.removeIf(range -> !ends.containsKey(range.to().partition()));
    List<Sample> samples = new ArrayList<>();
    if (ranges.isEmpty()) {
      return samples;
    }
    long[] sizeBytes = {0};
    try (SourceReader reader =
        source.open(
            ends.values().stream().sorted(Comparator.comparingInt(Position::partition)).toList(),
            context)) {
      for (Range range : ranges) {
        List<Sample> its = new ArrayList<>();
        BooleanSupplier hasRoom =
            () ->
                samples.size() + its.size() < WarmUpTuning.TRIAL_MAX_RECORDS
                    && sizeBytes[0] < WarmUpTuning.TRIAL_MAX_BYTES;
        if (hasRoom.getAsBoolean()) {
          reader.reread(
              range.from(),
              range.to(),
              new RecordSink() {
                @Override
                public boolean wantsMetadata() {
                  return true;
                }

                @Override
                public void accept(long offset, byte[] bytes, int start, int length) {
                  accept(offset, Metadata.NONE, bytes, start, length);
                }

                @Override
                public void accept(
                    long offset, Metadata with, byte[] bytes, int start, int length) {
                  if (hasRoom.getAsBoolean()) {
                    byte[] value = Arrays.copyOfRange(bytes, start, start + length);
                    its.add(new Sample(range.batch(), range.to().partition(), offset, with, value));
                    sizeBytes[0] +=
                        length + (Objects.toString(with.key(), "") + with.headers()).length();
                  }
                }
              });
          samples.addAll(0, its);
        }
      }
    } catch (InputLostException e) {
      // A source need not keep what lies before a checkpoint. The newer part will do.
    }
    return samples;
  }

  private List<Range> rangesNewestFirst(Source source) {
    List<Range> ranges = new ArrayList<>();
    Map<Integer, Position> before = new HashMap<>();
    for (int i = 0; i < manifests.size(); i++) {
      boolean startKnown = i > 0 || manifests.get(0).batch() == 0;
      for (Position to : manifests.get(i).cuts()) {
        Position from = before.computeIfAbsent(to.partition(), source::start);
        before.put(to.partition(), to);
        if (startKnown && to.offset() > from.offset()) {
          ranges.add(new Range(manifests.get(i).batch(), from, to));
        }
      }
    }
    Collections.reverse(ranges);
    return ranges;
  }
}
