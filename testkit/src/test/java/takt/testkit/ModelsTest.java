package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.RejectedException;
import takt.testkit.Jobs.Event;

class ModelsTest {
  record Model(String path) implements AutoCloseable {
    static final List<String> CLOSED = new ArrayList<>();

    static Model load(String path) {
      return new Model(path);
    }

    @Override
    public void close() {
      CLOSED.add(path);
    }
  }

  @Test
  void aBlocksBadRecordIsRejectedAloneWhateverTheBlocks() {
    List<Integer> sizes = new ArrayList<>();
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .<Long>mapBlocks(
                        16,
                        Long.class,
                        (block, context) -> {
                          sizes.add(block.size());
                          if (block.stream().anyMatch(event -> event.timeMs() == 70)) {
                            throw new RejectedException("bad");
                          }
                          return block.stream().map(Event::timeMs).toList();
                        })
                    .output("out"));
    job.send(Jobs.at(LongStream.range(0, 200).toArray())).runBatch();
    assertThat(job.take("out", Long.class))
        .isEqualTo(LongStream.range(0, 200).filter(time -> time != 70).boxed().toList());
    assertThat(job.takeRejects()).extracting(JobDriver.Reject::offset).containsExactly(70L);
    assertThat(sizes).contains(16).allMatch(size -> size <= 16);
  }

  @Test
  void aBlockWithTooFewResultsFailsTheJob() {
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events.mapBlocks(16, Long.class, (block, context) -> List.of(1L)).output("out"));
    assertThatThrownBy(() -> job.send(Jobs.at(1, 2, 3)).runBatch())
        .hasMessageContaining("1 results for 3 records");
  }

  @Test
  void aFileAppliesFromOneBatchAndEveryValueIsClosed() {
    Job scoring =
        (pipeline, options) -> {
          String path = options.text("model", "/models/current");
          Supplier<Model> model = pipeline.resource("model", () -> Model.load(path));
          var tuned =
              pipeline.fileParameter(
                  "tuned", () -> Model.load("none"), file -> Model.load("file " + file[0]));
          pipeline
              .source(Event.class)
              .map(
                  String.class,
                  (event, context) -> model.get().path + ", " + context.get(tuned).path)
              .output("out");
        };
    JobDriver<Event> job = JobDriver.of(scoring, Event.class).withoutCrashes().start();
    job.send(Jobs.at(1)).runBatch().setFile("tuned", new byte[] {7}).send(Jobs.at(2)).runBatch();
    assertThat(Model.CLOSED)
        .as("the check's copy, and the value that was replaced")
        .containsExactly("file 7", "none");
    assertThatThrownBy(() -> job.setFile("tuned", new byte[0]))
        .hasMessageContaining("Bad file for parameter 'tuned'");
    assertThatThrownBy(() -> job.setParameter("tuned", "1")).hasMessageContaining("--file");
    assertThat(job.endInput().take("out", String.class))
        .containsExactly("/models/current, none", "/models/current, file 7");
    assertThat(Model.CLOSED).containsExactly("file 7", "none", "file 7", "/models/current");
  }
}
