/** Watermarks, timers, and the keyed operator that has timers or two inputs. */
@NullMarked
package takt.runtime.time;

import org.jspecify.annotations.NullMarked;
