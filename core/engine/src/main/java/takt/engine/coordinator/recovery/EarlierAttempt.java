package takt.engine.coordinator.recovery;

import takt.base.Fence;
import takt.engine.protocol.AttemptLayout;

/** The last attempt that this coordinator started, of a job or of one of its twins. */
public record EarlierAttempt(Fence fence, AttemptLayout layout) {}
