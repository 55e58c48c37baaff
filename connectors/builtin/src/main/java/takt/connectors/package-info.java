/** What the built-in sources share. */
@NullMarked
package takt.connectors;

import org.jspecify.annotations.NullMarked;
