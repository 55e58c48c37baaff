package takt.engine.coordinator.job;

import java.util.Map;

/**
 * Why a new attempt is wanted, and what it should change.
 *
 * @param moves the lane that each of some key groups should go to
 * @param avoidSeat a worker that should not be the committer, or -1
 */
public record RestartRequest(String reason, Map<Integer, Integer> moves, int avoidSeat) {
  public RestartRequest(String reason) {
    this(reason, Map.of(), -1);
  }
}
