package takt.api.connector;

import java.util.function.LongSupplier;

/**
 * What a reader gets from its worker.
 *
 * @param originMs the stored answer of {@link Source#origin}
 * @param clockMs the cluster's clock, as Unix time; thread-safe
 * @param wake to be called, from any thread, when {@link SourceReader#ready} may have become true
 */
public record ReaderContext(long originMs, LongSupplier clockMs, Runnable wake) {}
