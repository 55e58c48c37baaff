package takt.sim.check;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.engine.log.Manifest;
import takt.runtime.Lane;
import takt.runtime.Program;
import takt.runtime.Routing;
import takt.runtime.StageResult;
import takt.runtime.Step;

/**
 * Checks that no member of a pair takes wrong state for verified, also one whose receipts never
 * count. It watches every lane of one job. Whenever one is told that batches will not be undone,
 * what it made of them must be what its partners made. And the lanes together must have made the
 * manifest's digests, which cover each write to the state, and rows that are the plain loop's.
 */
public final class MemberJudge {
  private record Made(long input, long work, long output) {
    static final Made NOTHING = new Made(0, 0, 0);

    Made plus(Made other) {
      return new Made(input + other.input, work + other.work, output + other.output);
    }
  }

  private record Placed(long batch, int routingHash) {}

  /** What one lane of one process has run. */
  private final class Track {
    final NavigableMap<Long, Made> unverified = new TreeMap<>();
    BitSet groups = new BitSet();
    int keyGroups;
    int routingHash;

    /** {@link Long#MAX_VALUE} outside a paired attempt's live batches. */
    long verified = Long.MAX_VALUE;

    /** The batch that a stop has returned to. The lane may yet drop its state instead. */
    long returnedTo = Long.MIN_VALUE;

    void called(String method, Object[] args, @Nullable Object result) {
      switch (method) {
        case "assign" -> {
          verify(returnedTo);
          forget();
          groups = (BitSet) ((BitSet) args[0]).clone();
          keyGroups = ((Routing) args[1]).laneOfGroup().length;
          routingHash = Arrays.hashCode(((Routing) args[1]).laneOfGroup());
        }
        case "distrustCarriesAfter" -> verified = groups.isEmpty() ? verified : (long) args[0];
        case "committed" -> verify(returnedTo == Long.MIN_VALUE ? (long) args[0] : Long.MIN_VALUE);
        case "undoAfter" -> returnedTo = returnedTo == Long.MIN_VALUE ? (long) args[0] : returnedTo;
        case "drop", "dropAll" -> forget();
        default -> {
          if (result instanceof StageResult its && verified < Long.MAX_VALUE) {
            Made made = new Made(its.inputDigest(), its.workDigest(), its.outputDigest());
            unverified.merge(((Step) args[0]).batch(), made, Made::plus);
          }
        }
      }
    }

    private void forget() {
      unverified.clear();
      verified = Long.MAX_VALUE;
      returnedTo = Long.MIN_VALUE;
    }

    private void verify(long batch) {
      if (batch <= verified) {
        return;
      }
      Violation.unless(
          batch <= ledger.head().committed(), () -> "batch " + batch + " counts uncommitted");
      for (Manifest manifest : manifests.subMap(verified, false, batch, true).values()) {
        Made made = unverified.remove(manifest.batch());
        judge(this, manifest, made == null ? Made.NOTHING : made);
      }
      Map<Long, Made> skipped = unverified.headMap(batch, true);
      Violation.unless(
          skipped.values().stream().allMatch(Made.NOTHING::equals),
          () -> "a member has verified work in batches that are empty: " + skipped);
      skipped.clear();
      verified = batch;
    }
  }

  private record Watched(Lane lane, Track track) implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      Object result = call(method, lane, args);
      track.called(method.getName(), args, result);
      return result;
    }
  }

  private final CommitJudge ledger;
  private final NavigableMap<Long, Manifest> manifests = new TreeMap<>();
  private final Map<Placed, Map<BitSet, Made>> verified = new HashMap<>();
  private long wholeBatches;
  private long agreements;

  public MemberJudge(CommitJudge ledger) {
    this.ledger = ledger;
    ledger.onCommit(
        commit -> {
          if (!commit.manifest().isSkipped()) {
            manifests.put(commit.manifest().batch(), commit.manifest());
          }
        });
  }

  /** How many batches all places of a paired attempt have verified. */
  public long wholeBatches() {
    return wholeBatches;
  }

  /** How often a lane has verified a batch that another with its key groups had. */
  public long agreements() {
    return agreements;
  }

  /** The same program, with lanes that are watched. */
  public Program watch(Program program) {
    return proxy(
        Program.class,
        (proxy, method, args) -> {
          Track track = new Track();
          for (int i = 0; i < method.getParameterCount(); i++) {
            if (args[i] instanceof Lane lane
                && Proxy.getInvocationHandler(lane) instanceof Watched earlier) {
              args[i] = earlier.lane();
              track = earlier.track();
            }
          }
          Object result = call(method, program, args);
          return result instanceof Lane made ? proxy(Lane.class, new Watched(made, track)) : result;
        });
  }

  private void judge(Track track, Manifest manifest, Made made) {
    long batch = manifest.batch();
    Map<BitSet, Made> lanes =
        verified.computeIfAbsent(new Placed(batch, track.routingHash), unused -> new HashMap<>());
    Made before = lanes.putIfAbsent(track.groups, made);
    if (before != null) {
      agreements++;
      Violation.unless(
          before.equals(made),
          () -> "members have verified batch " + batch + " differently in " + track.groups);
    } else if (lanes.keySet().stream().mapToInt(BitSet::cardinality).sum() == track.keyGroups) {
      wholeBatches++;
      long work = Arrays.stream(manifest.replay().work()).sum();
      Violation.unless(
          lanes.values().stream()
              .reduce(Made.NOTHING, Made::plus)
              .equals(new Made(manifest.replay().input(), work, manifest.digest())),
          () -> "what members have verified of batch " + batch + " is not what was committed");
    }
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object call(Method method, Object target, Object[] args)
      throws Throwable {
    try {
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
