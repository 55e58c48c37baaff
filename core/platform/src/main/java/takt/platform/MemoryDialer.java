package takt.platform;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Metastore.Found;
import takt.base.Metastore.Outcome;
import takt.base.Metastore.Read;

/** A session with a small metastore that is only in memory, for a cluster that is thrown away. */
final class MemoryDialer implements Dialer, Dialer.Session {
  private final EventLoop loop;
  private final Listener listener;
  private final Set<String> watched = new HashSet<>();
  private NavigableMap<String, Found> entries = new TreeMap<>();
  private long writes;

  MemoryDialer(EventLoop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    entries.put("/", new Found(new byte[0], 0));
    loop.execute(() -> listener.connected(this));
  }

  @Override
  public void search() {}

  @Override
  public void drop(String reason) {}

  @Override
  public void close() {}

  @Override
  public void read(String path, boolean latest, Consumer<Read> answer) {
    Found found = entries.get(path);
    loop.execute(() -> answer.accept(found == null ? new Metastore.Missing() : found));
  }

  @Override
  public void list(String path, Consumer<Optional<List<String>>> answer) {
    List<String> names = children(entries, path);
    loop.execute(() -> answer.accept(Optional.of(names)));
  }

  @Override
  public void write(List<Change> changes, Consumer<Outcome> answer) {
    List<EncodedChange> steps = changes.stream().map(EncodedChange::of).toList();
    NavigableMap<String, Found> next = new TreeMap<>(entries);
    for (EncodedChange step : steps) {
      if (!apply(step, next)) {
        loop.execute(() -> answer.accept(Outcome.REFUSED));
        return;
      }
    }
    entries = next;
    long zxid = ++writes;
    loop.execute(() -> answer.accept(Outcome.DONE));
    steps.stream()
        .filter(step -> !step.isCondition() && watched.contains(step.path()))
        .forEach(step -> loop.execute(() -> listener.changed(step.path(), zxid)));
  }

  @Override
  public void watch(String path) {
    watched.add(path);
    loop.execute(() -> listener.changed(path, UNPLACED));
  }

  @Override
  public void unwatch(String path) {
    watched.remove(path);
  }

  private static boolean apply(EncodedChange step, NavigableMap<String, Found> tree) {
    String path = step.path();
    Found old = tree.get(path);
    boolean matches = old != null && old.version() == step.version();
    return switch (step.kind()) {
      case CHECK -> matches;
      case EXISTS -> old != null;
      case CREATE -> {
        tree.put(path, new Found(step.data(), 0));
        yield old == null && tree.containsKey(parentOf(path));
      }
      case UPDATE -> {
        tree.put(path, new Found(step.data(), Metastore.versionAfter(step.version())));
        yield matches;
      }
      case DELETE -> tree.remove(path) != null && children(tree, path).isEmpty();
    };
  }

  private static List<String> children(NavigableMap<String, Found> tree, String parent) {
    return tree.tailMap(parent, false).keySet().stream()
        .filter(path -> parentOf(path).equals(parent))
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .toList();
  }

  private static String parentOf(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }
}
