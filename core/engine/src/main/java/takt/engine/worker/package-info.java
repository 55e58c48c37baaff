/** A worker: its link to the coordinators, its jobs, and their batches. */
@NullMarked
package takt.engine.worker;

import org.jspecify.annotations.NullMarked;
