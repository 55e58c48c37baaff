package takt.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.kafka.SharedBroker.newTopic;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.Options;
import takt.api.connector.Decoder;
import takt.knownbugs.KnownBug;

/** A job from an export reads its topic as the exported job did, or is refused. */
@Timeout(120)
class TopicReadingTest {
  private static final String DECODER = "decoder=" + Marking.class.getName();

  /** A decoder with an option and a login. */
  public static final class Marking implements Decoder<ReaderRun.Word> {
    private final String mark;

    public Marking(Options options) {
      mark = options.text("mark", "!");
      String unused = options.text("password", "");
    }

    @Override
    public ReaderRun.Word decode(byte[] bytes, int start, int length) {
      return new ReaderRun.Word(mark);
    }
  }

  @Test
  void itKeepsTheDecoderAndItsOptionsButForLogins() throws Exception {
    try (ReaderRun run =
        new ReaderRun(newTopic(1), DECODER + "&decoder.mark=stars&decoder.password=a")) {
      assertThat(new KafkaSourceProvider().facts(run.pinned)).doesNotContain("stars");
      assertThatThrownBy(() -> pinOfHeir(run, "")).hasMessageContaining("had " + DECODER);
      assertThatThrownBy(() -> pinOfHeir(run, DECODER)).hasMessageContaining("other options");
      assertThatThrownBy(() -> pinOfHeir(run, DECODER + "&decoder.mark=bars"))
          .hasMessageContaining("accept=other_reading");

      assertThat(pinOfHeir(run, DECODER + "&decoder.mark=stars&decoder.password=b").decoder())
          .isEqualTo(Marking.class.getName());
      assertThat(pinOfHeir(run, "accept=other_reading").decoder()).isEmpty();
    }
  }

  @Test
  void itKeepsTheCapOfABatch() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "cap_bytes=500")) {
      assertThat(pinOfHeir(run, "").capBytes()).isEqualTo(500);
      assertThatThrownBy(() -> pinOfHeir(run, "cap_bytes=600"))
          .hasMessageContaining("had cap_bytes=500");
      assertThat(pinOfHeir(run, "cap_bytes=600&accept=other_reading").capBytes()).isEqualTo(600);
    }
  }

  /** Nothing in such an export tells how its job was set up. */
  @Test
  @KnownBug(id = "N170", failsWith = "the refusal of another decoder")
  void soDoesOneFromAnExportOfAnEarlierRelease() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), DECODER)) {
      assertThat(catchThrowable(() -> run.heir("", false).close()))
          .as("the refusal of another decoder")
          .isNotNull();
    }
  }

  private static PinnedTopic pinOfHeir(ReaderRun run, String options) throws IOException {
    try (ReaderRun heir = run.heir(options, true)) {
      return PinnedTopic.read(heir.pinned);
    }
  }
}
