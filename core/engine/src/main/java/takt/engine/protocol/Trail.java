package takt.engine.protocol;

import takt.base.Fence;

/** The record that a lane was working on in an attempt, when its worker's process ended. */
public record Trail(Fence fence, Place place) {
  /**
   * The same in every attempt that meets this record with this code.
   *
   * @param restarts see {@link takt.engine.job.JobRecord#restarts}
   * @param partition see {@link takt.runtime.Lane.Tracker}
   */
  public record Place(
      long job, int restarts, int revision, long batch, int stage, int partition, long offset) {}
}
