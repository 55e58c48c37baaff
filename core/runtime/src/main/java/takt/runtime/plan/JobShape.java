package takt.runtime.plan;

import static java.util.Objects.requireNonNull;
import static takt.runtime.plan.Definition.require;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.runtime.Drops;
import takt.runtime.OutputSchema;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.exec.Feedback;
import takt.runtime.state.DropCounts;
import takt.runtime.state.KeyLookup;
import takt.runtime.state.StoreShape;
import takt.runtime.time.TimeFeedback;

/**
 * All of a job that outlasts an upgrade. Stored as JSON.
 *
 * @param oneZero whether {@code -0.0} is the key {@code 0.0}; false in version 1
 * @param storeStages the stage that uses each of the stores; null before version 3
 * @param counters the names of the job's own; null before version 4
 */
public record JobShape(
    int version,
    List<StoreShape> stores,
    String carry,
    List<Typed> parameters,
    List<OutputSchema> outputs,
    boolean oneZero,
    @Nullable List<Integer> storeStages,
    @Nullable List<String> counters) {
  static final int VERSION = 4;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** In the shapes of {@link #ofKeys}. No name has it. */
  private static final String BETWEEN_NAMES = ",";

  /**
   * @param type as {@link Shapes#describe} gives it
   */
  record Typed(String name, String type) {}

  String toJson() {
    try {
      return JSON.writeValueAsString(this);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The names of the states, in a stored shape, whose keys can hold {@code -0.0}. */
  public static List<String> signedZeroStates(String json) {
    JobShape shape = parse(json);
    return shape.stores.stream()
        .filter(store -> !shape.oneZero && store.hasFloatingKey())
        .map(StoreShape::name)
        .toList();
  }

  public static List<OutputSchema> outputsOf(String json) {
    return parse(json).outputs;
  }

  /**
   * The first shape's state and what only the second has, with the second's outputs and parameters.
   */
  public static String stateBehind(String json, String liveJson) {
    JobShape own = parse(json);
    JobShape live = parse(liveJson);
    List<StoreShape> stores = Stream.concat(own.stores.stream(), live.storesNotIn(own)).toList();
    return new JobShape(
            own.version,
            stores,
            own.carry,
            live.parameters,
            live.outputs,
            own.oneZero,
            null,
            own.counters)
        .toJson();
  }

  /**
   * The user's names for the states, windows and joins of which only the first shape has a store.
   */
  public static List<String> statesOnlyIn(String json, String otherJson) {
    JobShape shape = parse(json);
    return shape.storesNotIn(parse(otherJson)).map(shape::ownerOf).distinct().toList();
  }

  private Stream<StoreShape> storesNotIn(JobShape other) {
    return stores.stream()
        .filter(own -> other.stores.stream().noneMatch(its -> its.name().equals(own.name())));
  }

  public static KeyLookup lookup(String json, DropCounts drops, String state, String key) {
    JobShape shape = parse(json);
    return new KeyLookup(shape.stores, drops, shape.oneZero, state, key);
  }

  /** Every status asks, so only a shape that lists some is parsed. */
  public static List<String> counters(String json) {
    return json.contains("\"counters\":[\"") ? requireNonNull(parse(json).counters) : List.of();
  }

  public static DropCounts dropsAfter(DropCounts before, String olderJson, String newerJson) {
    return before.after(parse(olderJson).stores, parse(newerJson).stores);
  }

  /**
   * A definition for a second try, if the keys of the program with the first shape would not have
   * the words that they have in the stored one. Otherwise null.
   */
  public static @Nullable Definition keepingKeys(
      String json, String storedJson, Semantics semantics) {
    Map<Type, Type> kept = new HashMap<>();
    List<StoreShape> stores = parse(json).stores;
    try {
      for (StoreShape old : withEnumKeys(storedJson)) {
        List<String> names = List.of(old.name().split(BETWEEN_NAMES, -1));
        stores.stream()
            .filter(store -> names.contains(store.name()))
            .forEach(store -> store.keptKeys(old).forEach(kept::putIfAbsent));
      }
    } catch (IllegalArgumentException forTheUpgradesCheckToReport) {
      return null;
    }
    if (kept.isEmpty()) {
      return null;
    }
    Definition definition = new Definition(semantics);
    definition.codecs.keepKeys(kept);
    return definition;
  }

  /** The least shape that {@link #keepingKeys} takes for this one. It is empty for most jobs. */
  public static String ofKeys(String json) {
    Map<String, StoreShape> byKey = new LinkedHashMap<>();
    for (StoreShape store : withEnumKeys(json)) {
      // Stores whose keys are stored alike may still have different enums, so each is named.
      byKey.merge(
          store.key(),
          new StoreShape(store.name(), store.key(), "", 0),
          (all, one) -> new StoreShape(all.name() + BETWEEN_NAMES + one.name(), all.key(), "", 0));
    }
    List<StoreShape> stores = List.copyOf(byKey.values());
    return stores.isEmpty()
        ? ""
        : new JobShape(VERSION, stores, "", List.of(), List.of(), true, null, null).toJson();
  }

  private static List<StoreShape> withEnumKeys(String json) {
    return json.contains("enum")
        ? parse(json).stores.stream().filter(StoreShape::hasEnumKey).toList()
        : List.of();
  }

  static JobShape parse(String json) {
    try {
      int version = JSON.readTree(json).path("version").asInt();
      require(
          version >= 1 && version <= VERSION,
          "The job's shape has version %d, unknown to this release",
          version);
      return JSON.readValue(json, JobShape.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("The job's stored shape is damaged", e);
    }
  }

  /**
   * Whether both can work on the same stores. Each store must stay in its stage, since a batch's
   * first stages can run before the last ones of the batch before.
   */
  boolean hasStateOf(JobShape other) {
    return other.storeStages != null
        && stageByStore().equals(other.stageByStore())
        && carry.equals(other.carry)
        && oneZero == other.oneZero;
  }

  private Map<StoreShape, Integer> stageByStore() {
    Map<StoreShape, Integer> stages = new HashMap<>();
    for (int index = 0; index < stores.size(); index++) {
      stages.put(stores.get(index), requireNonNull(storeStages).get(index));
    }
    return stages;
  }

  /** The user's name for the state, window or join that a store is a part of. */
  private String ownerOf(StoreShape store) {
    String join = store.owner().replaceFirst("-(first|second)$", "");
    boolean isPages = stores.stream().anyMatch(each -> each.name().equals(join + Joining.BOUNDS));
    return isPages ? join : store.owner();
  }

  /** Throws {@link IllegalArgumentException} unless a job of this shape can take over. */
  void checkReplaces(JobShape older, Drops drops) {
    List<String> streaming = List.of(Feedback.NONE.shape(), TimeFeedback.INSTANCE.shape());
    require(
        carry.equals(older.carry) || streaming.containsAll(List.of(carry, older.carry)),
        "Batches handed on %s, and would now hand on %s; submit this as a new job",
        older.carry,
        carry);
    for (StoreShape old : older.stores) {
      List<StoreShape> same = stores.stream().filter(s -> s.name().equals(old.name())).toList();
      String owner = older.ownerOf(old);
      require(
          !same.isEmpty() || drops.has(owner) || drops.has(old.owner()),
          "State '%s' was removed or renamed; keep it, or lose it with --drop %s",
          old.name(),
          owner);
      same.forEach(store -> store.checkReplaces(old, drops));
    }
    for (Typed old : older.parameters) {
      parameters.stream()
          .filter(now -> now.name().equals(old.name()))
          .forEach(now -> Shapes.checkParameterGrowth(old.name(), old.type(), now.type(), drops));
    }
    for (OutputSchema old : older.outputs) {
      boolean kept =
          outputs.stream()
              .anyMatch(each -> each.name().equals(old.name()) && each.widest(old).equals(each));
      require(
          kept || drops.has(old.name()),
          "Output '%s' was removed, or lost columns; keep it, or stop filling them with --drop %s",
          old.name(),
          old.name());
    }
  }
}
