/** A replayable log of card transactions, computed from a profile. */
@NullMarked
package takt.connectors.synthetic;

import org.jspecify.annotations.NullMarked;
