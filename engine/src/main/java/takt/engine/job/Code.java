package takt.engine.job;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
    List<String> stages) {}
