package takt.engine.coordinator;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;

/** Speaks of a job's state to users. */
public final class JobStates {
  private JobStates() {}

  public static void requireState(JobRecord record, JobState... allowed) {
    if (!Arrays.asList(allowed).contains(record.state())) {
      String states =
          Arrays.stream(allowed).map(JobStates::word).collect(Collectors.joining(" or "));
      throw new IllegalArgumentException(
          "job "
              + record.spec().name()
              + " is "
              + word(record.state())
              + ", and this needs one that is "
              + states);
    }
  }

  public static String word(JobState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
