/** What is kept only for the data and the nodes of earlier releases. */
@NullMarked
package takt.engine.migrations;

import org.jspecify.annotations.NullMarked;
