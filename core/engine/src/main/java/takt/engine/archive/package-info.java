/** A worker's part in a job's archive. */
package takt.engine.archive;
