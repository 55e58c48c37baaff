/** Makes missing copies again, and drops those that are not needed. */
@NullMarked
package takt.store.repair;

import org.jspecify.annotations.NullMarked;
