package takt.runtime.broadcast;

import takt.runtime.codec.Codec;
import takt.runtime.state.StoreShape;

/** How a broadcast table's rows are stored and sent. */
public record TableShape(StoreShape store, Codec key, Codec row) {}
