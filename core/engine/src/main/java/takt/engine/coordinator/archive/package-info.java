/** Keeps a job's archive up to date, and takes lost blocks from it. */
package takt.engine.coordinator.archive;
