/**
 * {@code takt bench} and {@code takt demo}, and the parts that {@code takt chaos} shares with them.
 * A {@link takt.tools.bench.BenchWorkload} runs on a {@link takt.tools.bench.BenchCluster}; what a
 * reader sees of it becomes a {@link takt.tools.bench.Recording}; and a {@link
 * takt.tools.bench.Report} is worked out from that alone.
 */
@NullMarked
package takt.tools.bench;

import org.jspecify.annotations.NullMarked;
