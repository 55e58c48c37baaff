/** A coordinator's HTTP API, its metrics and its status page. */
@NullMarked
package takt.server.http;

import org.jspecify.annotations.NullMarked;
