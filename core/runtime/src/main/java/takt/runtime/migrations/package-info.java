/** What is kept only for the data of earlier releases. */
@NullMarked
package takt.runtime.migrations;

import org.jspecify.annotations.NullMarked;
