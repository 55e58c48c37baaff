package takt.runtime.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import takt.api.RejectedException;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.DamagedDataException;
import takt.runtime.Skip;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.time.FiringOrigins;

/** Finds the {@link Skip} that would reject the origin of a stage's current record. */
public final class SkipCheck {
  /** What the stages of a phase know of each other's steps. */
  static final class Steps {
    /** By the edge that leads to a step with timers or windows. */
    private final Map<Integer, Type> keyTypes = new HashMap<>();

    private int firstJoinDepth = Integer.MAX_VALUE;
  }

  private final Frame frame;
  private final Semantics semantics;
  private final int depth;
  private final List<String> edgeNames;
  final Steps steps;

  private Map<String, String> parameters = Map.of();
  private Set<Skip> skips = Set.of();

  // Skips stay in force long after their records, and must then cost next to nothing.
  private long[] offsetBits = {};
  private boolean hasFirings;
  private boolean hasLoaded;
  private final BitSet joinedTags = new BitSet();

  SkipCheck(Frame frame, Plan plan, int depth, Steps steps) {
    semantics = plan.semantics();
    edgeNames = plan.edgeNames();
    this.frame = frame;
    this.depth = depth;
    this.steps = steps;
  }

  /** Hears of a step that has timers or windows, while the lane is made. */
  public void firesBehind(Edge edge, Type key) {
    steps.keyTypes.put(edge.id(), key);
  }

  /** Likewise of a join. */
  void makesPairs() {
    steps.firstJoinDepth = Math.min(steps.firstJoinDepth, depth);
  }

  @SuppressWarnings("ReferenceEquality")
  void begin() {
    if (frame.step().parameters() != parameters) {
      parameters = frame.step().parameters();
      skips =
          parameters.keySet().stream()
              .map(Skip::ofParameter)
              .flatMap(Optional::stream)
              .collect(Collectors.toSet());
      offsetBits = new long[skips.isEmpty() ? 0 : 1 << Byte.SIZE];
      for (Skip skip : skips) {
        if (skip instanceof Skip.Input input) {
          offsetBits[wordOf(input.offset())] |= 1L << input.offset();
        }
        hasLoaded |= skip instanceof Skip.Loaded;
        if (skip instanceof Skip.Joined joined) {
          joinedTags.set(Skip.Joined.tagOf(joined.hash()));
        }
      }
    }
    hasFirings =
        !skips.isEmpty()
            && skips.stream()
                .anyMatch(skip -> skip instanceof Skip.Firing one && one.batch() == frame.batch());
  }

  private static int wordOf(long offset) {
    return (int) (offset / Long.SIZE) & ((1 << Byte.SIZE) - 1);
  }

  /** Rejects the input record that the frame has just entered, if it is to be skipped. */
  void checkInput(long offset) {
    if (offsetBits.length != 0 && (hasLoaded || (offsetBits[wordOf(offset)] & 1L << offset) != 0)) {
      check(current());
    }
  }

  /** Likewise for a timer or a window. */
  public void checkFiring() {
    if (hasFirings) {
      check(current());
    }
  }

  /** Whether this batch has a skip that may be a pair's. */
  boolean mayHavePairs() {
    return hasFirings;
  }

  boolean hasJoined() {
    return !joinedTags.isEmpty();
  }

  boolean hasJoined(int keyTag) {
    return joinedTags.get(keyTag);
  }

  void check(Skip name) {
    if (skips.contains(name)) {
      throw new RejectedException(Skip.REASON);
    }
  }

  /**
   * Names one pair of the current record. It goes by content, since a pair's number changes when an
   * earlier partner is skipped.
   */
  Skip ofPair(String join, String json) {
    byte[] bytes = (join + json).getBytes(UTF_8);
    return new Skip.Firing(frame.batch(), Hashes.of(originSeed(), bytes, 0, bytes.length));
  }

  /**
   * Names the current record, which has this value. After a join, an origin is that of a pair's
   * later record, which may be sound and have other pairs. So the name is then of the shuffled
   * record alone, and its sender {@linkplain #checkSent rejects} the pair or record that makes it.
   */
  Skip ofHeld(Words value) {
    boolean mayBeOfPair =
        depth > steps.firstJoinDepth && Envelope.pathWords(frame.arrivedHeader) > 0;
    return mayBeOfPair ? ofShuffled(frame.arrivedHeader, value) : current();
  }

  /** Rejects the current record or pair, if a skip names what it has just written for an edge. */
  void checkSent(Edge edge, Words out, int start) {
    long header = out.array[start + 1];
    int keyAt = edge.keyAt(start, header);
    check(
        ofShuffled(
            header, new Words(out.array, keyAt + edge.keyWords(out.array, keyAt), out.size)));
  }

  /**
   * The path tells equal values apart, and the value keeps the name from passing to a sound pair
   * when another skip renumbers them. The key is left out, since it may be a lane's address.
   */
  private Skip ofShuffled(long header, Words value) {
    int edge = Envelope.edge(header);
    long seed =
        Hashes.step(
            originSeed(), Rule.SKIPS_NAME_THEIR_EDGE.holdsIn(semantics) ? named(edge, 0) : edge);
    long place = Hashes.of(seed, frame.path.array, 0, Envelope.pathWords(header));
    return new Skip.Firing(
        frame.batch(), Hashes.of(place, value.array, value.at, value.size - value.at));
  }

  private long originSeed() {
    int partition = frame.originPartition();
    return seedWith(
        frame.partition() < 0 && Rule.SKIPS_NAME_THEIR_EDGE.holdsIn(semantics)
            ? named(FiringOrigins.edgeOf(partition), partition & 1)
            : partition);
  }

  private long seedWith(long partition) {
    return Hashes.step(Hashes.step(0, partition), frame.offset());
  }

  /** A skip stays in force through an upgrade, after which an edge's number may be another's. */
  private long named(int edge, int kind) {
    byte[] name = edgeNames.get(edge).getBytes(UTF_8);
    return Hashes.of(kind, name, 0, name.length);
  }

  /** Whether the current record comes from an aggregate's result that an iteration has loaded. */
  boolean isLoadedResult() {
    return frame.partition() < 0
        && (depth == 0
            || !steps.keyTypes.containsKey(FiringOrigins.edgeOf(frame.originPartition())));
  }

  /** The same in every stage that a record, or what was made of it, comes to. */
  Skip current() {
    if (frame.partition() >= 0) {
      return new Skip.Input(frame.partition(), frame.offset());
    }
    if (isLoadedResult()) {
      // The cache keeps the partition as it was, and a running number in the key's place.
      int words = Math.min(1, frame.path.size);
      return new Skip.Loaded(
          Hashes.of(seedWith(frame.originPartition()), frame.path.array, 0, words));
    }
    Words key = keyView();
    int endIfLong = key.at + FiringOrigins.MAX_KEY_WORDS + 1;
    int words = readKey(key).isPresent() ? key.at : endIfLong;
    return new Skip.Firing(frame.batch(), Hashes.of(originSeed(), key.array, 0, words));
  }

  /** Of the timer or window that the current record comes from, as JSON. */
  String key() {
    return readKey(keyView()).orElse("(too long to show)");
  }

  private Words keyView() {
    boolean hasTime =
        Rule.FIRINGS_HAVE_TIME_IN_PATH.holdsIn(semantics)
            && FiringOrigins.hasTimeInPath(frame.originPartition(), frame.originOffset());
    int at = hasTime ? FiringOrigins.TIME_WORD + 1 : 0;
    return new Words(
        frame.path.array, at, Math.min(frame.path.size, at + FiringOrigins.MAX_KEY_WORDS));
  }

  /** Empty if the path has only the key's start and its hash. */
  private Optional<String> readKey(Words view) {
    Type type =
        Objects.requireNonNull(steps.keyTypes.get(FiringOrigins.edgeOf(frame.originPartition())));
    try {
      return Optional.of(Trees.toJson(Trees.read(type, view)));
    } catch (DamagedDataException cutShort) {
      return Optional.empty();
    }
  }
}
