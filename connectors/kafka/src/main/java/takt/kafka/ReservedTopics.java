package takt.kafka;

import java.util.regex.Pattern;

/**
 * The topics in which Takt keeps its own records. Each name has a topic's id or a dot and an
 * underscore in it, so none is chosen by chance, and no output's name leads to one.
 */
public final class ReservedTopics {
  private static final Pattern NAMES =
      Pattern.compile(
          "takt-(cuts-.+|reached-.+|keys-.+|requests)-[\\w-]{22}(\\.schemas)?"
              + "|.+\\._(batches|claims|earlier|progress)");

  private ReservedTopics() {}

  public static boolean isOne(String topic) {
    return NAMES.matcher(topic).matches();
  }

  /** Throws {@link IllegalArgumentException} for one of them. */
  public static void refuseAsSink(String topic) {
    refuse(topic, "which a sink's rows would spoil; give the sink another topic");
  }

  /** A list of batches is there to be followed, so only the others are refused. */
  public static void refuseAsLiveInput(String topic) {
    if (!topic.endsWith("._batches")) {
      refuse(topic, "which a live job could trim or add to; to read it, add end=latest");
    }
  }

  private static void refuse(String topic, String why) {
    if (isOne(topic)) {
      throw new IllegalArgumentException(
          "Takt keeps its own records in topic '%s', %s".formatted(topic, why));
    }
  }
}
