/** Says which workers hold each block. */
@NullMarked
package takt.store.placement;

import org.jspecify.annotations.NullMarked;
