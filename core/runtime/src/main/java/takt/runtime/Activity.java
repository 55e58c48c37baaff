package takt.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The record that a lane is busy with.
 *
 * @param serial differs from one record of a stage to the next
 * @param what names the stage and the record, for people
 * @param detail follows that. It may be as costly as the records are large.
 */
public record Activity(long serial, String what, Supplier<String> detail) {
  public Activity(long serial, String what) {
    this(serial, what, () -> "");
  }

  public boolean isSameAs(@Nullable Activity other) {
    return other != null && serial == other.serial && what.equals(other.what);
  }
}
