/** {@code POST /v1/decide}: appends one record to a job, and answers with its committed rows. */
@NullMarked
package takt.server.gateway;

import org.jspecify.annotations.NullMarked;
