/**
 * The Java client. It asks the leading coordinator for changes over HTTP, and reads committed
 * output from the metastore and the workers directly.
 */
@NullMarked
package takt.client;

import org.jspecify.annotations.NullMarked;
