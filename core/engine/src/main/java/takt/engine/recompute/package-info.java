/**
 * Makes lost output and checkpoints again, by a replay that is spread over all workers and commits
 * nothing. One worker leads it ({@link takt.engine.recompute.Recomputation}), and each runs a
 * {@link takt.engine.recompute.RecomputePart} on one thread, beside its live jobs. A {@link
 * takt.engine.recompute.TrialRun} uses the same team to try other code or values.
 *
 * <p>A recomputation needs a whole state to start from. docs/lost-copies.md lists those that a job
 * keeps, and these rules protect them:
 *
 * <ul>
 *   <li>A checkpoint only ever replaces one on its own side. An import stores its state on both.
 *   <li>A former older checkpoint is held, with the input since, for up to 5 minutes while an
 *       outside sink lacks later batches, and until 5 minutes after several workers have restarted.
 *   <li>While only one host has workers up, the last checkpoint that another host has is held. It
 *       stays for 5 minutes after that host's return, and then until every holder has confirmed its
 *       copies of the output since.
 *   <li>A running job does not read its checkpoint, and would not notice its loss. So once as many
 *       workers as there are copies have gone down or restarted within 2 minutes, it takes a full
 *       one on each side. It is spared that if each of its chunks, and all lineage, has a usual
 *       holder that has been up for 5 minutes, unless a worker has joined or left, or its committer
 *       has started, in that time.
 *   <li>Nothing replaces an anchor, or the checkpoints of a job that does not run, so {@code
 *       SideMirrors} checks those.
 * </ul>
 */
@NullMarked
package takt.engine.recompute;

import org.jspecify.annotations.NullMarked;
