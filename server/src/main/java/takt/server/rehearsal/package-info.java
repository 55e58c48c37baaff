/** Gets the engine's code compiled in a new node, before a job has to wait for it. */
@NullMarked
package takt.server.rehearsal;

import org.jspecify.annotations.NullMarked;
