package takt.engine.job;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Marks an archive's description whose latest values or skips the job could still withdraw when it
 * wrote it. A job withdraws no change that it has ever sent to the store without this mark, and
 * writes the description again without it once the change is final. So only a marked description is
 * in doubt. See journal/bugs/R5-U8-withdrawing-a-change.md.
 *
 * @param formerDecisions the {@link Growth#decisions} to which a withdrawal goes back
 * @param isUndone never in a store. A submit has it with the description from before the change, as
 *     the operator's word that the job withdrew it.
 */
public record TentativeChange(long formerDecisions, boolean isUndone) {
  /** Whether nothing in this export says if its job has kept its last change. */
  public static boolean isInDoubt(@Nullable Export export) {
    TentativeChange mark = of(export);
    return mark != null && !mark.isUndone;
  }

  /** Whether this export is what {@link #undone} has given. */
  public static boolean isUndone(Export export) {
    TentativeChange mark = of(export);
    return mark != null && mark.isUndone;
  }

  /** A description whose last change is final. */
  public static Export kept(Export export) {
    return with(export, null);
  }

  /** A description whose job can still go back to these decisions. */
  public static Export marked(Export export, long formerDecisions) {
    return with(export, new TentativeChange(formerDecisions, false));
  }

  /**
   * What takes the place of a marked description if its change was withdrawn.
   *
   * @param before the store's {@link ArchiveStore#BEFORE_CHANGE}
   * @return empty if that is from before another change, as in a replica that lags
   */
  public static Optional<Export> undone(Export marked, Export before) {
    TentativeChange mark = of(marked);
    Growth former = before.growth();
    return mark != null && former != null && former.decisions() == mark.formerDecisions
        ? Optional.of(
            with(inPlaceOf(marked, before), new TentativeChange(former.decisions(), true)))
        : Optional.empty();
  }

  /** A restored job that has taken the later description over, and failed, stays the owner. */
  public static Export inPlaceOf(Export later, Export before) {
    Growth growth = requireNonNull(later.growth());
    return growth.owner() == later.jobId()
        ? before
        : before.with(requireNonNull(before.growth()).takenOverLike(growth));
  }

  private static @Nullable TentativeChange of(@Nullable Export export) {
    Growth growth = export == null ? null : export.growth();
    return growth == null ? null : growth.tentative();
  }

  private static Export with(Export export, @Nullable TentativeChange mark) {
    return export.with(requireNonNull(export.growth()).withTentative(mark));
  }
}
