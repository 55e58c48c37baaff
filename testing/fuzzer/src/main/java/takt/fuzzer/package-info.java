/** What the other modules' tests use to mangle a decoder's input. It is not shipped. */
@NullMarked
package takt.fuzzer;

import org.jspecify.annotations.NullMarked;
