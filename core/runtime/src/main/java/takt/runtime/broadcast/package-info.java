/**
 * Tables that every lane has whole. A table's rows are ordinary state of their keys' groups, whose
 * owners send each change to all lanes. A lane's copy is no state: after each {@link
 * takt.runtime.Lane#assign} it is made anew from what the owners send in the first batch. A member
 * that joins a running attempt gets its partner's instead.
 */
@NullMarked
package takt.runtime.broadcast;

import org.jspecify.annotations.NullMarked;
