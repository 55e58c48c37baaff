/**
 * Prepares a new attempt: what to rebuild, from which checkpoint, and where.
 *
 * <p>When part of a checkpoint has been missing for a second, all key groups are rebuilt from the
 * newest state that is whole: the same checkpoint without its later deltas, the older checkpoint or
 * its earlier layers, an anchor, or the job's start ({@code CheckpointFallback}). A long replay of
 * a streaming job begins anew on all workers if that saves time, within its {@code --spread}. The
 * job then writes a full checkpoint flat out. Until that counts, no slow worker is left out.
 *
 * <p>A recomputation takes the place of a replay that would cross an upgrade, that fails, or that
 * has over 200,000 / (workers + 8) batches with records or over 400 MB of lineage.
 */
@NullMarked
package takt.engine.coordinator.recovery;

import org.jspecify.annotations.NullMarked;
