/**
 * What the other modules' tests share: a fuzzer for decoders, the mark of an open bug, and reserved
 * ports.
 */
@NullMarked
package takt.testsupport;

import org.jspecify.annotations.NullMarked;
