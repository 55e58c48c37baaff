package takt.runtime.time;

import takt.api.KeyedStream.Handler;
import takt.runtime.codec.Codec;
import takt.runtime.shuffle.Edge;

/**
 * One of the streams that a {@link ProcessLoop} takes.
 *
 * @param mark is added to its records' paths, if there are two streams
 */
public record ProcessInput(
    Edge edge, long mark, Codec codec, Handler<Object, Object, Object, Object> handler) {}
