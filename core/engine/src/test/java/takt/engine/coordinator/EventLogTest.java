package takt.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EventLogTest {
  @Test
  void routineEventsPushNoOthersOut() {
    EventLog log = new EventLog(() -> 0);
    log.add(ClusterView.Kind.WORKER, "", "down");
    for (int i = 0; i < 5_000; i++) {
      log.add(ClusterView.Kind.GROUP, "job", "group");
    }
    log.add(ClusterView.Kind.WORKER, "", "up");

    assertThat(log.list())
        .extracting(ClusterView.Event::text)
        .startsWith("down", "group")
        .endsWith("group", "up")
        .hasSizeLessThan(1_000);
  }
}
