package takt.kafka.sink;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import takt.api.connector.LogSink;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/** What an archive says of the sink that its restored job is to take over. */
record ArchivedSink(SinkFacts facts, LogSink.Opening reached) {
  /**
   * Whether an address is of those very topics, and not of a mirror or of later ones of their
   * names.
   *
   * @throws IllegalArgumentException if it is, and would write other records
   */
  boolean isAt(KafkaAddress address, KafkaConnection connection) throws IOException {
    SinkFacts.Writing was = facts.writing();
    if (was == null
        || facts.earlierJobs() == null
        || !facts.base().equals(address.topic())
        || !hasMarkers(connection)) {
      return false;
    }
    was.requireKept(
        address.topic(), address.format().toString(), address.option("key").orElse(null));
    return true;
  }

  private boolean hasMarkers(KafkaConnection connection) throws IOException {
    long identity = reached.tips().get(reached.tips().size() - 1).identity();
    try (Topics topics = new Topics(connection)) {
      return ExportedTopics.hasIdentity(topics, facts.base() + "._batches", identity);
    }
  }

  /**
   * The archived job is no earlier job of its restored job's, which counts those rows as its own.
   */
  PinnedSink appliedTo(PinnedSink fresh) throws IOException {
    SinkFacts.Writing was = requireNonNull(facts.writing());
    PinnedSink accepting = fresh.with(fresh.connection(), was.accepted());
    long producerId = accepting.producerIds(SinkPlan.read(reached.plan())).get(0);
    List<EarlierJob> earlier =
        requireNonNull(facts.earlierJobs()).stream()
            .filter(job -> !job.producerIds().contains(producerId))
            .toList();
    PinnedSink restoredJob =
        fresh
            .after(earlier, facts.earlierPage())
            .with(fresh.connection(), was.accepted())
            .withLimits(was.limits())
            .withTopics(fresh.topics(), was.added());
    restoredJob =
        was.earlierSchemas() == null
            ? restoredJob
            : restoredJob.withSchemas(requireNonNull(fresh.schemaIds()), was.earlierSchemas());
    SchemaIds.requireKept(facts, restoredJob, "");
    return restoredJob;
  }
}
