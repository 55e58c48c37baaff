package takt.broker;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerBrokerTest {
  @Test
  void noAnswerIsTakenFromABrokerAtAnothersAddress(@TempDir Path root) throws Exception {
    try (StoppedBrokers brokers = new StoppedBrokers(root, 3)) {
      Folders.log(brokers.folder(2), 2, "111111");
      List<Ensemble.Member> crossed = new ArrayList<>(brokers.ensemble.members());
      Collections.swap(crossed, 1, 2);
      var peer =
          new PeerBroker(new Ensemble(brokers.ensemble.clusterId(), crossed), 1, Optional.empty());

      List<ThrowingCallable> calls =
          List.of(
              peer::vote,
              peer::metadata,
              () -> peer.copy(Folders.LOG, false),
              () -> peer.read(Folders.LOG, 0, 2, OutputStream.nullOutputStream()));
      for (ThrowingCallable call : calls) {
        assertThatIOException().isThrownBy(call).withMessageContaining("where broker 2 answers");
      }
    }
  }
}
