/**
 * {@code takt bench} and {@code takt demo}, and the parts that {@code takt chaos} shares with them.
 * A {@link takt.cli.bench.Workload} runs on a {@link takt.cli.bench.Rig}; what a reader sees of it
 * becomes a {@link takt.cli.bench.Recording}; and a {@link takt.cli.bench.Report} is worked out
 * from that alone.
 */
@NullMarked
package takt.cli.bench;

import org.jspecify.annotations.NullMarked;
