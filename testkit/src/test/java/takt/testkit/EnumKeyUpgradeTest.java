package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import takt.api.BroadcastTable;
import takt.api.Job;
import takt.api.Stream;
import takt.testkit.Jobs.Event;

/** Joins and tables whose keys hold an enum go on after it has gained a constant at its start. */
class EnumKeyUpgradeTest {
  enum Method {
    CARD,
    WIRE,
    CHEQUE
  }

  enum MoreMethods {
    CASH,
    CARD,
    WIRE,
    CHEQUE
  }

  record Key(String shop, Method method) {}

  record NewKey(String shop, MoreMethods method) {}

  private static final String[] METHODS = {"CARD", "WIRE", "CASH"};

  /** An odd time finds the even ones of its key. */
  private static <K> Job job(Class<K> type, Function<String, K> keyOf) {
    Function<Event, K> key = event -> keyOf.apply(METHODS[(int) event.key()]);
    Duration near = Duration.ofMinutes(1);
    return Jobs.job(
        all -> {
          Stream<Event> events = all.watermarks(Event::timeMs, near);
          Stream<Event> even = events.filter(event -> event.timeMs() % 2 == 0);
          Stream<Event> odd = events.filter(event -> event.timeMs() % 2 != 0);
          even.keyBy(type, key)
              .connect(odd.keyBy(type, key))
              .join("j", Event::timeMs, Event::timeMs, near, near, Long.class, (a, b) -> a.timeMs())
              .output("joined");
          BroadcastTable<K, Event> latest = even.broadcast("latest", type, key);
          odd.lookUp(latest, Long.class, (event, rows) -> rows.get(key.apply(event)).timeMs())
              .output("found");
        });
  }

  @Test
  void keptRecordsAndRowsAreFoundByTheirKeys() {
    JobDriver<Event> job =
        JobDriver.start(job(Key.class, name -> new Key("shop", Method.valueOf(name))), Event.class);
    job.send(new Event(0, 10), new Event(1, 20)).runBatch();

    job.upgrade(job(NewKey.class, name -> new NewKey("shop", MoreMethods.valueOf(name))));
    job.send(new Event(2, 30)).runBatch();
    job.send(new Event(1, 31), new Event(2, 33)).runBatch();

    assertThat(job.take("joined", Long.class)).containsExactly(20L, 30L);
    assertThat(job.take("found", Long.class)).containsExactly(20L, 30L);
  }
}
