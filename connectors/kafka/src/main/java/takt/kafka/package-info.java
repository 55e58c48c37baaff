/** What the Kafka source and sink share: addresses, clients and checks of a topic's settings. */
@NullMarked
package takt.kafka;

import org.jspecify.annotations.NullMarked;
