package takt.runtime.exec;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Takes records' contents out of a message that is to be logged. A job's status quotes a record on
 * which its code has thrown, with its key and the exception's message, for those who may read the
 * job's rows anyway. Logs reach many others.
 */
public final class RecordText {
  /** How {@link Stage} names a record. Its key, its contents and what it led to come after that. */
  private static final String OF_A_RECORD =
      "the record from partition \\d+, offset -?\\d+|a timer or window of the time -?\\d+|on a loaded result";

  /** What {@link UserCode#failed} is told of code that merges records or their results. */
  private static final String OF_A_MERGE =
      "(?:The job's reduce|The update of the model|Copying an aggregate's value|(?:Merging the values|The merge) of '[^']*')(?= failed: | met )";

  private static final Pattern PLACE = Pattern.compile(OF_A_RECORD + "|" + OF_A_MERGE);
  private static final Pattern THROWN =
      Pattern.compile(
          " (?:threw|failed:|met) ((?:[a-z]\\w{0,40}\\.){1,9}[\\w$]{0,80}(?:Exception|Error))\\b");

  private RecordText() {}

  public static boolean isIn(String message) {
    return PLACE.matcher(message).find();
  }

  /** Keeps where the record lies and the exception's class, and nothing after them. */
  public static String removedFrom(String message) {
    Matcher place = PLACE.matcher(message);
    if (!place.find()) {
      return message;
    }
    Matcher thrown = THROWN.matcher(message);
    return "%s%s. `takt status` has the rest, which may quote records."
        .formatted(
            message.substring(0, place.end()),
            thrown.find(place.end()) ? ", with " + thrown.group(1) : "");
  }
}
