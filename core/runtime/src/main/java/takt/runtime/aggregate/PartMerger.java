package takt.runtime.aggregate;

import java.util.function.Consumer;
import takt.runtime.codec.Words;

/** Takes tapes of parts, and sends fewer parts on. */
public interface PartMerger extends Consumer<Words> {
  /** Sends all that it holds. */
  void flush();

  /** Forgets all that it holds. */
  void clear();
}
