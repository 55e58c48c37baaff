/** Implements the job API, and turns a definition into stages. */
@NullMarked
package takt.runtime.plan;

import org.jspecify.annotations.NullMarked;
