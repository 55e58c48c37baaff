/**
 * The engine's tuning numbers, each with its reason. None of them changes a job's output. Limits of
 * formats and requests stay beside the code that checks them, and so do the timers of the code that
 * clients share.
 */
@NullMarked
package takt.engine.policy;

import org.jspecify.annotations.NullMarked;
