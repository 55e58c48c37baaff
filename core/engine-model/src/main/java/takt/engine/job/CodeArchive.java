package takt.engine.job;

import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.StoredFormat;
import takt.engine.meta.Scope;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * A block with revisions for which a job's record has no room, since their batches may have to be
 * run again. The block has the last of them as its batch, and so is trimmed with that one's jar.
 *
 * @param revisions oldest first
 * @param earlier the archive of those before
 */
public record CodeArchive(List<Code> revisions, @Nullable BlockRef earlier) {
  /** It began at version 3, since {@link Code} needs the same version as in a job's record. */
  public static final StoredFormat<CodeArchive> FORMAT =
      new StoredFormat<>("code archive", 4, 6, CodeArchive.class);

  /** Takes all that no archive has yet, so that most upgrades need none. */
  public static CodeArchive of(JobRecord job) {
    return new CodeArchive(
        job.listedCode().stream()
            .filter(code -> code.revision() > job.lastArchivedRevision())
            .map(Code::replaced)
            .toList(),
        job.archive());
  }

  /**
   * Looks a revision up in the record, or else in its archives, for which it waits as long as it
   * takes. Empty if an earlier release has forgotten it. Used on the loop.
   */
  public static void find(
      Scope scope, Blocks blocks, JobRecord job, int revision, Consumer<Optional<Code>> found) {
    new CodeArchive(job.listedCode(), job.archive()).find(scope, blocks, revision, found);
  }

  private void find(Scope scope, Blocks blocks, int revision, Consumer<Optional<Code>> found) {
    Optional<Code> here = revisions.stream().filter(c -> c.revision() == revision).findFirst();
    if (here.isPresent() || earlier == null || earlier.id().batch() < revision) {
      found.accept(here);
    } else {
      scope.fetch(
          blocks,
          earlier,
          bytes -> FORMAT.decode(ByteBufUtil.getBytes(bytes)).find(scope, blocks, revision, found));
    }
  }
}
