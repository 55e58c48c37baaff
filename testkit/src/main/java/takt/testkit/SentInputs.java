package takt.testkit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.runtime.LocalRun;
import takt.runtime.Remainder;
import takt.runtime.input.CombinedSource;
import takt.runtime.input.InputSchema;
import takt.runtime.input.PartitionSet;

/** The input of the next batch, for all of a job's sources. */
final class SentInputs implements LocalRun.Input {
  private final List<InputSchema> inputs;
  private final List<SentRecords> sources;

  SentInputs(List<InputSchema> inputs) {
    this.inputs = inputs;
    sources = inputs.stream().map(input -> new SentRecords(input.type())).toList();
  }

  Source source() {
    return CombinedSource.of(
        sources.stream().map(its -> new CombinedSource.Member("", its)).toList());
  }

  /** The first source that reads this type. */
  SentRecords of(Class<?> type) {
    return sources.stream()
        .filter(source -> source.type().equals(type))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "The job reads %s, not %s"
                        .formatted(String.join(" and ", types(inputs).values()), type.getName())));
  }

  SentRecords named(String name) {
    List<String> names = inputs.stream().map(InputSchema::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "The job has no source '%s'; it has %s".formatted(name, names));
    }
    return sources.get(names.indexOf(name));
  }

  /** Refuses an upgrade that reads other sources or types. */
  void requireSame(List<InputSchema> next) {
    if (!List.copyOf(types(next).entrySet()).equals(List.copyOf(types(inputs).entrySet()))) {
      throw new IllegalArgumentException(
          "The job reads %s, not %s".formatted(types(next), types(inputs)));
    }
  }

  /** Moves on to the next batch. */
  void clear() {
    sources.forEach(SentRecords::clear);
  }

  @Override
  public void read(int partition, RecordSink into) {
    sources.get(partition / PartitionSet.STRIDE).read(partition % PartitionSet.STRIDE, into);
  }

  @Override
  public Remainder remainder(int partition) {
    return sources.get(partition / PartitionSet.STRIDE).remainder(partition % PartitionSet.STRIDE);
  }

  /** A job's only source may change its name. */
  private static Map<String, String> types(List<InputSchema> all) {
    Map<String, String> types = new LinkedHashMap<>();
    all.forEach(input -> types.put(all.size() == 1 ? "" : input.name(), input.type().getName()));
    return types;
  }
}
