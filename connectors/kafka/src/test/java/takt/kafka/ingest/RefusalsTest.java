package takt.kafka.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.ADMIN;
import static takt.kafka.SharedBroker.TOPICS;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.SharedBroker;

/** Topics that take no request, however often it is sent. */
@Timeout(120)
class RefusalsTest {
  private static final List<byte[]> RECORDS = List.of("a".getBytes(UTF_8));

  private final String topic = SharedBroker.newName();

  @Test
  void aCompactedTopicIsARefusalAndNoDoubt() throws Exception {
    SharedBroker.createTopic(topic, 1, Map.of("cleanup.policy", "compact"));
    try (RequestAppender appender = appender()) {
      assertRefused(appender, "cleanup.policy=compact");
    }
  }

  @Test
  void soIsAMissingAclAndTheKeyCanBeUsedOnceItIsThere() throws Exception {
    SharedBroker.createTopic(topic, 1, Map.of());
    var resource = new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL);
    List<AclBinding> acls =
        Stream.of(
                new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW),
                new AccessControlEntry("User:*", "*", AclOperation.WRITE, AclPermissionType.DENY))
            .map(entry -> new AclBinding(resource, entry))
            .toList();
    ADMIN.createAcls(acls).all().get();
    awaitWritable(false);
    try (RequestAppender appender = appender()) {
      assertRefused(appender, "lacks Write");

      ADMIN.deleteAcls(List.of(acls.get(1).toFilter())).all().get();
      awaitWritable(true);
      assertThat(appender.append(new KeyedRequest("key", RECORDS), 0).records()).isOne();
    }
    assertThat(SharedBroker.values(topic)).containsExactly("a");
  }

  private void awaitWritable(boolean wanted) throws Exception {
    while (TOPICS.lacking(topic, Set.of(AclOperation.WRITE)).isEmpty() != wanted) {
      Thread.sleep(10);
    }
  }

  private void assertRefused(RequestAppender appender, String why) throws IOException {
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThatThrownBy(() -> appender.append(new KeyedRequest("key", RECORDS), 0))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining(why);
    }
    assertThatThrownBy(() -> appender.append(RECORDS, 0)).isInstanceOf(RefusedException.class);
    assertThat(SharedBroker.values(topic)).isEmpty();
  }

  private RequestAppender appender() throws IOException {
    String topicId = TOPICS.describe(topic).orElseThrow().topicId().toString();
    return new RequestAppender(TOPICS.connection(), topic, topicId);
  }
}
