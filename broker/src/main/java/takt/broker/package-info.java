/** Runs one Apache Kafka broker, set up so that nothing it acknowledged is lost. */
@NullMarked
package takt.broker;

import org.jspecify.annotations.NullMarked;
