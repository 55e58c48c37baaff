package takt.cli.rights;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import takt.kafka.ReservedTopics;

/** What a client may do. A group or a transactional id that ends in {@code *} is a prefix. */
record Rights(
    List<String> reads, List<String> writes, List<String> groups, List<String> transactionalIds) {
  private static final String TAKTS = "takt-";
  private static final String BATCHES = "._batches";

  /** Throws {@link IllegalArgumentException} if a right would reach what is Takt's or Kafka's. */
  Set<AclBinding> aclsFor(String principal) {
    var read = new AccessControlEntry(principal, "*", AclOperation.READ, AclPermissionType.ALLOW);
    var write = new AccessControlEntry(principal, "*", AclOperation.WRITE, AclPermissionType.ALLOW);
    Set<AclBinding> acls = new LinkedHashSet<>();
    for (String topic : reads) {
      if (topic.endsWith(BATCHES)) {
        requireUsers(topic.substring(0, topic.length() - BATCHES.length()));
      } else {
        requireUsers(topic);
        acls.add(new AclBinding(topic(topic + BATCHES), read));
      }
      acls.add(new AclBinding(topic(topic), read));
    }
    for (String topic : writes) {
      requireUsers(topic);
      acls.add(new AclBinding(topic(topic), write));
    }
    groups.forEach(group -> acls.add(new AclBinding(named(ResourceType.GROUP, group), read)));
    transactionalIds.forEach(
        id -> acls.add(new AclBinding(named(ResourceType.TRANSACTIONAL_ID, id), write)));
    return acls;
  }

  /** An ACL as the option that gives it, without the dashes. */
  static String describe(AclBinding acl) {
    ResourcePattern on = acl.pattern();
    String name = on.name() + (on.patternType() == PatternType.PREFIXED ? "*" : "");
    return switch (on.resourceType()) {
      case GROUP -> "group " + name;
      case TRANSACTIONAL_ID -> "transactional-id " + name;
      default -> acl.entry().operation().name().toLowerCase(Locale.ROOT) + " " + name;
    };
  }

  private static void requireUsers(String topic) {
    if (!topic.matches("[A-Za-z0-9._-]{1,249}")) {
      throw new IllegalArgumentException(
          "'%s' is not a topic's name; name each topic in full".formatted(topic));
    }
    if (topic.startsWith(TAKTS) || topic.startsWith("__") || ReservedTopics.isOne(topic)) {
      throw new IllegalArgumentException(
          "topic '%s' is reserved for Takt's or Kafka's own records, so no client gets this right"
              .formatted(topic));
    }
  }

  private static ResourcePattern topic(String name) {
    return new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
  }

  private static ResourcePattern named(ResourceType type, String given) {
    boolean isPrefix = given.endsWith("*");
    String name = isPrefix ? given.substring(0, given.length() - 1) : given;
    if (name.startsWith(TAKTS) || (isPrefix && TAKTS.startsWith(name))) {
      throw new IllegalArgumentException(
          "'%s' takes in names that begin with '%s', which are Takt's own; choose another"
              .formatted(given, TAKTS));
    }
    if (name.isEmpty() || name.contains("*")) {
      throw new IllegalArgumentException(
          "'%s' is neither a name nor a prefix with one * at its end".formatted(given));
    }
    return new ResourcePattern(type, name, isPrefix ? PatternType.PREFIXED : PatternType.LITERAL);
  }
}
