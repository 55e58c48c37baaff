/** Text that several commands read or print. */
@NullMarked
package takt.cli.text;

import org.jspecify.annotations.NullMarked;
