/** What a source or a sink implements. The built-in connectors use nothing else. */
@NullMarked
package takt.api.connector;

import org.jspecify.annotations.NullMarked;
