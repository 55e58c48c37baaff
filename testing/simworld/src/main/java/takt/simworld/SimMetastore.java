package takt.simworld;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Metastore.Found;

/** The one tree of entries that all processes share, and its faults. It loses no write. */
public final class SimMetastore {
  /** How many writes back a stale read can be. */
  private static final int HISTORY = 64;

  /** Sees a write, whatever its writer is told. */
  public interface Observer {
    void see(SimProcess writer, List<Change> changes);
  }

  private final Simulation sim;
  private final TreeMap<String, Found> entries = new TreeMap<>();

  /** For each of the latest writes, what it replaced. */
  private final ArrayDeque<Map<String, @Nullable Found>> history = new ArrayDeque<>();

  private final Map<String, List<SimSession.Watcher>> watchers = new HashMap<>();
  private final List<Observer> observers = new ArrayList<>();
  private final List<Observer> sendObservers = new ArrayList<>();
  private final BitSet cutOff = new BitSet();
  private BiPredicate<SimMachine, String> delayedNews = (machine, path) -> false;
  private Predicate<Change> ignored = change -> false;
  private long writes;
  private boolean down;

  final RandomGenerator random;
  double turbulence;

  SimMetastore(Simulation sim, RandomGenerator random) {
    this.sim = sim;
    this.random = random;
  }

  /**
   * Sets the share of calls that use a freedom of the contract: they are slow, overtaken, stale or
   * fail, and a write that fails is applied never, before its answer or long after it.
   */
  public void setTurbulence(double share) {
    turbulence = share;
  }

  public void setDown(boolean down) {
    sim.log("the metastore is " + (down ? "down" : "up"));
    this.down = down;
  }

  public void setReachable(SimMachine machine, boolean reachable) {
    sim.log(machine + (reachable ? " reaches" : " cannot reach") + " the metastore");
    cutOff.set(machine.index, !reachable);
  }

  /** Watches on these paths tell these machines nothing, until the next call. */
  public void delayNews(BiPredicate<SimMachine, String> which) {
    delayedNews = which;
  }

  boolean delaysNews(SimMachine machine, String path) {
    return delayedNews.test(machine, path);
  }

  /** Ends outages, cuts and turbulence. */
  public void heal() {
    down = false;
    cutOff.clear();
    turbulence = 0;
  }

  /** Lets these changes pass whatever version they name, to show that a checker notices. */
  public void ignoreVersions(Predicate<Change> changes) {
    ignored = changes;
  }

  /** Shows each write as it is sent. The same list is seen again if the write is applied. */
  public void observeSends(Observer observer) {
    sendObservers.add(observer);
  }

  /** Shows each write just after it was applied. */
  public void observe(Observer observer) {
    observers.add(observer);
  }

  /** Another metastore, with those entries that this has now and whose paths pass a test. */
  public SimMetastore copy(Predicate<String> kept) {
    SimMetastore copy = new SimMetastore(sim, sim.newRandom());
    copy.entries.putAll(entries);
    copy.entries.keySet().removeIf(kept.negate());
    return copy;
  }

  /** Sets an entry behind the back of every process and observer, or removes it if it is null. */
  public void plant(String path, @Nullable Found entry) {
    set(path, entry);
  }

  /** Has a try of a write arrive now, however long ago it was sent. */
  public void landLate(SimProcess writer, List<Change> changes) {
    apply(writer, changes);
  }

  /** An entry as it is now. */
  public @Nullable Found peek(String path) {
    return entries.get(path);
  }

  public List<String> paths() {
    return List.copyOf(entries.keySet());
  }

  public long sizeBytes() {
    return entries.entrySet().stream()
        .mapToLong(entry -> entry.getKey().length() + entry.getValue().data().length)
        .sum();
  }

  /** How many writes have been applied. */
  public long writes() {
    return writes;
  }

  boolean reaches(SimMachine machine) {
    return !down && !cutOff.get(machine.index);
  }

  long oldestReadable() {
    return writes - history.size();
  }

  /** An entry as it was after so many writes. */
  @Nullable Found readAsOf(String path, long asOf) {
    Found entry = entries.get(path);
    var newestFirst = history.descendingIterator();
    for (long at = writes; at > asOf; at--) {
      entry = newestFirst.next().getOrDefault(path, entry);
    }
    return entry;
  }

  List<String> children(String path) {
    String prefix = path.equals("/") ? path : path + "/";
    return below(prefix).keySet().stream()
        .map(child -> child.substring(prefix.length()))
        .filter(name -> name.indexOf('/') < 0)
        .toList();
  }

  List<SimSession.Watcher> watchers(String path) {
    return watchers.getOrDefault(path, List.of());
  }

  void watch(String path, SimSession.Watcher watcher) {
    watchers.computeIfAbsent(path, unused -> new ArrayList<>()).add(watcher);
  }

  /** A watch would keep its whole process in memory. */
  void dropEndedWatches() {
    watchers.values().forEach(standing -> standing.removeIf(SimSession.Watcher::isOver));
  }

  void sent(SimProcess writer, List<Change> changes) {
    sendObservers.forEach(observer -> observer.see(writer, changes));
  }

  boolean apply(SimProcess writer, List<Change> changes) {
    Map<String, @Nullable Found> replaced = new LinkedHashMap<>();
    for (Change change : changes) {
      if (!apply(change, replaced)) {
        replaced.forEach(this::set);
        return false;
      }
    }
    writes++;
    history.add(replaced);
    if (history.size() > HISTORY) {
      history.remove();
    }
    observers.forEach(observer -> observer.see(writer, changes));
    for (String path : replaced.keySet()) {
      List<SimSession.Watcher> standing = watchers.get(path);
      if (standing != null) {
        standing.removeIf(SimSession.Watcher::isOver);
        standing.forEach(SimSession.Watcher::fire);
      }
    }
    return true;
  }

  private boolean apply(Change change, Map<String, @Nullable Found> replaced) {
    String path;
    Found next;
    if (change instanceof Metastore.Check check) {
      return hasVersion(check.path(), check.version(), change);
    } else if (change instanceof Metastore.Exists exists) {
      return entries.containsKey(exists.path());
    } else if (change instanceof Metastore.Create create) {
      path = create.path();
      String parent = path.substring(0, path.lastIndexOf('/'));
      if (entries.containsKey(path) || !(parent.isEmpty() || entries.containsKey(parent))) {
        return false;
      }
      next = new Found(create.data().clone(), 0);
    } else if (change instanceof Metastore.Update update) {
      path = update.path();
      if (!hasVersion(path, update.version(), change)) {
        return false;
      }
      int version = Objects.requireNonNull(entries.get(path)).version();
      next = new Found(update.data().clone(), Metastore.versionAfter(version));
    } else {
      path = ((Metastore.Delete) change).path();
      if (!entries.containsKey(path) || !below(path + "/").isEmpty()) {
        return false;
      }
      next = null;
    }
    if (!replaced.containsKey(path)) {
      replaced.put(path, entries.get(path));
    }
    set(path, next);
    return true;
  }

  private boolean hasVersion(String path, int version, Change change) {
    Found entry = entries.get(path);
    return entry != null && (entry.version() == version || ignored.test(change));
  }

  private void set(String path, @Nullable Found entry) {
    if (entry == null) {
      entries.remove(path);
    } else {
      entries.put(path, entry);
    }
  }

  private SortedMap<String, Found> below(String prefix) {
    return entries.subMap(prefix, prefix + Character.MAX_VALUE);
  }
}
