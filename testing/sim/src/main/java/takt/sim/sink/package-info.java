/** A model of a Kafka sink's brokers, and the checks on what is published to it. */
@NullMarked
package takt.sim.sink;

import org.jspecify.annotations.NullMarked;
