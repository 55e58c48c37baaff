/** The commands that submit, steer and read jobs. */
@NullMarked
package takt.cli.jobs;

import org.jspecify.annotations.NullMarked;
