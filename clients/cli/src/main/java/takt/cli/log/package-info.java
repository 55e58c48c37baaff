/** {@code takt log}: looks at a source without a cluster. */
@NullMarked
package takt.cli.log;

import org.jspecify.annotations.NullMarked;
