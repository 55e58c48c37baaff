/** Puts and gets blocks, from any node. */
@NullMarked
package takt.store.client;

import org.jspecify.annotations.NullMarked;
