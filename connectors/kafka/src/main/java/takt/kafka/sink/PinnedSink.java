package takt.kafka.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.SinkContext;
import takt.connectors.Pins;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;

/**
 * All that is fixed about a job's sink when it is submitted. The progress, its id and the shards
 * are only in version 1, which published in transactions; see {@link
 * takt.kafka.migrations.OldProgress}.
 *
 * @param topics one for each of the job's outputs, in their order
 * @param markers the topic that lists whole batches
 * @param markersEnd where the topic of markers ended at the submit, so that none of this job's lies
 *     before it; null in a pin of an earlier release
 * @param claimed true since every release that reads this pin claims before it writes; null in a
 *     pin of an earlier release
 * @param key the column whose text is a record's key
 * @param schemaIds each topic's in the registry, if the format has one
 * @param earlierSchemas those that upgrades have replaced, oldest first
 * @param accepted null while an operator has accepted nothing
 * @param inherits true if the topics had the rows of an exported job, and otherwise null
 * @param earlierJobs those whose rows the topics may have, newest first; null if no export has said
 * @param earlierPage has the jobs before those, if there was no room for all
 * @param ordersByPartition true if rows keep their order only within each partition, and otherwise
 *     null
 * @param risks the unsafe settings that are accepted; null if that was not stored
 * @param limits those that have replaced the {@link SinkPlan}'s, oldest first; null if none has
 * @param added the topics that upgrades have added, oldest first; null if there is none
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PinnedSink(
    KafkaConnection connection,
    List<String> topics,
    String markers,
    @Nullable Long markersEnd,
    @Nullable Boolean claimed,
    String format,
    @Nullable String key,
    @Nullable List<Integer> schemaIds,
    @Nullable List<EarlierSchema> earlierSchemas,
    @Nullable String progress,
    @Nullable String progressId,
    @Nullable Integer shards,
    @Nullable Accepted accepted,
    @Nullable Boolean inherits,
    @Nullable List<EarlierJob> earlierJobs,
    @Nullable EarlierPage earlierPage,
    @Nullable Boolean ordersByPartition,
    @Nullable List<String> risks,
    @Nullable List<RowLimits> limits,
    @Nullable List<AddedTopic> added) {
  private static final int VERSION = 5;

  /**
   * Lets a job fill topics that another fills too. There is no figure, since the request is
   * otherwise refused. It is off because each record may then get two rows. Give it if the jobs'
   * rows belong together. See journal/bugs/R5-X1-jobs-on-one-sink.md.
   */
  private static final String SHARED = "shared_topic";

  /** The schema that an output had while it had this many columns. */
  record EarlierSchema(String output, int columns, int id) {}

  static PinnedSink of(
      KafkaAddress address,
      KafkaConnection connection,
      TopicNames names,
      SinkContext job,
      @Nullable List<Integer> schemaIds) {
    return new PinnedSink(
        connection,
        names.topicsOf(job.outputs()),
        names.base() + "._batches",
        null,
        true,
        address.format().toString(),
        address.option("key").orElse(null),
        schemaIds,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        ordersByPartition(address),
        null,
        null,
        null);
  }

  /**
   * With {@code order=partition} no partition waits for another, and one write takes all its
   * batches that are due. With 20 ms batches and 16 fsynced partitions that held a p99 of 294 ms,
   * where the strict sink stayed 18 s behind. It is off because a consumer may then see a batch's
   * rows before an earlier one's. Turn it on if a write takes about as long as a batch, and
   * consumers need order only by key, or follow the list of whole batches. See
   * journal/decisions/order-by-partition.md.
   */
  private static @Nullable Boolean ordersByPartition(KafkaAddress address) {
    String order = address.option("order").orElse("batch");
    return switch (order) {
      case "batch" -> null;
      case "partition" -> true;
      default ->
          throw new IllegalArgumentException(
              "order=%s in the address of topic '%s' must be batch or partition"
                  .formatted(order, address.topic()));
    };
  }

  PinnedSink submittedAt(long end) {
    return changed(
        connection, schemaIds, earlierSchemas, accepted, inherits, earlierJobs, earlierPage, end);
  }

  PinnedSink withSchemas(List<Integer> ids, List<EarlierSchema> earlier) {
    return changed(
        connection, ids, earlier, accepted, inherits, earlierJobs, earlierPage, markersEnd);
  }

  PinnedSink with(KafkaConnection next, @Nullable Accepted more) {
    return changed(
        next, schemaIds, earlierSchemas, more, inherits, earlierJobs, earlierPage, markersEnd);
  }

  PinnedSink accepting(Collection<String> more) {
    List<String> all =
        Stream.concat(Stream.ofNullable(risks).flatMap(List::stream), more.stream())
            .distinct()
            .sorted()
            .toList();
    return tended(all, limits);
  }

  PinnedSink withLimits(@Nullable List<RowLimits> next) {
    return tended(risks, next);
  }

  private PinnedSink tended(
      @Nullable List<String> nextRisks, @Nullable List<RowLimits> nextLimits) {
    return changed(
        connection,
        schemaIds,
        earlierSchemas,
        accepted,
        inherits,
        earlierJobs,
        earlierPage,
        markersEnd,
        nextRisks,
        nextLimits);
  }

  PinnedSink inheriting() {
    return changed(
        connection,
        schemaIds,
        earlierSchemas,
        accepted,
        true,
        earlierJobs,
        earlierPage,
        markersEnd);
  }

  PinnedSink after(@Nullable List<EarlierJob> jobs, @Nullable EarlierPage page) {
    return changed(
        connection, schemaIds, earlierSchemas, accepted, inherits, jobs, page, markersEnd);
  }

  private PinnedSink changed(
      KafkaConnection connection,
      @Nullable List<Integer> schemaIds,
      @Nullable List<EarlierSchema> earlierSchemas,
      @Nullable Accepted accepted,
      @Nullable Boolean inherits,
      @Nullable List<EarlierJob> earlierJobs,
      @Nullable EarlierPage earlierPage,
      @Nullable Long markersEnd) {
    return changed(
        connection,
        schemaIds,
        earlierSchemas,
        accepted,
        inherits,
        earlierJobs,
        earlierPage,
        markersEnd,
        risks,
        limits);
  }

  private PinnedSink changed(
      KafkaConnection connection,
      @Nullable List<Integer> schemaIds,
      @Nullable List<EarlierSchema> earlierSchemas,
      @Nullable Accepted accepted,
      @Nullable Boolean inherits,
      @Nullable List<EarlierJob> earlierJobs,
      @Nullable EarlierPage earlierPage,
      @Nullable Long markersEnd,
      @Nullable List<String> risks,
      @Nullable List<RowLimits> limits) {
    return new PinnedSink(
        connection,
        topics,
        markers,
        markersEnd,
        claimed,
        format,
        key,
        schemaIds,
        earlierSchemas,
        progress,
        progressId,
        shards,
        accepted,
        inherits,
        earlierJobs,
        earlierPage,
        ordersByPartition,
        risks,
        limits,
        added);
  }

  PinnedSink withTopics(List<String> all, @Nullable List<AddedTopic> ofUpgrades) {
    return new PinnedSink(
        connection,
        all,
        markers,
        markersEnd,
        claimed,
        format,
        key,
        schemaIds,
        earlierSchemas,
        progress,
        progressId,
        shards,
        accepted,
        inherits,
        earlierJobs,
        earlierPage,
        ordersByPartition,
        risks,
        limits,
        ofUpgrades);
  }

  /** Notes the plan of one of its topics, which the {@link SinkPlan} may lack. */
  PinnedSink adding(AddedTopic topic) {
    List<AddedTopic> all =
        Stream.concat(Stream.ofNullable(added).flatMap(List::stream), Stream.of(topic)).toList();
    int bytes = topic.plan().maxBatchBytes();
    return withTopics(topics, all)
        .withLimits(
            limits == null ? null : limits.stream().map(each -> each.adding(bytes)).toList());
  }

  boolean isShared() {
    return risks != null && risks.contains(SHARED);
  }

  public Accepted acceptedOrNothing() {
    return accepted == null ? Accepted.NOTHING : accepted;
  }

  /** Whether every opening of the job has made a claim. 0.3.0 did so for a job from an export. */
  public boolean claimsBeforeRows() {
    return claimed != null || inherits != null;
  }

  /** The job's, by era. */
  List<Long> producerIds(SinkPlan plan) {
    Accepted given = acceptedOrNothing();
    Accepted.Stay stay = given.stayIn(given.cluster());
    List<Long> there = stay == null ? List.of(plan.producerId()) : stay.producerIds();
    // Losses that were accepted since have ids of the same cluster.
    return Stream.concat(there.stream(), given.producerIds().stream().skip(there.size() - 1L))
        .toList();
  }

  /** The earlier jobs, unless an operator has accepted that their rows may be missing. */
  List<EarlierJob> watchedJobs() {
    return earlierJobs == null || acceptedOrNothing().gapsBeforeMs() > 0 ? List.of() : earlierJobs;
  }

  @Nullable EarlierPage watchedPage() {
    return acceptedOrNothing().gapsBeforeMs() > 0 ? null : earlierPage;
  }

  /** The topic in the sink's address, with which the names of all others start. */
  String base() {
    return markers.substring(0, markers.lastIndexOf('.'));
  }

  /** See {@link SinkClaims}. */
  String claims() {
    return base() + "._claims";
  }

  /** See {@link EarlierPage}. */
  String pages() {
    return base() + "._earlier";
  }

  static PinnedSink read(String pinned) throws IOException {
    return Pins.read(pinned, VERSION, PinnedSink.class);
  }

  /**
   * Version 3 adds what is accepted or inherited, and {@link #markersEnd}; 4 adds {@link #claimed}
   * and the order; 5 adds an accepted cluster, the risks, the limits and {@link #added}.
   */
  String write() throws IOException {
    boolean isPlain =
        accepted == null && inherits == null && earlierJobs == null && markersEnd == null;
    boolean isTended =
        acceptedOrNothing().cluster() != null || risks != null || limits != null || added != null;
    return Pins.write(isTended ? VERSION : claimed != null ? 4 : isPlain ? 2 : 3, this);
  }

  List<String> allTopics() {
    return Stream.concat(topics.stream(), Stream.of(markers)).toList();
  }
}
