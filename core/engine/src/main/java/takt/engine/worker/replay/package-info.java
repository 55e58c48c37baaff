/** Rebuilds lost key groups from a checkpoint and from kept shuffle buffers. */
@NullMarked
package takt.engine.worker.replay;

import org.jspecify.annotations.NullMarked;
