package takt.engine.identity;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.ClusterId;
import takt.base.Disk;
import takt.base.Strand;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;

/**
 * The file that says which cluster a node's folder belongs to. It is empty and its name has the id,
 * so it cannot be torn and needs no room.
 */
public final class FolderMark {
  public static final String PREFIX = "cluster-";

  private static final Logger LOG = LoggerFactory.getLogger(FolderMark.class);

  private final Scope scope;

  FolderMark(Scope scope) {
    this.scope = scope;
  }

  /** The clusters that these files name: at most one, unless folders were mixed. */
  static List<ClusterId> among(List<String> files) {
    return files.stream()
        .filter(name -> name.startsWith(PREFIX))
        .flatMap(name -> ClusterId.parse(name.substring(PREFIX.length())).stream())
        .toList();
  }

  /** Gives the names of the folder's files, once they can be read. */
  void list(Consumer<List<String>> answer) {
    offLoop(
        () -> {
          try {
            List<String> files = scope.world().disk().list();
            scope.execute(() -> answer.accept(files));
          } catch (IOException e) {
            LOG.warn("Cannot list this node's folder, and will try again: {}", e.toString());
            later(() -> list(answer));
          }
        });
  }

  /** Calls back after the first try, since a disk that takes no writes can still be read. */
  void write(ClusterId id, Runnable tried) {
    offLoop(
        () -> {
          try {
            create(PREFIX + id);
          } catch (IOException e) {
            LOG.warn("Cannot note the cluster's id, and will try again: {}", e.toString());
            later(() -> write(id, () -> {}));
          }
          scope.execute(tried);
        });
  }

  /** Makes an empty file and then deletes others, and says whether all that was done. */
  void replace(List<String> old, String name, Consumer<Boolean> done) {
    offLoop(
        () -> {
          try {
            create(name);
            for (String file : old) {
              scope.world().disk().delete(file);
            }
            scope.execute(() -> done.accept(true));
          } catch (IOException e) {
            LOG.debug("Cannot make the file {}", name, e);
            scope.execute(() -> done.accept(false));
          }
        });
  }

  private void create(String name) throws IOException {
    try (Disk.File file = scope.world().disk().open(name)) {
      file.sync();
    }
  }

  private void later(Runnable task) {
    scope.execute(() -> scope.after(Intervals.UPKEEP_MS, task));
  }

  private void offLoop(Runnable task) {
    Strand strand = scope.world().strand("folder-mark");
    strand.execute(task);
    strand.close();
  }
}
