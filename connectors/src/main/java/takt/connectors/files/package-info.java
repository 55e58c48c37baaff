/** A folder of CSV and JSON-lines files as a bounded log. */
@NullMarked
package takt.connectors.files;

import org.jspecify.annotations.NullMarked;
