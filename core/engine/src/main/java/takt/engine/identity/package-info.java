/** Keeps a node from running on another cluster's folder, or with another cluster's metastore. */
@NullMarked
package takt.engine.identity;

import org.jspecify.annotations.NullMarked;
