package takt.server.job;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.RestorableLogs;
import takt.api.connector.Sink;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkProvider;
import takt.api.connector.TendedSinks;
import takt.api.connector.TendedSinks.Standing;
import takt.api.migrations.Rule;
import takt.connectors.Providers;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.ExportedSinks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.engine.job.Submission;
import takt.kafka.KafkaAddress;
import takt.kafka.sink.OwnInput;
import takt.kafka.source.InputName;
import takt.parquet.write.ParquetSinkProvider;
import takt.runtime.OutputSchema;

/** Matches a job's outputs with the addresses of their sinks. */
final class JobSinks {
  private static final String STORE = Endpoint.STORE.label();
  private static final String DISCARD = Endpoint.DISCARD.label();

  /** A sink, and whether it is one of the job that the new one descends from. */
  private record Part(Endpoint.Member member, boolean isContinued) {}

  private final CompiledJob code;
  private final List<OutputSchema> outputs;

  JobSinks(CompiledJob code) {
    this.code = code;
    outputs = code.program().outputs();
  }

  JobLoader.Pinned pin(
      long jobId, Submission submission, Endpoint source, JobLoader.@Nullable Moved moved)
      throws IOException {

    Map<String, String> addresses = new TreeMap<>(submission.sinks());
    addresses.put("", submission.sink());

    ArchivedSinks archived = null;
    Map<String, Endpoint.Member> inherited = Map.of();
    for (ArchivedSinks those :
        moved == null ? ArchivedSinks.of(submission, source) : List.<ArchivedSinks>of()) {
      Map<String, Endpoint.Member> taken =
          those.takeOver(submission.name(), jobId, addresses, this::provider);
      if (archived == null || taken.size() > inherited.size()) {
        archived = those;
        inherited = taken;
      }
    }
    Export from = archived == null ? submission.from() : archived.from();
    if (from != null) {
      new ExportedSinks(from).requireEach(addresses, outputs);
    }
    Set<String> takenOver = new TreeSet<>(inherited.keySet());
    if (archived != null) {
      takenOver.addAll(archived.unopened(addresses, this::provider));
    }
    List<OutputSchema> known;
    if (archived == null || takenOver.isEmpty()) {
      known = from == null ? outputs : outputsAfter(from, submission.sink());
    } else {
      known = archived.outputsCovering(outputs);
      archived.storedOutputs().forEach(name -> addresses.putIfAbsent(name, STORE));
      for (String name : inherited.keySet()) {
        archived.requireSameOutputs(name, addresses.keySet());
      }
    }
    check(addresses, known);
    List<String> names = List.copyOf(addresses.keySet());
    long firstId = from == null ? jobId : from.descent().firstId();
    List<Part> parts = new ArrayList<>();
    for (Map.Entry<String, String> each : addresses.entrySet()) {
      String name = each.getKey();
      List<OutputSchema> taken = SinkRoute.outputsOf(name, names, known);
      Function<String, SinkContext> asName =
          its -> context(submission.name(), firstId, jobId, its, taken, known);
      try {
        Endpoint.Member part = inherited.get(name);
        parts.add(
            part != null
                ? new Part(part, true)
                : pin(name, each.getValue(), asName, taken, from, takenOver.contains(name)));
      } catch (IllegalArgumentException e) {
        throw Addresses.naming("the sink of output", name, e);
      }
    }
    List<Endpoint.Member> members = new ArrayList<>();
    for (Part part : parts) {
      members.add(completed(part.member(), requireNonNull(addresses.get(part.member().name()))));
    }
    Endpoint all = Endpoint.of(members);
    refuseLoops(source, all);
    return new JobLoader.Pinned(
        source,
        all.isOutside() || parts.size() == 1 ? all : Endpoint.STORE,
        !takenOver.isEmpty() || parts.stream().anyMatch(Part::isContinued),
        archived == null ? List.of() : archived.progressOf(inherited.keySet()),
        moved,
        known);
  }

  private Endpoint.Member completed(Endpoint.Member sink, String address) throws IOException {
    return Rule.SINKS_ARE_TENDED.holdsIn(code.semantics())
            && ExportedSinks.isOutside(address)
            && provider(address) instanceof TendedSinks tended
        ? Addresses.member(sink.name(), address, tended.completed(sink.pinned(), address))
        : sink;
  }

  /** A jar's sink may go by its outputs' indexes, where Kafka's keeps their names in its facts. */
  private List<OutputSchema> outputsAfter(Export from, String address) {
    ExportedSinks exported = new ExportedSinks(from);
    SinkProvider provider = ExportedSinks.isOutside(address) ? provider(address) : null;
    if (provider == null
        || provider instanceof RestorableLogs.Provider
        || exported.notes().stream()
            .noneMatch(note -> note.name().isEmpty() && note.scheme().equals(provider.scheme()))) {
      return outputs;
    }
    String label = Addresses.member("", SinkSeam.withoutAcceptance(address), "").label();
    return exported.inTheirOrder(outputs, (from.sink() + " ").startsWith(label + " "));
  }

  private static void refuseLoops(Endpoint sources, Endpoint sinks) throws IOException {
    for (Endpoint.Member source : sources.partsOf(KafkaAddress.SCHEME)) {
      InputName input = InputName.of(source.pinned());
      for (Endpoint.Member sink : sinks.partsOf(KafkaAddress.SCHEME)) {
        OwnInput.refuse(sink.pinned(), input.topic(), input.topicId(), input.brokers());
      }
    }
  }

  /** A sink is told of the outputs that it is opened with: all that the job has ever had. */
  Endpoint repin(JobRecord job, Map<String, String> addresses, Map<String, Standing> standings)
      throws IOException {
    JobSpec spec = job.spec();
    List<String> names = spec.sink().parts().stream().map(Endpoint.Member::name).toList();
    Repinning each =
        (index, part, address) -> {
          Repinning.requireSamePlace(part, address);
          if (address.equals(STORE) || address.equals(DISCARD)) {
            return "";
          }
          List<OutputSchema> taken =
              SinkRoute.outputsOf(part.name(), names, job.traits().outputs());
          SinkProvider provider = provider(address);
          SinkContext context = context(spec, part.name(), taken, outputs);
          return provider instanceof TendedSinks tended
              ? tended.repin(
                  part.pinned(), address, context, requireNonNull(standings.get(part.name())))
              : provider.repin(part.pinned(), address, context);
        };
    return each.apply("sink", spec.sink(), addresses);
  }

  String widen(JobSpec spec, SinkRoute before, SinkRoute after) throws IOException {
    Endpoint.Member sink = before.sink();
    String pinned =
        provider(sink.scheme())
            .widen(
                sink.pinned(),
                context(spec, sink.name(), before.outputs(), outputs),
                context(spec, sink.name(), after.outputs(), outputs));
    if (after.outputs().size() > before.outputs().size()) {
      refuseLoops(spec.source(), new Endpoint(sink.scheme(), sink.label(), pinned));
    }
    return pinned;
  }

  Sink open(JobSpec spec, SinkRoute route) throws IOException {
    return open(spec, route, spec.id());
  }

  Sink open(JobSpec spec, SinkRoute route, long writer) throws IOException {
    Endpoint.Member sink = route.sink();
    return provider(sink.scheme())
        .open(
            sink.pinned(),
            context(spec.name(), spec.firstId(), writer, sink.name(), route.outputs(), outputs));
  }

  /**
   * @param all addresses by the output's name, and by the empty name for all others
   */
  private static void check(Map<String, String> all, List<OutputSchema> outputs) {
    List<String> known = outputs.stream().map(OutputSchema::name).toList();
    for (String name : all.keySet()) {
      if (!name.isEmpty() && !known.contains(name)) {
        throw new IllegalArgumentException(
            "the job has no output '%s' to give a sink; it has %s".formatted(name, known));
      }
    }
    if (all.size() > known.size() && !STORE.equals(all.get(""))) {
      throw new IllegalArgumentException(
          "every output has a sink of its own, so none is left for the --sink without a name");
    }
    if (all.size() > 1 && all.containsValue(DISCARD)) {
      throw new IllegalArgumentException(
          "discard keeps no rows, and all sinks are filled from the kept rows; use store in its"
              + " place");
    }
  }

  /**
   * @param asName gives the context that this sink would have under a name
   */
  private Part pin(
      String name,
      String address,
      Function<String, SinkContext> asName,
      List<OutputSchema> taken,
      @Nullable Export from,
      boolean isTakenOver)
      throws IOException {
    if (address.equals(STORE) || address.equals(DISCARD)) {
      return new Part(Addresses.member(name, address, ""), false);
    }
    SinkProvider provider = provider(address);
    SinkContext context = asName.apply(name);
    if (from == null) {
      return new Part(Addresses.member(name, address, provider.pin(address, context)), false);
    }
    // The address of a jar's sink has a form of its own, and its provider knows no such option.
    String own =
        Proxy.isProxyClass(provider.getClass()) ? SinkSeam.withoutAcceptance(address) : address;
    SinkSeam seam = new SinkSeam(from, name, !own.equals(address), from.settled() || isTakenOver);
    Endpoint.Member part =
        Addresses.member(name, own, provider.pinFrom(own, seam.facts(provider.scheme()), context));
    boolean isContinued =
        seam.check(part, taken, its -> provider.open(part.pinned(), asName.apply(its)));
    if (isContinued && !(provider instanceof RestorableLogs.Provider)) {
      new ExportedSinks(from).requireKnownOrder(part);
      new ExportedSinks(from).requireSameIndexes(part, taken);
    }
    return new Part(part, isContinued);
  }

  static SinkContext context(
      JobSpec spec, String name, List<OutputSchema> taken, List<OutputSchema> all) {
    return context(spec.name(), spec.firstId(), spec.id(), name, taken, all);
  }

  /** Every sink is told of {@code rejects}, since it may put there the rows that it cannot take. */
  static SinkContext context(
      String job,
      long firstId,
      long id,
      String name,
      List<OutputSchema> taken,
      List<OutputSchema> all) {
    return new SinkContext(
        Endpoint.partName(job, name),
        SinkRoute.idOf(firstId, name),
        Stream.concat(taken.stream(), Stream.of(all.get(all.size() - 1)))
            .distinct()
            .map(OutputSchema::forSink)
            .toList(),
        id);
  }

  private SinkProvider provider(String address) {
    SinkProvider provider = Providers.sink(code.providers(SinkProvider.class), address);
    return provider instanceof ParquetSinkProvider files
        ? files.knowing(code.program().typedOutputs())
        : provider;
  }
}
