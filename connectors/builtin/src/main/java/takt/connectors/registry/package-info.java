/** A schema registry, its schemas, and rows in its framing. */
@NullMarked
package takt.connectors.registry;

import org.jspecify.annotations.NullMarked;
