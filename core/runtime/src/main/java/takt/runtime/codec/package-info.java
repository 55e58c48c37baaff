/** Turns users' values into 64-bit words, and words into compact bytes. */
@NullMarked
package takt.runtime.codec;

import org.jspecify.annotations.NullMarked;
