/** What the commands share: how they print, and the options that several take. */
@NullMarked
package takt.commands;

import org.jspecify.annotations.NullMarked;
