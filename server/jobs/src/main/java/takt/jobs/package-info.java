/** Jobs that come with Takt. They use the public API and nothing else. */
@NullMarked
package takt.jobs;

import org.jspecify.annotations.NullMarked;
