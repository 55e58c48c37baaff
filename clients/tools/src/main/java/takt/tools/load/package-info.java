/**
 * {@code takt load}: a producer on a fixed schedule, and a consumer that times and checks the
 * answers.
 */
@NullMarked
package takt.tools.load;

import org.jspecify.annotations.NullMarked;
