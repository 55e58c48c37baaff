package takt.api.migrations;

import static takt.api.connector.Semantics.V2;
import static takt.api.connector.Semantics.V3;
import static takt.api.connector.Semantics.V4;
import static takt.api.connector.Semantics.V5;
import static takt.api.connector.Semantics.V6;

import takt.api.connector.Semantics;

/**
 * Each way in which a release has changed what a job does, and the first {@link Semantics} that has
 * it. A new job has them all.
 *
 * <p>Stored batches must replay as they ran, so the earlier ways cannot be converted or deleted.
 * Code chooses between the ways by asking for a rule, and never for a release. A rule's semantics
 * never change once it is released.
 */
public enum Rule {
  // Files

  /** Every CSV file's header must have the job's fields. */
  HEADERS_ARE_CHECKED(V2),
  /** A CSV row that equals its file's header is no record. */
  REPEATED_HEADER_IS_REJECTED(V2),
  /** A CSV row of delimiters alone is told from a record. */
  EMPTY_CSV_ROWS_ARE_KNOWN(V2),
  /** Nor is a header that follows a byte order mark, as in files that were joined. */
  MARKED_HEADER_IS_REJECTED(V3),
  /** The scanner finds the true end of a CSV record that is too long. */
  LONG_CSV_RECORDS_ARE_MEASURED(V5),
  /** A source's pin holds its rules for doubtful and empty rows. */
  CSV_RULES_ARE_PINNED(V6),

  // Decoding

  /** A column or key may differ from its field's name in case or separators. */
  SIMILAR_NAMES_MATCH(V2),
  /** An optional field may be absent but not malformed, and all marks of null count. */
  OPTIONAL_IS_NOT_LENIENT(V2),
  /** A key that is nearly an optional field's name does not pass as its absence. */
  MISSPELT_OPTIONALS_ARE_FOUND(V3),
  /** Avro's booleans, integers, decimals and maps must fit their types, and times have units. */
  AVRO_VALUES_ARE_CHECKED(V3),
  /** A Protobuf value that does not fit its field is no default. */
  PROTOBUF_VALUES_ARE_CHECKED(V3),
  /** A message's indexes may count as the text does, or as protoc does. */
  PROTOBUF_INDEXES_COUNT_BOTH_WAYS(V3),
  /** Bytes that a decoder has changed are put back. */
  DECODERS_MAY_WRITE_TO_INPUT(V3),
  /** An object none of whose keys is a field is no record. */
  JSON_OF_STRANGERS_IS_REJECTED(V4),
  /** A byte order mark before a CSV record is skipped. */
  CSV_VALUES_MAY_HAVE_A_MARK(V5),
  /** The key {@code _x} is that of the component {@code _x}. */
  UNDERSCORED_KEYS_MATCH(V5),
  /** An Avro number's {@code connect.name} can give its unit of time. */
  DEBEZIUM_TIMES_HAVE_UNITS(V5),
  /** A schema's extensions are read as its fields are. */
  PROTOBUF_EXTENSIONS_ARE_FIELDS(V5),
  /** A schema may write its numbers in octal or hexadecimal. */
  PROTOBUF_NUMBERS_HAVE_ANY_BASE(V5),
  /** A JSON number becomes a float without passing through a double. */
  JSON_NUMBERS_ROUND_ONCE(V5),
  /** The marks on a collection's type arguments count. */
  ELEMENTS_MAY_BE_MARKED_NULLABLE(V6),
  /** Input may have the rare values that outputs hold, such as NaN. */
  OUTPUT_VALUES_ARE_READ(V6),
  /** A source's pin holds each field's unit of time, which the first schema no longer decides. */
  UNITS_ARE_PINNED(V6),
  /** A job takes no schema that its registry has deleted, or that another registry gave. */
  SCHEMAS_ARE_VERIFIED(V6),

  // Values, rows and state

  /** A float's output is the double with the same shortest decimal. */
  FLOATS_KEEP_THEIR_DIGITS(V2),
  /** A sum that overflows 64 bits fails the job. */
  SUMS_REFUSE_OVERFLOW(V2),
  /** A map that is read, parsed or given as a parameter has the order of its keys. */
  MAPS_ARE_SORTED(V3),
  /** An iterator starts anew in a stored list that has been emptied. */
  ITERATORS_SURVIVE_EMPTYING(V3),
  /** A block says where each row belongs in its batch, and that decides its log in a sink. */
  ROWS_HAVE_PLACES(V4),
  /** A small list or map lies in its key's own entry. */
  SMALL_COLLECTIONS_ARE_PACKED(V4),
  /** A parameter's stored value may have been set for code with other fields. */
  PARAMETERS_MAY_BE_OLDER(V5),
  /** An iteration's cache stands between the load's stores and its own. */
  CACHE_FOLLOWS_THE_LOAD(V5),
  /** With many partitions, the ranges of a split key are coarser. */
  RANGES_FOLLOW_PARTITIONS(V6),

  // Operators

  /** Windows that overlap much are made of panes. */
  SLIDING_WINDOWS_HAVE_PANES(V2),
  /** A record behind the watermark may still join a session. */
  SESSIONS_TAKE_STRAGGLERS(V2),
  /** Paned windows of longs have a store of running sums. */
  PANES_KEEP_SUMS(V3),
  /** A key's later sessions have a store of their own. */
  LATER_SESSIONS_ARE_APART(V3),
  /** Stragglers reach the sessions' own operator, in order with the other records. */
  STRAGGLERS_SHARE_THE_OPERATOR(V3),
  /** An aggregation hands on a copy of a value that could be changed. */
  RESULTS_ARE_COPIED(V3),
  /** Records are combined early only where that keeps their order. */
  AGGREGATORS_KEEP_ORDER(V3),
  /** The steps after a union exist once, and its records' paths sort as they came. */
  UNIONS_KEEP_ORDER(V3),
  /** A join's page has a limit in bytes. */
  JOIN_PAGES_ARE_BOUNDED(V3),
  /** An iteration numbers the records of one input record, whichever code made them. */
  SIBLINGS_ARE_NUMBERED(V3),
  /** A job cannot repeat zero times. */
  ITERATIONS_ARE_AT_LEAST_ONE(V3),
  /** A pair that throws is rejected alone. */
  JOINS_REJECT_PAIRS(V4),
  /** A tombstone deletes the row of a broadcast table that had its key. */
  TABLES_TAKE_TOMBSTONES(V4),
  /** A row's owner, and not the source, passes on a tombstone that finds no row. */
  OWNERS_JUDGE_TOMBSTONES(V5),
  /** No decoder sees a tombstone, and one whose key does not fit is a reject. */
  TOMBSTONES_ARE_NOT_DECODED(V5),

  // Failures

  /** A failure that looks like an outage makes the batch wait. */
  OUTAGES_ARE_NOT_REJECTS(V2),
  /** A fatal error or a resource's fault is never a reject, even if the job catches it. */
  RESOURCE_FAULTS_FAIL_THE_BATCH(V3),
  /** A record whose failure may pass is tried again at once. */
  FAILED_RECORDS_ARE_RETRIED(V3),
  /** A failure's causes give its verdict, in a replay too, and poison gets no second try. */
  FAILURES_ARE_JUDGED_BY_CAUSE(V4),
  /** A skip stays valid when other edges are renumbered, and may name a record of a pair. */
  SKIPS_NAME_THEIR_EDGE(V5),

  // Event time

  /** A front follows a leap only once that has waited and found support. */
  LEAPS_WAIT_FOR_VOTES(V2),
  /** A partition whose records are all dropped is not idle. */
  DROPPED_RECORDS_ARE_HEARD(V2),
  /** A leap that few records back waits longer, and a proven front keeps a way back. */
  LEAPS_MAY_BE_OUTNUMBERED(V3),
  /** The watermark begins only once it would close something. */
  WATERMARK_BEGINS_WHEN_DUE(V3),
  /** It stays a source's lag behind the present, even if that source is idle. */
  WATERMARK_LAGS_THE_PRESENT(V3),
  /** A partition without records is waited for by its own idle time. */
  UNHEARD_PARTITIONS_HAVE_THEIR_OWN_WAIT(V3),
  /** An idle front of few records is left out if it lies far ahead. */
  YOUNG_FRONTS_ARE_DOUBTED(V3),
  /** A job without watermarks hands none on. */
  CARRIES_HOLD_NO_NEEDLESS_WATERMARK(V3),
  /** A batch's first stage does not wait for the carry of the one before. */
  STAGE_ZERO_NEEDS_NO_WATERMARK(V4),
  /** What a partition brings after a pause counts only after the idle time. */
  RESUMED_PARTITIONS_SETTLE(V4),
  /** A timer of a later round, or of the last time, is ordered by its path. */
  FIRINGS_HAVE_TIME_IN_PATH(V4),
  /** A silent source is not passed while others replay history. */
  HISTORY_IS_WAITED_FOR(V6),
  /** A job with timers counts the records that come behind the watermark. */
  RECORDS_BEHIND_TIMERS_ARE_COUNTED(V6),

  // A job's life. Its semantics also show that every node of its cluster knows these

  /** The output of a job that does not run expires as a running job's does. */
  STOPPED_OUTPUT_EXPIRES(V2),
  /** A job's record says in which code it ended. */
  ENDS_ARE_RECORDED(V3),
  /** A Kafka source is pinned in version 5, with the closings of its range. */
  RANGES_HAVE_CLOSINGS(V5),
  /** An upgrade may extend a sink, and its pin is completed. */
  SINKS_ARE_TENDED(V5),
  /** A sink's plan names the only system that gets the job's rows. */
  SINKS_KNOW_THEIR_SYSTEM(V5),
  /** No shard of a sink writes before its floor is stored. */
  SHARDS_NEED_PERMITS(V5),
  /** A source's pin has the id of its topic of cuts. */
  CUTS_ARE_PINNED_BY_ID(V6),
  /** A restored job's gateways know that its topic lacks earlier idempotency keys. */
  LOST_KEYS_ARE_KNOWN(V6),
  /** Rows may be held at the brokers until their batch is committed. */
  SINKS_MAY_BE_GATED(V6),
  /** Two jobs write to one topic only if one of them says so. */
  SINK_TOPICS_ARE_EXCLUSIVE(V6),
  /** Each writer of a sink's shard claims it under a new id. */
  WRITERS_HAVE_OWN_IDS(V6),
  /** No shard of a sink commits beyond the stored lead of its first. */
  FIRST_SHARD_LEADS(V6),
  /** A sink's shards may begin to take turns in mid-job. */
  TURNS_BEGIN_AT_A_BATCH(V6),
  /** An archived job must say which of its options are secret. */
  SECRET_OPTIONS_ARE_MARKED(V6),
  /** A jar's packages have the titles and versions of its manifest. */
  JARS_DESCRIBE_PACKAGES(V6);

  private final Semantics since;

  Rule(Semantics since) {
    this.since = since;
  }

  public boolean holdsIn(Semantics semantics) {
    return semantics.compareTo(since) >= 0;
  }
}
