package takt.runtime.plan;

import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;

/** One use of a stream. */
@FunctionalInterface
interface StreamUse {
  /** Makes a lane's instance of the step, and of all that follows it in the stage. */
  Receiver open(Stage stage);
}
