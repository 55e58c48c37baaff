/**
 * A member of the metastore that Takt runs itself: ZooKeeper's server, and the guard that keeps a
 * member with an old or empty disk from undoing what the others confirmed.
 */
@NullMarked
package takt.platform.metastore;

import org.jspecify.annotations.NullMarked;
