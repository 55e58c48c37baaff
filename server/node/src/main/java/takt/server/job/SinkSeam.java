package takt.server.job;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Export.ConnectorNote;
import takt.engine.job.ExportedSinks;
import takt.kafka.KafkaAddress;
import takt.kafka.sink.ExportedTopics;
import takt.runtime.OutputSchema;

/**
 * Checks that one sink of a job from an export goes on exactly where the exported job's ended, or
 * has none of that job's rows.
 *
 * @param name see {@link Endpoint.Member#name}
 * @param acceptsUnchecked see {@link #ACCEPTANCE}
 * @param isStill whether the exported job can add nothing to the sink: it had stopped, or it had
 *     yet to open the sink and now loses its archive
 */
record SinkSeam(Export from, String name, boolean acceptsUnchecked, boolean isStill) {
  /**
   * Lets a job from an export fill a sink that does not know its writer. There is no figure, since
   * the submit is otherwise refused. It is off because two such jobs could then both write. Give it
   * if no other job will go on from the export. See journal/bugs/K10-a-sink-stores-its-writer.md.
   */
  private static final String ACCEPTANCE = "accept=unchecked_export";

  private static final String RESTORED_JOBS =
      ". A job from an archive in a bucket takes over a Kafka sink only with the same code, names"
          + " of options and input, and if that input is always cut alike";

  /** How far a sink is filled, and whether it can tell the jobs from one export apart. */
  private record Filled(ShardProgress progress, boolean knowsWriter) {}

  SinkSeam(Export from, String name, boolean acceptsUnchecked) {
    this(from, name, acceptsUnchecked, from.settled());
  }

  static String withoutAcceptance(String address) {
    return address.replaceFirst("[?&]" + ACCEPTANCE + "$", "");
  }

  /** Opens the sink as a job would that gave it this name. */
  interface Opener {
    Sink as(String name) throws IOException;
  }

  /** What the exported job's sink of this name and scheme has fixed, or nothing. */
  String facts(String scheme) {
    return exported().stream()
        .filter(note -> note.name().equals(name) && note.scheme().equals(scheme))
        .map(ConnectorNote::facts)
        .findAny()
        .orElse("");
  }

  /**
   * A sink keeps its progress under its name. So it is also asked under each other name by which
   * these outputs may have reached it.
   *
   * @return whether it has rows or topics of the exported job
   */
  boolean check(Endpoint.Member sink, List<OutputSchema> taken, Opener opener) throws IOException {
    Filled filled = filled(opener, name);
    ShardProgress own = filled.progress();
    requireSeam(sink, own);
    boolean hasItsTopics = hasExportedTopics(sink);
    if (hasItsTopics && own.equals(ShardProgress.START) && !isStill) {
      throw new IllegalArgumentException(
          ("%s is the sink of job '%s', and lists none of its batches, so rows could be repeated or"
                  + " lost; stop the job that fills it with 'takt stop' and export that, or give"
                  + " another sink")
              .formatted(sink.label(), from.job()));
    }
    if (!own.equals(ShardProgress.START)) {
      fenceLaterShards(sink, opener);
    }
    for (String other : otherNames(taken, own)) {
      ShardProgress found = filled(opener, other).progress();
      if (!found.equals(ShardProgress.START) && !found.equals(own)) {
        throw new IllegalArgumentException(
            ("%s has the output of job '%s' through batch %d, which was given to it as --sink"
                    + " %sADDRESS, so rows could be repeated; give it in the same way, or give another"
                    + " sink")
                .formatted(
                    sink.label(),
                    from.job(),
                    found.nextBatch() - 1,
                    other.isEmpty() ? "" : other + "="));
      }
    }
    if (!acceptsUnchecked && !sink.scheme().equals(KafkaAddress.SCHEME)) {
      requireClaims(sink, opener);
    }
    if (!filled.knowsWriter() && !acceptsUnchecked) {
      throw new IllegalArgumentException(
          ("%s has not stored which job writes to it, so Takt cannot keep a second job from this"
                  + " export, or job '%s' itself, from filling it too; have the sink implement"
                  + " ShardWriter.lastWriter before the export, or if no such job will run, end its"
                  + " address with ?%s")
              .formatted(sink.label(), from.job(), ACCEPTANCE));
    }
    return hasItsTopics || !own.equals(ShardProgress.START);
  }

  private void requireClaims(Endpoint.Member part, Opener opener) throws IOException {
    try (Sink sink = opener.as(name)) {
      if (sink instanceof LogSink logSink && !canClaim(logSink)) {
        throw new IllegalArgumentException(
            ("%s cannot be claimed, so Takt cannot keep a second job from this export, or job '%s'"
                    + " itself, from filling it too; have the sink implement Logs.claimFrom before the"
                    + " export, or if no such job will run, end its address with ?%s")
                .formatted(part.label(), from.job(), ACCEPTANCE));
      }
    }
  }

  /** It does not call the method, since a submit that is then refused would have won the claim. */
  private boolean canClaim(LogSink sink) throws IOException {
    try (Logs logs = sink.open(sink.beginAt(from.descent().firstBatch()).plan())) {
      return JarConnector.classOf(logs).getMethod("claimFrom", long.class).getDeclaringClass()
          != Logs.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Refuses a sink that has them, and would write them in another way. */
  private boolean hasExportedTopics(Endpoint.Member sink) throws IOException {
    // The exported job may have given these topics another name.
    for (ConnectorNote note : exported()) {
      if (sink.scheme().equals(KafkaAddress.SCHEME) && note.scheme().equals(KafkaAddress.SCHEME)) {
        ExportedTopics topics = ExportedTopics.of(sink.pinned(), note.facts());
        if (topics == ExportedTopics.THE_SAME
            || (topics == ExportedTopics.OF_THAT_NAME && from.sink().contains(sink.label()))) {
          ExportedTopics.requireSameWriting(sink.pinned(), note.facts());
          return true;
        }
      }
    }
    return false;
  }

  /** A frozen worker may still have a writer from before the export, and wake after a resume. */
  private void fenceLaterShards(Endpoint.Member part, Opener opener) throws IOException {
    try (Sink sink = opener.as(name)) {
      for (int shard = 1; !(sink instanceof LogSink) && shard < sink.shards(); shard++) {
        try (ShardWriter writer = sink.claim(shard)) {
          requireSeam(part, writer.claimedAt());
        }
      }
    }
  }

  /**
   * A sink that goes on under its name was asked when it got that name. Any other may have been
   * filled by a job before the exported one, of which the export says nothing.
   */
  private List<String> otherNames(List<OutputSchema> taken, ShardProgress own) {
    if (name.isEmpty()) {
      return taken.stream().map(OutputSchema::name).toList();
    }
    boolean hadItsOwn = exported().stream().anyMatch(note -> note.name().equals(name));
    return hadItsOwn && !own.equals(ShardProgress.START) ? List.of() : List.of("");
  }

  private List<ConnectorNote> exported() {
    return new ExportedSinks(from).notes();
  }

  private static Filled filled(Opener opener, String name) throws IOException {
    try (Sink sink = opener.as(name)) {
      if (sink instanceof LogSink logs) {
        return new Filled(logs.filled(), true);
      }
      try (ShardWriter first = sink.claim(0)) {
        ShardProgress progress = first.claimedAt();
        OptionalLong writer = first.lastWriter();
        return new Filled(
            progress,
            writer.isPresent()
                && (writer.getAsLong() != 0 || progress.equals(ShardProgress.START)));
      }
    }
  }

  /**
   * A sink that the exported job filled must end exactly at the export. Batches that are run again
   * may be cut elsewhere, so passing over those that it has could lose or repeat records.
   */
  private void requireSeam(Endpoint.Member sink, ShardProgress found) {
    long first = from.descent().firstBatch();
    if (!found.equals(ShardProgress.START)
        && !(isStill && found.equals(new ShardProgress(first, first)))) {
      throw new IllegalArgumentException(
          ("%s has the output of job '%s' through batch %d, and the export %s batch %d, so rows"
                  + " could be repeated or lost; stop the job that fills it with 'takt stop' and"
                  + " export that, or give another sink%s")
              .formatted(
                  sink.label(),
                  from.job(),
                  found.nextBatch() - 1,
                  isStill ? "ends with" : "was taken as the job ran, after",
                  first - 1,
                  from.growth() == null ? "" : RESTORED_JOBS));
    }
  }
}
