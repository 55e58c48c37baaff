/**
 * A Kafka topic as a job's input, cut into batches by its timestamps.
 *
 * <p>docs/kafka.md has what a user sees. {@code KafkaSourceProvider} pins a topic at the submit,
 * and {@code KafkaReader} reads it for one lane, with the packages {@code fetch}, {@code ends},
 * {@code cuts} and {@code schemas}. {@code retention} keeps the input, and {@code restore} serves a
 * restored job.
 *
 * <h2>Where batch 0 opens</h2>
 *
 * <p>With {@code start=earliest} it opens as {@code OriginChoice} says, and timestamps before 2010
 * do not count. With {@code latest} it opens at the submit, with {@code group} at the oldest of the
 * first records, and with a time at that time, but never earlier than with {@code earliest}. A job
 * from an export keeps the exported job's {@code TopicFacts}, and reads a partition that was added
 * since from offset 0.
 */
@NullMarked
package takt.kafka.source;

import org.jspecify.annotations.NullMarked;
