/** How jobs of earlier releases compute. For Takt's own use: any release may change it. */
@NullMarked
package takt.api.migrations;

import org.jspecify.annotations.NullMarked;
