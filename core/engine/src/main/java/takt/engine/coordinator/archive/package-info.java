/**
 * Keeps a job's archive up to date, and takes lost blocks from it. For a restored job, {@code
 * Archiver} first takes the archive over, fences the original with {@code OwnershipRecords}, and
 * begins the {@code Probation}.
 */
package takt.engine.coordinator.archive;
