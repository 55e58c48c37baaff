/** Certificates and rights for the clients of Takt's brokers. */
@NullMarked
package takt.cli.rights;

import org.jspecify.annotations.NullMarked;
