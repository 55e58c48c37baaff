/** A simulated object store, and the judge of what an archive has in it. */
package takt.sim.archive;
