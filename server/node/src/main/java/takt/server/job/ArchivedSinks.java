package takt.server.job;

import static java.util.Objects.requireNonNull;
import static takt.engine.job.ExportedSinks.isOutside;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import takt.api.connector.RestorableLogs;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkProvider;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Export.ConnectorNote;
import takt.engine.job.FormerSinks;
import takt.engine.job.Growth;
import takt.engine.job.SinkRoute;
import takt.engine.job.Submission;
import takt.engine.publish.AppendProgress;
import takt.runtime.OutputSchema;

/**
 * The sinks of an archived job. Each numbers its logs by the outputs that it was opened with, so a
 * restored job must give it just those, whatever its code defines by now.
 */
record ArchivedSinks(Export from, Growth growth) {
  /**
   * The archived job's, and then its {@link FormerSinks}. None unless the submitted job makes that
   * job's batches again.
   */
  static List<ArchivedSinks> of(Submission submission, Endpoint source) {
    Export from = submission.from();
    Growth growth = from == null || submission.fromArchive().isEmpty() ? null : from.growth();
    return from != null
            && growth != null
            && growth.repeatable()
            && from.code().describes(submission)
            && from.sourceCount() == source.parts().size()
        ? Stream.concat(Stream.of(from), growth.formerSinks().stream().map(from::with))
            .map(one -> new ArchivedSinks(one, requireNonNull(one.growth())))
            .toList()
        : List.of();
  }

  /** Pins those addresses that are the archived job's, by their names. Blocks. */
  Map<String, Endpoint.Member> takeOver(
      String job,
      long jobId,
      Map<String, String> addresses,
      Function<String, SinkProvider> providers)
      throws IOException {
    Map<String, Endpoint.Member> taken = new TreeMap<>();
    for (Growth.Progress progress : growth.sinks()) {
      String name = progress.sink();
      String address = addresses.getOrDefault(name, Endpoint.STORE.label());
      if (!isOutside(address)) {
        continue;
      }
      SinkContext context =
          JobSinks.context(
              job,
              from.descent().firstId(),
              jobId,
              name,
              outputsOf(name, names()),
              growth.outputs());
      try {
        SinkProvider provider = providers.apply(address);
        String facts = new SinkSeam(from, name, false).facts(provider.scheme());
        if (provider instanceof RestorableLogs.Provider heritable && !facts.isEmpty()) {
          heritable
              .pinToTakeOver(
                  address,
                  facts,
                  AppendProgress.FORMAT.decode(progress.stored()).reached(),
                  context)
              .ifPresent(pinned -> taken.put(name, Addresses.member(name, address, pinned)));
        }
      } catch (IllegalArgumentException e) {
        throw Addresses.naming("the sink of output", name, e);
      }
    }
    return taken;
  }

  /**
   * The names of the archived job's sinks that it has yet to open. It writes no row before its
   * archive has the opening, so taking the archive over takes these too.
   */
  List<String> unopened(Map<String, String> addresses, Function<String, SinkProvider> providers) {
    List<String> labels = List.of(from.sink().split(" ", -1));
    return addresses.keySet().stream()
        .filter(name -> growth.progressOf(name).isEmpty())
        .filter(
            name -> {
              String address = requireNonNull(addresses.get(name));
              return isOutside(address)
                  && labels.contains(Addresses.member(name, address, "").toString())
                  && providers.apply(address) instanceof RestorableLogs.Provider;
            })
        .toList();
  }

  List<Growth.Progress> progressOf(Collection<String> names) {
    return growth.sinks().stream().filter(its -> names.contains(its.sink())).toList();
  }

  /** The archived job's outputs. Throws if the code defines one, or a column, that they lack. */
  List<OutputSchema> outputsCovering(List<OutputSchema> defined) {
    if (!growth.outputs().containsAll(OutputSchema.afterUpgrade(growth.outputs(), defined))) {
      throw new IllegalArgumentException(
          "the job has outputs or columns that the archived job had not, so it cannot take over its"
              + " sink; give the options as they were");
    }
    return growth.outputs();
  }

  /** Those that went to the store by name, as each does that an upgrade adds. */
  List<String> storedOutputs() {
    return notes().stream()
        .filter(note -> note.scheme().equals(Endpoint.STORE.scheme()))
        .map(ConnectorNote::name)
        .toList();
  }

  /** Throws if a sink would get other outputs, beside sinks of these names. */
  void requireSameOutputs(String sink, Collection<String> names) {
    List<String> had = outputsOf(sink, names()).stream().map(OutputSchema::name).toList();
    List<String> gets = outputsOf(sink, names).stream().map(OutputSchema::name).toList();
    if (!had.equals(gets)) {
      throw new IllegalArgumentException(
          "the archived job's sink has the outputs %s, and would now get %s; give each --sink as it was: %s"
              .formatted(had, gets, from.sink()));
    }
  }

  private List<OutputSchema> outputsOf(String sink, Collection<String> names) {
    return SinkRoute.outputsOf(sink, List.copyOf(names), growth.outputs());
  }

  private List<String> names() {
    return notes().stream().map(ConnectorNote::name).toList();
  }

  private List<ConnectorNote> notes() {
    return requireNonNull(from.connectors()).sinks();
  }
}
