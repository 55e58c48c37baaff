package takt.engine.publish;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Strand;
import takt.base.World;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * Moves the pages of a sink's large batches to the disk and back, on a thread of its own. The disk
 * only saves time, so one that fails or hangs is done without for a while. Used on the loop.
 */
final class PageFiles {
  private static final Logger LOG = LoggerFactory.getLogger(PageFiles.class);

  private record Used(PageFile file, Scope user) {}

  private interface Work {
    void on(PageFile file) throws IOException;
  }

  private final World world;
  private final Map<LargeBatch, Used> files = new LinkedHashMap<>();
  private @Nullable Strand strand;
  private long shunnedUntilMs = Long.MIN_VALUE;

  PageFiles(World world) {
    this.world = world;
  }

  /** Calls back once the pages are filed, or have to stay in memory. */
  void file(Scope scope, LargeBatch of, List<RowPage> pages, Runnable done) {
    if (pages.isEmpty() || scope.millis() < shunnedUntilMs) {
      done.run();
    } else {
      run(scope, of, file -> file.add(pages), done, cause -> done.run());
    }
  }

  void load(
      Scope scope, LargeBatch of, List<RowPage> pages, Runnable done, Consumer<Throwable> failed) {
    if (pages.isEmpty()) {
      done.run();
    } else {
      run(scope, of, file -> file.load(pages), done, failed);
    }
  }

  void delete(LargeBatch of) {
    Used used = files.remove(of);
    if (used != null) {
      Objects.requireNonNull(strand).execute(used.file()::delete);
    }
  }

  /** Deletes the files whose scope has ended. */
  void deleteAbandoned() {
    files.entrySet().stream()
        .filter(each -> !each.getValue().user().isOpen())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::delete);
  }

  void close() {
    List.copyOf(files.keySet()).forEach(this::delete);
    if (strand != null) {
      strand.close();
    }
  }

  private void run(
      Scope scope, LargeBatch of, Work work, Runnable done, Consumer<Throwable> failed) {
    Strand own = strand == null ? world.strand("sorting") : strand;
    strand = own;
    deleteAbandoned();
    PageFile file = files.computeIfAbsent(of, first -> new Used(newFile(), scope)).file();
    Scope waiting = scope.child();
    Consumer<Throwable> giveUp =
        cause -> {
          waiting.close();
          LOG.warn(
              "Large batches are published in several passes, without the disk: {}",
              cause.getMessage());
          shunnedUntilMs = scope.millis() + PublishTuning.DISK_SHUNNED_MS;
          failed.accept(cause);
        };
    waiting.after(PublishTuning.DISK_PATIENCE_MS, () -> giveUp.accept(new IOException("it hangs")));
    OpenLogs.run(
        own,
        waiting,
        () -> {
          work.on(file);
          return file;
        },
        same -> {
          waiting.close();
          done.run();
        },
        giveUp);
  }

  private PageFile newFile() {
    return new PageFile(
        world.disk(), Publishing.SORTING_PREFIX + Long.toHexString(world.random().nextLong()));
  }
}
