package takt.server.rehearsal;

import java.io.IOException;
import takt.server.job.LentProgram;

/** What a {@link Rehearsal} runs on its cluster. */
interface Play {
  /** All nodes share it, so that its classes are compiled only once. */
  LentProgram program();

  int workers();

  /** Blocks. The rehearsal may cut it short by an exception from any of its waits. */
  void perform(Rehearsal rehearsal) throws IOException;
}
