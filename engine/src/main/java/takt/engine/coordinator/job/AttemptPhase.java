package takt.engine.coordinator.job;

import takt.engine.coordinator.recovery.Recovery;
import takt.engine.protocol.Heartbeat;

/** How far an attempt has come. It begins as one of the first two, and only moves down the list. */
sealed interface AttemptPhase {
  /** An earlier leader started it, and its committer has not told the layout yet. */
  record Adopting() implements AttemptPhase {}

  /** The workers stop the attempt before it. */
  record Recovering(Recovery recovery) implements AttemptPhase {}

  /** It has a layout. */
  sealed interface UnderWay extends AttemptPhase {
    StartedAttempt started();
  }

  /** Its committer has not reported yet. */
  record Starting(StartedAttempt started) implements UnderWay {}

  /**
   * @param commits its committer's latest report
   * @param rebuildMs how long its rebuild took; 0 until one has ended
   */
  record Running(StartedAttempt started, Heartbeat.Commits commits, long rebuildMs)
      implements UnderWay {
    /** The time since it began, or ended its rebuild. */
    long calmMs(long nowMs) {
      return nowMs - started.sinceMs() - rebuildMs;
    }
  }
}
