package takt.runtime;

import io.netty.buffer.ByteBuf;

/**
 * Shuffled records for one lane. Parcels stand alone: a lane may get any number from a sender, in
 * any order.
 */
public record Parcel(int lane, ByteBuf bytes) {}
