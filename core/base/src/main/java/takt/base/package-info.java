/**
 * What protocol code is given in place of a real machine, and the few ideas that all of it shares.
 */
@NullMarked
package takt.base;

import org.jspecify.annotations.NullMarked;
