package takt.platform;

import java.util.List;
import java.util.UUID;

/**
 * The names that a node gives in a {@link Handshake}, and those that it answers to. An address may
 * lead to any node, since DNS can lag while machines take each other's addresses.
 *
 * <p>Workers and coordinators are dialed only by the addresses that they advertise. The metastore's
 * list comes from the dialer's user, and may have any names that lead to members, in any order.
 *
 * @param own the address that this node advertises, or a client's name
 * @param members the metastore's list, as this node has it
 */
record LinkNames(String own, List<String> members) {
  private static final String CLIENT = "client/";

  /** Comes before a member's index, by which the members know each other. */
  private static final String MEMBER = "member/";

  /** Comes before an address from the list of one that is no member. */
  private static final String LISTED = "metastore/";

  static LinkNames ofNewClient(List<HostAndPort> members) {
    return new LinkNames(
        CLIENT + UUID.randomUUID(), members.stream().map(HostAndPort::toString).toList());
  }

  static boolean isClient(String address) {
    return address.startsWith(CLIENT);
  }

  /**
   * What this node calls itself when it dials. A client has a name for each entry of its list, so
   * that a member to which two entries lead keeps their answers and watches apart.
   */
  String dialerOf(String address) {
    int member = members.indexOf(address);
    return member >= 0 && isClient(own) ? own + "/" + member : own;
  }

  /** Whom this node means when it dials. */
  String meantBy(String address) {
    int member = members.indexOf(address);
    if (member < 0) {
      return address;
    }
    return members.contains(own) ? MEMBER + member : LISTED + address;
  }

  /** A member also answers to any listed address that is not another member's. */
  boolean answersTo(String meant) {
    int self = members.indexOf(own);
    if (meant.startsWith(LISTED)) {
      String listed = meant.substring(LISTED.length());
      return listed.equals(own) || (self >= 0 && !members.contains(listed));
    }
    return meant.equals(self < 0 ? own : MEMBER + self);
  }
}
