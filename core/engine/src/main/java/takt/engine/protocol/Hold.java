package takt.engine.protocol;

import takt.base.Fence;
import takt.base.Message;

/**
 * Asks a worker to start no batch of an attempt after {@code lastBatch} until it is told to load
 * the revision that it has {@linkplain Preload preloaded}. Its heartbeats repeat a hold that it
 * keeps. Only that revision, or the attempt's end, lifts it.
 *
 * @param preload the {@link Preload#number}
 */
@Message(tag = 150)
public record Hold(long epoch, long job, Fence fence, long preload, long lastBatch) {}
