package takt.engine.worker.batch;

import takt.engine.protocol.AttemptStart;

/** Where a member stands when all its stages have run one batch, and none a later one. */
public record Rest(AttemptStart.Point point, int revision, Basis.Mark mark) {}
