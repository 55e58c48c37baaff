package takt.engine.job;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.base.Since;
import takt.store.BlockRef;

/**
 * A job's program.
 *
 * @param name a built-in job's name, or the jar's file name
 * @param revision 0 at submit, and one more with each upgrade
 * @param shape see {@link takt.runtime.Program#shape}
 * @param stages the names of the first batch's stages, for display
 */
public record Code(
    String name,
    @Nullable BlockRef jar,
    Map<String, String> options,
    int revision,
    String shape,
    List<String> stages,
    @Since(2) Semantics semantics) {

  /** Code that has not been loaded or stored yet. */
  public static Code untried(String name, Map<String, String> options, int revision) {
    return new Code(name, null, options, revision, "", List.of(), Semantics.LATEST);
  }

  public Code withJar(@Nullable BlockRef block) {
    return new Code(name, block, options, revision, shape, stages, semantics);
  }

  public Code withShape(String itsShape, List<String> itsStages) {
    return new Code(name, jar, options, revision, itsShape, itsStages, semantics);
  }
}
