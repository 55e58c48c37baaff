/** What is kept only for the data of earlier releases. */
@NullMarked
package takt.connectors.migrations;

import org.jspecify.annotations.NullMarked;
