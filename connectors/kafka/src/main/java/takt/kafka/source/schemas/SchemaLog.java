package takt.kafka.source.schemas;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.connectors.Pins;
import takt.connectors.registry.Registry;
import takt.connectors.registry.SchemaRulings;
import takt.kafka.BrokerRequests;
import takt.kafka.RegistrySettings;
import takt.kafka.Topics;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.retention.DeletionWatch;

/**
 * Keeps a schema registry's answers in a topic beside the cuts, where the first stored answer is
 * final. So every run reads a record with the same schema, or rejects it for the lack of one,
 * whatever the registry has gained or lost since. Thread-safe.
 */
public final class SchemaLog implements SchemaRulings, Closeable {
  /**
   * For {@code accept=}. It gains a way on, and has no figure: an id that the registry has lost
   * gets the schema that was saved for it. Off because a server that lags also lacks an id that was
   * given out again. Turn it on if the schema was deleted for good. See
   * journal/bugs/R5-lagging-registry-and-reused-id.md.
   */
  private static final String RISK = "deleted_schemas";

  private static final int VERSION = 1;

  /** Only a {@link Move} has it. */
  private static final int MOVE_VERSION = 2;

  private static final Ruling OPEN = new Ruling(null, Map.of());

  /**
   * A record of the topic: an id's schema, or the offsets before which the id counts as unknown.
   */
  record Entry(
      String registry,
      int id,
      Registry.@Nullable Schema schema,
      Map<Integer, Long> unknownBefore) {}

  /** A record of the topic: jobs that name this registry follow the answers of another address. */
  record Move(String registry, String from) {}

  private record Key(String registry, int id) {}

  private record Reading(
      BrokerRequests wire, CutTopic.Incarnation topic, Fetches fetches, Cursor cursor) {}

  private final InputTopic input;
  private final CutTopic.@Nullable Pin cuts;
  private final boolean stores;

  /** Whether an id that the registry lacks gets an earlier series' schema. */
  private final boolean takesDeleted;

  /** A range follows the answers that were stored at its submit, and stores none. */
  private final long endOffset;

  private final Map<Key, Ruling> rulings = new HashMap<>();
  private final List<Entry> settled = new ArrayList<>();

  /** For each address, the one whose answers it stands for. Its first record decides. */
  private final Map<String, String> standsFor = new HashMap<>();

  private final String address;
  private @Nullable Reading reading;
  private boolean caughtUp;
  private @Nullable DeletionWatch watch;
  private final AtomicInteger edition = new AtomicInteger();

  /** The schemas of the topic's subject, as read since the last answer about an id. */
  private @Nullable List<Registry.Schema> history;

  SchemaLog(InputTopic input) {
    this(input, Semantics.LATEST);
  }

  /** Connects to nothing yet. A job that stores no answers keeps them as long as this object. */
  public SchemaLog(InputTopic input, Semantics semantics) {
    this.input = input;
    List<String> accepted = input.pinned.accepted();
    takesDeleted =
        !Rule.SCHEMAS_ARE_VERIFIED.holdsIn(semantics)
            || (accepted != null && accepted.contains(RISK));
    address = Objects.requireNonNullElse(input.pinned.registryAddress(), "");
    TopicRange range = input.pinned.range();
    stores = input.pinned.sharedCuts() != null;
    TopicRange.Cuts followed = range == null ? null : range.cuts();
    endOffset = stores ? Long.MAX_VALUE : followed == null ? 0 : followed.schemasEndOffset();
    cuts = stores ? input.pinned.sharedCuts() : endOffset > 0 ? input.pinned.cuts() : null;
  }

  /** The name of the topic, of a log that has stored answers. */
  String name() {
    return name(Objects.requireNonNull(cuts));
  }

  static String name(CutTopic.Pin cuts) {
    return name(cuts.topic());
  }

  public static String name(String cutsTopic) {
    return cutsTopic + ".schemas";
  }

  /** Makes sure that the topic exists. */
  public static void provide(CutTopic cuts) throws IOException {
    Map<String, String> settings = new HashMap<>(cuts.pin.settings());
    settings.put("retention.ms", "-1");
    cuts.links.topics().createIfMissing(name(cuts.pin), 1, settings);
  }

  @Override
  public Ruling rule(Registry registry, int id, int partition, long offset) throws IOException {
    return rule(registry, id, partition, offset, schema -> false);
  }

  @Override
  public synchronized Ruling rule(
      Registry registry, int id, int partition, long offset, Predicate<Registry.Schema> needsOrder)
      throws IOException {
    Key key = new Key(address, id);
    try {
      if (cuts != null && (stores || !caughtUp)) {
        catchUp(cuts);
      }
      while (!rulings.getOrDefault(key, OPEN).settles(partition, offset)) {
        Entry answer = ask(registry, id, partition, offset);
        if (stores && answer.schema != null && needsOrder.test(answer.schema)) {
          storeVersionsBefore(id, registry);
        }
        store(answer);
      }
      if (cuts != null && stores && watch == null) {
        watch =
            new DeletionWatch(
                cuts.connection(), name(cuts), reading(cuts).topic.id(), this::forget);
      }
      return rulings.getOrDefault(key, OPEN);
    } catch (IOException | RuntimeException e) {
      disconnect();
      // Any other exception, or one with a cause, could pass for a complaint about the record.
      throw new IOException(e instanceof IOException ? e.getMessage() : e.toString());
    }
  }

  /**
   * Answers that are not stored come in another order on each worker, so the registry's own order
   * stands in for theirs. A producer registers a schema before it writes with it.
   */
  @Override
  public synchronized List<Registry.Schema> inOrder(Registry registry) throws IOException {
    if (history == null) {
      history = stores ? List.of() : registry.history(input.pinned.subject());
    }
    Stream<Registry.Schema> stored =
        schemasOf(address).stream().map(entry -> Objects.requireNonNull(entry.schema));
    return Stream.concat(stored, history.stream()).toList();
  }

  @Override
  public int edition() {
    return edition.get();
  }

  /** Answers last no longer than their topic, so a worker has those that a new one would get. */
  private synchronized void forget() {
    disconnect();
    rulings.clear();
    settled.clear();
    standsFor.clear();
    caughtUp = false;
    watch = null;
    edition.incrementAndGet();
  }

  @Override
  public synchronized void close() {
    if (watch != null) {
      watch.close();
    }
    disconnect();
  }

  private void disconnect() {
    if (reading != null) {
      reading.wire.close();
      reading = null;
    }
  }

  private Entry ask(Registry registry, int id, int partition, long offset) throws IOException {
    Optional<Registry.Schema> schema = registry.byId(id, input.pinned.subject());
    Map<Integer, Long> unknownBefore = new TreeMap<>();
    if (schema.isEmpty()) {
      // A producer registers a schema before it writes with it. So if the registry still lacks it
      // after the partition's end has been read, it counts as unknown for all records before that
      // end.
      unknownBefore.put(partition, Math.max(offset + 1, input.endOffset(partition)));
      Optional<Registry.Schema> stored = lastInAnySeries(id);
      boolean isInDoubt = stored.isPresent() && !takesDeleted && hasLaterId(registry, id);
      schema = registry.byId(id, input.pinned.subject());
      if (schema.isEmpty() && isInDoubt) {
        throw new IOException(
            ("%s lacks the id %d, whose schema earlier jobs have saved. If one of its servers lags, the"
                    + " job goes on once that has caught up. If the schema was deleted for good, give"
                    + " 'takt reconnect' the source's address with accept=%s, to read with the saved one")
                .formatted(registry, id, RISK));
      }
      if (schema.isEmpty() && takesDeleted) {
        schema = stored;
      }
    }
    return new Entry(address, id, schema.orElse(null), schema.isEmpty() ? unknownBefore : Map.of());
  }

  /** Producers cache an id, and go on writing with it after the registry has deleted its schema. */
  private Optional<Registry.Schema> lastInAnySeries(int id) {
    return ofAllSeries()
        .filter(entry -> entry.id == id)
        .reduce((earlier, later) -> later)
        .map(Entry::schema);
  }

  /**
   * Without a later id, this one is as unknown as any that is yet to be given out. With one, it has
   * either been deleted or been given out again, and answers that may come from several servers
   * cannot tell which.
   */
  private boolean hasLaterId(Registry registry, int id) throws IOException {
    String subject = input.pinned.subject();
    int highest = ofAllSeries().mapToInt(Entry::id).max().orElse(id);
    return registry.latestId(subject) > id
        || (highest > id && registry.byId(highest, subject).isPresent());
  }

  private Stream<Entry> ofAllSeries() {
    String first = RegistryMoves.firstSeries(address);
    return settled.stream()
        .filter(entry -> RegistryMoves.firstSeries(entry.registry).equals(first));
  }

  /** So the order is the same again after the topic has been deleted. */
  private void storeVersionsBefore(int id, Registry registry) throws IOException {
    String subject = input.pinned.subject();
    for (int earlier : registry.idsBefore(id, subject)) {
      if (rulings.getOrDefault(new Key(address, earlier), OPEN).schema() == null) {
        store(new Entry(address, earlier, registry.byId(earlier, subject).orElse(null), Map.of()));
      }
    }
  }

  private void store(Entry entry) throws IOException {
    if (cuts == null || !stores) {
      apply(entry);
      history = null;
      return;
    }
    // The topic may have been made anew since the registry moved.
    String given = new RegistrySettings(input.pinned.connection()).address();
    if (!given.equals(address)) {
      note(new Move(given, address));
    }
    append(cuts, Pins.write(VERSION, entry));
  }

  private void append(CutTopic.Pin pin, String text) throws IOException {
    var record = new SimpleRecord(System.currentTimeMillis(), text.getBytes(UTF_8));
    PlainWrites.append(reading(pin).wire, pin.connection(), 0, record);
    catchUp(pin);
  }

  /** The address whose stored answers this one stands for, or null if no record names it. */
  synchronized @Nullable String storedAs(String registry) throws IOException {
    if (cuts != null && !caughtUp && !isDeleted(cuts)) {
      catchUp(cuts);
    }
    return standsFor.get(registry);
  }

  /** The stored schemas that this job follows, oldest first. */
  synchronized List<Entry> schemas() throws IOException {
    return storedAs(address) == null ? List.of() : schemasOf(address);
  }

  /** An id for which two series of answers have stored different schemas. */
  synchronized OptionalInt idWithTwoSchemas() {
    Map<Integer, Entry> first = new HashMap<>();
    for (Entry entry : ofAllSeries().toList()) {
      Entry earlier = first.putIfAbsent(entry.id, entry);
      if (earlier != null && !Objects.equals(earlier.schema, entry.schema)) {
        return OptionalInt.of(entry.id);
      }
    }
    return OptionalInt.empty();
  }

  /** Stores an answer before any record asks for it. */
  synchronized void note(Entry answer) throws IOException {
    if (cuts != null && stores) {
      append(cuts, Pins.write(VERSION, answer));
    }
  }

  /** The schemas that are stored under an address, oldest first. */
  synchronized List<Entry> schemasOf(String registry) {
    return settled.stream().filter(entry -> entry.registry.equals(registry)).toList();
  }

  synchronized void note(Move move) throws IOException {
    if (cuts != null && stores && storedAs(move.registry) == null) {
      append(cuts, Pins.write(MOVE_VERSION, move));
    }
  }

  private void catchUp(CutTopic.Pin pin) throws IOException {
    if (!stores && isDeleted(pin)) {
      caughtUp = true;
      return;
    }
    Reading its = reading(pin);
    List<TopicRecord> read;
    do {
      read = its.fetches.awaitRecords(its.cursor);
      for (TopicRecord each : read) {
        if (each.offset() < endOffset) {
          String text = new String(each.bytes(), each.start(), each.length(), UTF_8);
          take(text);
        }
      }
    } while (!read.isEmpty());
    caughtUp = true;
  }

  private void take(String record) throws IOException {
    if (Pins.version(record) == MOVE_VERSION) {
      Move move = Pins.read(record, MOVE_VERSION, Move.class);
      standsFor.putIfAbsent(move.registry, move.from);
      return;
    }
    Entry entry = Pins.read(record, MOVE_VERSION, Entry.class);
    standsFor.putIfAbsent(entry.registry, entry.registry);
    if (apply(entry)) {
      settled.add(entry);
    }
  }

  /** Users delete the topic to have the registry asked again. */
  private static boolean isDeleted(CutTopic.Pin pin) throws IOException {
    try (Topics topics = new Topics(pin.connection())) {
      return topics.describe(name(pin)).isEmpty();
    }
  }

  private Reading reading(CutTopic.Pin pin) throws IOException {
    if (reading == null) {
      BrokerRequests wire = new BrokerRequests(pin.connection(), name(pin));
      var topic = new CutTopic.Incarnation(wire);
      Fetches fetches = new Fetches(wire, topic, System::currentTimeMillis);
      reading = new Reading(wire, topic, fetches, CutTopic.cursor(0, 0));
    }
    return reading;
  }

  /**
   * Applies an entry. An id's first schema is final, and so are the offsets before which it was
   * unknown.
   *
   * @return whether it gave its id a schema
   */
  private boolean apply(Entry entry) {
    Key key = new Key(entry.registry, entry.id);
    Ruling before = rulings.getOrDefault(key, OPEN);
    if (before.schema() == null) {
      Map<Integer, Long> unknownBefore = new HashMap<>(before.unknownBefore());
      entry.unknownBefore.forEach(
          (partition, end) -> unknownBefore.merge(partition, end, Math::max));
      rulings.put(key, new Ruling(entry.schema, Map.copyOf(unknownBefore)));
    }
    return before.schema() == null && entry.schema != null;
  }
}
