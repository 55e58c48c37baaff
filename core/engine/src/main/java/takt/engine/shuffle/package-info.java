/** Frames between an attempt's workers: their routes, their detours, the shuffle and the tree. */
@NullMarked
package takt.engine.shuffle;

import org.jspecify.annotations.NullMarked;
