package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.testkit.RandomJob.Item;
import takt.testkit.RandomJob.Node;
import takt.testkit.RandomJob.Seen;

/**
 * Every step of a random job gives the records of its {@link PlainModel}, in the same order. {@code
 * -Dtakt.seeds=N} tries more jobs.
 */
class RandomJobsTest {
  private static final int BATCHES = 30;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("takt.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void givesWhatThePlainModelGives(int seed) {
    Random random = new Random(seed * 7919L);
    RandomJob job = RandomJob.of(random);
    JobDriver<Item> driver = JobDriver.start(job, Item.class);
    List<PlainModel> models = job.nodes().stream().map(PlainModel::new).toList();
    for (int batch = 0; batch < BATCHES; batch++) {
      List<Item> input = new ArrayList<>();
      for (int partition = 0; partition < 2; partition++) {
        List<Item> items = RandomJob.input(random, batch, partition);
        driver.sendTo(partition, items.toArray(Item[]::new));
        input.addAll(items);
      }
      long watermarkMs = driver.runBatch().take("watermarks", Long.class).get(0);
      compare(job, models, driver, input, watermarkMs);
    }
  }

  private static void compare(
      RandomJob job,
      List<PlainModel> models,
      JobDriver<Item> driver,
      List<Item> input,
      long watermarkMs) {
    List<List<Item>> streams = new ArrayList<>(List.of(input));
    for (Node node : job.nodes().subList(1, job.nodes().size())) {
      List<Item> shown =
          driver.take("s" + node.number(), Seen.class).stream()
              .map(seen -> new Item(seen.key(), seen.timeMs(), seen.id(), seen.mark()))
              .toList();
      List<Item> first = streams.get(node.first());
      streams.add(
          models.get(node.number()).run(first, streams.get(node.second()), shown, watermarkMs));
      assertThat(shown)
          .as("step %d of %s", node.number(), job)
          .isEqualTo(streams.get(node.number()));
    }
    assertThat(driver.takeRejects()).isEmpty();
  }
}
