/**
 * Carries a worker's connections through a coordinator, to a broker that only the latter reaches.
 */
@NullMarked
package takt.server.tunnel;

import org.jspecify.annotations.NullMarked;
