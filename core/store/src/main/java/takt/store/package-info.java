/**
 * The replicated store of immutable blocks that holds output, checkpoints, sealed lineage and jars.
 */
@NullMarked
package takt.store;

import org.jspecify.annotations.NullMarked;
