/**
 * What makes a process a node: its role, its JVM flags, its log, and the parts it wires together.
 */
@NullMarked
package takt.server.node;

import org.jspecify.annotations.NullMarked;
