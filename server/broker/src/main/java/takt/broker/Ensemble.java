package takt.broker;

import static java.util.stream.Collectors.joining;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The brokers of one Kafka cluster. A member's index is its node id. The first three of those that
 * founded the cluster also vote on its metadata.
 *
 * @param clusterId from {@link #newClusterId}; it must never change
 */
public record Ensemble(String clusterId, List<Member> members) {
  static final Pattern CLUSTER_ID = Pattern.compile("takt[123]-[0-9a-f]{16}");
  private static final Pattern MEMBER = Pattern.compile("(.+):(\\d{1,5}):(\\d{1,5}):(\\d{1,5})");

  /** Where one broker listens: for clients, for the metadata quorum and for starting brokers. */
  public record Member(String host, int clientPort, int controllerPort, int catchUpPort) {
    public String clientAddress() {
      return host + ":" + clientPort;
    }

    boolean onLoopback() throws UnknownHostException {
      return InetAddress.getByName(host).isLoopbackAddress();
    }

    @Override
    public String toString() {
      return clientAddress() + ":" + controllerPort + ":" + catchUpPort;
    }
  }

  public Ensemble {
    members = List.copyOf(members);
    if (!CLUSTER_ID.matcher(clusterId).matches()) {
      throw new IllegalArgumentException("'" + clusterId + "' is not a Takt Kafka cluster's id");
    }
    if (members.size() < votersOf(clusterId)) {
      throw new IllegalArgumentException(
          "this Kafka cluster was founded with at least %d brokers, but %d are listed"
              .formatted(votersOf(clusterId), members.size()));
    }
    if (members.stream().map(Member::clientAddress).distinct().count() < members.size()) {
      throw new IllegalArgumentException("a broker is listed twice in " + members);
    }
  }

  /**
   * Makes the id of a new cluster. Its prefix tells Takt's connectors that Takt runs these brokers,
   * and how many of them vote.
   */
  public static String newClusterId(int brokers) {
    return clusterId(brokers, randomLong());
  }

  /** Like {@link #newClusterId}, for machines that share a number instead of a stored id. */
  public static String clusterId(int brokers, long unique) {
    return "takt" + Math.min(brokers, 3) + "-" + HexFormat.of().toHexDigits(unique);
  }

  /** Reads what {@link #toString} wrote. */
  public static Ensemble parse(String text) {
    String[] parts = text.split("@", 2);
    if (parts.length < 2) {
      throw new IllegalArgumentException(
          "'" + text + "' is not of the form CLUSTER_ID@HOST:PORT:PORT:PORT,...");
    }
    return new Ensemble(
        parts[0], Arrays.stream(parts[1].split(",", -1)).map(Ensemble::parseMember).toList());
  }

  /** The list that Kafka clients take as {@code bootstrap.servers}. */
  public String bootstrap() {
    return members.stream().map(Member::clientAddress).collect(joining(","));
  }

  /** How many members vote on metadata, which never changes. */
  int voters() {
    return votersOf(clusterId);
  }

  boolean votes(int index) {
    return index < voters();
  }

  @Override
  public String toString() {
    return clusterId + "@" + members.stream().map(Member::toString).collect(joining(","));
  }

  /** Whether two ids were made of the same number, for whatever count of brokers. */
  static boolean haveOneOrigin(String one, String other) {
    return one.substring(one.indexOf('-') + 1).equals(other.substring(other.indexOf('-') + 1));
  }

  static int votersOf(String clusterId) {
    return clusterId.charAt("takt".length()) - '0';
  }

  private static long randomLong() {
    SecureRandom random = new SecureRandom();
    return random.nextLong();
  }

  private static Member parseMember(String text) {
    Matcher match = MEMBER.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "the broker '" + text + "' is not of the form HOST:CLIENT:CONTROLLER:CATCH_UP");
    }
    return new Member(
        match.group(1),
        Integer.parseInt(match.group(2)),
        Integer.parseInt(match.group(3)),
        Integer.parseInt(match.group(4)));
  }
}
