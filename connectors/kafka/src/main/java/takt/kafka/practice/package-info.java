/** Brokers in this process's memory, against which code is run to get it compiled. */
@NullMarked
package takt.kafka.practice;

import org.jspecify.annotations.NullMarked;
