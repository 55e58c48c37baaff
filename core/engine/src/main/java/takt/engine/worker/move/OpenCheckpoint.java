package takt.engine.worker.move;

/** The checkpoint that a giver is writing. A key group is saved for it before it leaves. */
public interface OpenCheckpoint {
  /** For a giver that keeps its key groups, and so goes on saving them. */
  OpenCheckpoint NONE =
      new OpenCheckpoint() {
        @Override
        public long checkpointBatch() {
          return -1;
        }

        @Override
        public void finishCheckpointOf(int group) {}
      };

  /** Its batch, or -1 if there is none, or it is not committed yet. */
  long checkpointBatch();

  /** Saves a key group now, or the move would have to. */
  void finishCheckpointOf(int group);
}
