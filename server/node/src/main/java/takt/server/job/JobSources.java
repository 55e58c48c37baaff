package takt.server.job;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.connectors.Providers;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.JobSpec;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.kafka.source.KafkaSourceProvider;
import takt.platform.Access;
import takt.runtime.input.CombinedSource;
import takt.runtime.input.EachPart;
import takt.runtime.input.InputSchema;
import takt.runtime.time.EventTime;
import takt.server.source.JobOutputProvider;
import takt.server.source.SeedProvider;

/**
 * Matches the sources that a job declares with their addresses. A job's only source is stored
 * without its name, so that the name may change.
 */
final class JobSources {
  private final CompiledJob code;
  private final List<InputSchema> inputs;

  /** Null where no job's output can be read. */
  private final @Nullable Access cluster;

  JobSources(CompiledJob code) {
    this(code, null);
  }

  JobSources(CompiledJob code, @Nullable Access cluster) {
    this.cluster = cluster;
    this.code = code;
    inputs = code.program().inputs();
  }

  Endpoint pin(long jobId, Submission submission) throws IOException {
    List<String> addresses = addresses(submission);
    Export from = submission.from();
    if (from != null
        && inputs.size() > from.sourceCount()
        && EventTime.saysInputEnded(from.carry())) {
      throw new IllegalArgumentException(
          "the exported job's input has ended, and its next batch closes all windows and timers for good, so it cannot take a new source; submit the job without --from");
    }
    List<Endpoint.Member> parts = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      String name = storedNames().get(index);
      String address = addresses.get(index);
      SourceContext context = context(index, submission.name(), jobId, submission.settings());
      try {
        String pinned = pin(index, address, context, from);
        boolean isNew = from == null || index >= from.sourceCount();
        if (from != null && !isNew && provider(address) instanceof KafkaSourceProvider) {
          pinned = SourceSchemas.afterExport(pinned, context, from, index);
        }
        if (isNew) {
          new SourceOrder(addresses.stream().map(this::provider).toList())
              .check(index, address, pinned);
        }
        parts.add(Addresses.member(name, address, pinned));
      } catch (IllegalArgumentException e) {
        throw Addresses.naming("source", name, e);
      }
    }
    return Endpoint.of(parts);
  }

  /** An export's sources are the first of the new job's, in their order. */
  private String pin(int index, String address, SourceContext context, @Nullable Export from)
      throws IOException {
    SourceProvider provider = provider(address);
    if (from == null) {
      return provider.pin(address, context);
    }
    if (from.connectors() == null) {
      return index < from.sourceCount()
          ? provider.pinFrom(address, "", context)
          : provider.pin(address, context);
    }
    List<Export.ConnectorNote> notes = from.connectors().sources();
    return index < notes.size() && notes.get(index).scheme().equals(provider.scheme())
        ? provider.pinFrom(address, notes.get(index).facts(), context)
        : provider.pin(address, context);
  }

  Endpoint repin(JobSpec spec, Map<String, String> addresses) throws IOException {
    Repinning each =
        (index, part, address) -> {
          SourceContext context = context(index, spec.name(), spec.id(), spec.settings());
          SourceProvider provider = provider(address);
          String pinned = provider.repin(part.pinned(), address, context);
          try (Source before = provider.open(part.pinned(), context);
              Source after = provider.open(pinned, context)) {
            if (after.identity().isEmpty()) {
              Repinning.requireSamePlace(part, address);
            }
            if (!isSame(before, after)) {
              throw new IllegalArgumentException(
                  "that is other input than the job's, which is " + part.label());
            }
          }
          return pinned;
        };
    // A lone source is stored without its name.
    String lone =
        inputs.size() == 1 && addresses.size() == 1 ? addresses.get(inputs.get(0).name()) : null;
    return each.apply("source", spec.source(), lone == null ? addresses : Map.of("", lone));
  }

  /** Asks nothing of the old source that needs its login. */
  private static boolean isSame(Source before, Source after) throws IOException {
    return after.identity().entrySet().containsAll(before.identity().entrySet())
        && before.paced() == after.paced()
        && before.bounded() == after.bounded()
        && IntStream.range(0, after.partitions())
            .allMatch(partition -> before.start(partition).equals(after.start(partition)));
  }

  Source open(JobSpec spec) throws IOException {
    List<Endpoint.Member> parts = spec.source().parts();
    List<String> pinnedNames = parts.stream().map(Endpoint.Member::name).toList();
    if (!pinnedNames.equals(storedNames())) {
      throw new IllegalArgumentException(
          ("the code declares %s, and the job was submitted with %s; keep them and their order, or"
                  + " stop and export the job, and submit the new code with --from to add sources")
              .formatted(described(storedNames()), described(pinnedNames)));
    }
    List<CombinedSource.Member> members = new ArrayList<>();
    try {
      for (Endpoint.Member part : parts) {
        SourceContext context = context(members.size(), spec.name(), spec.id(), spec.settings());
        members.add(
            new CombinedSource.Member(
                part.name(), provider(part.scheme()).open(part.pinned(), context)));
      }
      return CombinedSource.of(members);
    } catch (IOException | RuntimeException | Error e) {
      EachPart.run(members, member -> member.source().close());
      throw e;
    }
  }

  List<SourceContext> contexts(JobSpec spec) {
    return IntStream.range(0, inputs.size())
        .mapToObj(index -> context(index, spec.name(), spec.id(), spec.settings()))
        .toList();
  }

  /** One for each input. Nothing is pinned unless all are there. */
  List<String> addresses(Submission submission) {
    List<String> names = inputs.stream().map(InputSchema::name).toList();
    Map<String, String> given = new TreeMap<>(submission.sources());
    if (!submission.source().isEmpty()) {
      String name = names.size() == 1 ? names.get(0) : "";
      if (given.put(name, submission.source()) != null) {
        throw new IllegalArgumentException("the job's source is given two addresses; give one");
      }
    }
    for (String name : given.keySet()) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException(
            "the job has no source %s; give %s"
                .formatted(name.isEmpty() ? "without a name" : "'" + name + "'", flags(names)));
      }
    }
    Export.Connectors exported = submission.from() == null ? null : submission.from().connectors();
    for (int i = 0;
        exported != null && i < Math.min(names.size(), exported.sources().size());
        i++) {
      if (exported.sources().get(i).scheme().equals(SeedProvider.SCHEME)) {
        given.putIfAbsent(names.get(i), SeedProvider.SPENT);
      }
    }
    List<String> missing = names.stream().filter(name -> !given.containsKey(name)).toList();
    if (!missing.isEmpty()) {
      throw new IllegalArgumentException(
          "a source of the job has no address; add " + flags(missing));
    }
    return names.stream().map(name -> requireNonNull(given.get(name))).toList();
  }

  private List<String> storedNames() {
    return inputs.size() == 1 ? List.of("") : inputs.stream().map(InputSchema::name).toList();
  }

  private SourceContext context(int index, String jobName, long jobId, Settings settings) {
    InputSchema input = inputs.get(index);
    return new SourceContext(
        Endpoint.partName(jobName, storedNames().get(index)),
        jobId,
        settings.intervalMs(),
        input.type(),
        input.optionalFields(),
        code.semantics(),
        input.needsMetadata(),
        settings.rereadMs());
  }

  private SourceProvider provider(String address) {
    SourceProvider provider = Providers.source(code.providers(SourceProvider.class), address);
    if (provider instanceof JobOutputProvider && cluster != null) {
      return JobOutputProvider.on(cluster);
    }
    return provider instanceof SeedProvider ? new SeedProvider(this::provider) : provider;
  }

  private static String flags(List<String> names) {
    return String.join(
        " ",
        names.stream()
            .map(name -> "--source " + (name.isEmpty() ? "" : name + "=") + "ADDRESS")
            .toList());
  }

  private static String described(List<String> names) {
    return names.size() == 1
        ? "one source"
        : "the sources " + names.stream().map(name -> name.isEmpty() ? "(no name)" : name).toList();
  }
}
