package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AbortedTxn;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.storage.internals.log.CompletedTxn;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.OffsetIndex;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchesTest {
  @BeforeAll
  static void patch() throws IOException {
    Patches.apply();
  }

  @Test
  void aPartitionWithoutALeaderIsNotTakenForDeleted() {
    Uuid id = Uuid.randomUuid();
    MetadataDelta delta = new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
    delta.replay(new TopicRecord().setName("out").setTopicId(id));
    delta.replay(
        new PartitionRecord()
            .setTopicId(id)
            .setPartitionId(0)
            .setReplicas(List.of(0))
            .setIsr(List.of(0))
            .setLeader(-1));
    var cache = new KRaftMetadataCache(0, () -> KRaftVersion.KRAFT_VERSION_0);
    cache.setImage(delta.apply(MetadataProvenance.EMPTY));
    ListenerName listener = new ListenerName("CLIENT");

    assertThat(cache.getPartitionLeaderEndpoint("out", 0, listener)).contains(Node.noNode());
    assertThat(cache.getPartitionLeaderEndpoint("out", 1, listener)).isEmpty();
    assertThat(cache.getPartitionLeaderEndpoint("gone", 0, listener)).isEmpty();
  }

  @Test
  void anAbortIsRememberedThoughItsFileIsHarmed(@TempDir Path dir) throws IOException {
    try (var segment =
        LogSegment.open(dir.toFile(), 0, new LogConfig(Map.of()), Time.SYSTEM, 0, false)) {
      segment.updateTxnIndex(new CompletedTxn(9, 3, 5, true), 6);
      Files.write(segment.txnIndex().file().toPath(), new byte[34]);

      assertThat(segment.collectAbortedTxns(0, 4).abortedTransactions())
          .extracting(AbortedTxn::producerId)
          .containsExactly(9L);
      assertThat(segment.collectAbortedTxns(0, 3).abortedTransactions()).isEmpty();
    }
  }

  /** A link to itself in the file's place makes each attempt to sync it fail. */
  @Test
  void anIndexIsSyncedOnlyOnceItsSegmentIsClosed(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("0.index");
    Path loop = Files.createDirectory(dir.resolve("loop"));
    Files.createSymbolicLink(loop.resolve("0.index"), loop.resolve("0.index"));
    OffsetIndex index = new OffsetIndex(file.toFile(), 0, 1_024);
    index.append(1, 100);

    index.updateParentDir(loop.toFile());
    index.flush();

    index.updateParentDir(dir.toFile());
    index.trimToValidSize();
    index.updateParentDir(loop.toFile());
    assertThatThrownBy(index::flush).isInstanceOf(IOException.class);
    assertThatThrownBy(index::flush).as("after a failure").isInstanceOf(IOException.class);
    assertThat(index.entries()).isOne();
  }
}
