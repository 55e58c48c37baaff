/** Starting nodes: a whole cluster on this machine, or one role alone. */
@NullMarked
package takt.cli.cluster;

import org.jspecify.annotations.NullMarked;
