/** What coordinators and workers say to each other. */
@NullMarked
package takt.engine.protocol;

import org.jspecify.annotations.NullMarked;
