package takt.runtime.time;

import takt.api.KeyedStream.Handler;
import takt.runtime.codec.Codec;
import takt.runtime.shuffle.Edge;

/** One of the streams that a {@link ProcessLoop} takes. */
public record ProcessInput(
    Edge edge, Codec codec, Handler<Object, Object, Object, Object> handler) {}
