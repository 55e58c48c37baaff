/** What coordinators and workers say to each other. */
@NullMarked
package takt.engine.plan;

import org.jspecify.annotations.NullMarked;
