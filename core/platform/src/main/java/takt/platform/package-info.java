/**
 * The real {@link takt.base.World}: Netty for the loop and the network, files for the disk, and
 * ZooKeeper for the metastore. Start at {@link takt.platform.RealWorld}.
 */
@NullMarked
package takt.platform;

import org.jspecify.annotations.NullMarked;
