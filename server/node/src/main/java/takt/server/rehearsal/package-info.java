/**
 * Gets the engine's code compiled in a new node, before a job has to wait for it.
 *
 * <p>A coordinator rehearses only in a cluster that has no jobs, and a spare never does. A worker
 * that returns to a running job rehearses first only if the cluster has 16 workers, and it is alone
 * on its machine. A job on Kafka is rehearsed on a cluster of two, so that every worker is warm as
 * a reader, a gatherer and a publisher, whichever it becomes after a fault. Only the {@code
 * PracticeJob} sees the made-up records.
 */
@NullMarked
package takt.server.rehearsal;

import org.jspecify.annotations.NullMarked;
