package takt.runtime;

import io.netty.buffer.ByteBuf;

/**
 * Shuffled records for one lane. Shuffle buffers stand alone: a lane may get any number from a
 * sender, in any order.
 */
public record ShuffleBuffer(int lane, ByteBuf bytes) {}
