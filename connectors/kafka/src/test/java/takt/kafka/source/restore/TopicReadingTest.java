package takt.kafka.source.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.kafka.SharedBroker.newTopic;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Options;
import takt.api.connector.Decoder;
import takt.connectors.Pins;
import takt.kafka.SharedBroker;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.schemas.DecodingSettings;
import takt.testsupport.KnownBug;

/** A job from an export reads its topic as the exported job did, or is refused. */
@Timeout(120)
class TopicReadingTest {
  private static final String DECODER = "decoder=" + Marking.class.getName();
  private static final String MARKED = DECODER + "&decoder.mark=stars";
  private static final String KEYED = MARKED + "&decoder.key_column=card";
  private static final String SECRET = "&secret.decoder.password=";

  private final KafkaSourceProvider provider = new KafkaSourceProvider();

  /** A decoder with two options, one of which has a name like a login's, and a login. */
  public static final class Marking implements Decoder<ReaderRun.Word> {
    private final String mark;

    public Marking(Options options) {
      mark = options.text("mark", "!") + options.text("key_column", "");
      String unused = options.text("password", "");
    }

    @Override
    public ReaderRun.Word decode(byte[] bytes, int start, int length) {
      return new ReaderRun.Word(mark);
    }
  }

  @Test
  void itKeepsTheDecoderAndItsOptionsButForSecrets() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), KEYED + SECRET + "a")) {
      assertThatThrownBy(() -> pinOfRestoredJob(run, "")).hasMessageContaining("had " + DECODER);
      assertThatThrownBy(() -> pinOfRestoredJob(run, MARKED))
          .hasMessageContaining("had decoder.key_column");
      assertThatThrownBy(() -> pinOfRestoredJob(run, MARKED + "&decoder.key_column=shop"))
          .hasMessageContainingAll("another decoder.key_column", "accept=other_reading");
      assertThatThrownBy(() -> pinOfRestoredJob(run, KEYED + "&decoder.password=a"))
          .hasMessageContaining("write secret.decoder.password");

      assertThat(pinOfRestoredJob(run, KEYED + SECRET + "b").decoder())
          .isEqualTo(Marking.class.getName());
      assertThat(pinOfRestoredJob(run, "accept=other_reading").decoder()).isEmpty();
    }
  }

  @Test
  void soDoesAReconnect() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), KEYED + "&decoder.password=hunter2")) {
      assertThatThrownBy(() -> repin(run, MARKED + "&decoder.key_column=shop" + SECRET + "b"))
          .hasMessageContaining("decoder.key_column decides");
      assertThatThrownBy(() -> repin(run, MARKED + SECRET + "b"))
          .hasMessageContaining("decoder.key_column decides");
      assertThatThrownBy(() -> repin(run, KEYED + "&decoder.password=hunter3"))
          .hasMessageContaining("write secret.decoder.password")
          .hasMessageNotContaining("hunter");
      assertThatThrownBy(() -> repin(run, KEYED + "&decoder.password=a" + SECRET + "b"))
          .hasMessageContaining("remove one");

      PinnedTopic next = PinnedTopic.read(repin(run, KEYED + SECRET + "b"));
      assertThat(DecodingSettings.of(next.connection()).ofDecoder()).containsEntry("password", "b");
    }
  }

  @Test
  void aReconnectDropsNoSecretOption() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), MARKED + SECRET + "a")) {
      assertThatThrownBy(() -> repin(run, MARKED))
          .hasMessageContaining("has secret.decoder.password");
    }
  }

  @Test
  void norDoesAJobFromAnExport() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), MARKED + SECRET + "a")) {
      assertThatThrownBy(() -> pinOfRestoredJob(run, MARKED))
          .hasMessageContaining("decoder.password");
    }
  }

  @Test
  void aReconnectObeysAnOptionOrRefusesIt() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "keep_hours=0")) {
      String changed = repin(run, "keep_hours=2&backlog=1000&grace_ms=70");
      PinnedTopic next = PinnedTopic.read(provider.repin(changed, address(run, ""), run.job));

      assertThat(List.of(next.keepMs(), next.backlog(), next.graceMs()))
          .containsExactly(7_200_000L, 1000L, 70L);
      for (String name : List.of("format=csv", DECODER, "cap_bytes=9", "end=latest", "cuts=none")) {
        assertThatThrownBy(() -> repin(run, name))
            .hasMessageContaining(name.substring(0, name.indexOf('=')));
      }
    }
  }

  @Test
  void aReconnectRefusesAnotherGroupOrEnd() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "group=a&end=2020-01-01T00:00:00Z")) {
      assertThat(repin(run, "group=a&end=2020-01-01T01:00:00+01:00")).isEqualTo(run.pinned);
      assertThatThrownBy(() -> repin(run, "group=b")).hasMessageContaining("group is fixed");
      assertThatThrownBy(() -> repin(run, "end=latest")).hasMessageContaining("end is fixed");
    }
  }

  @Test
  void onlyFactsThatNeedItHaveVersion3() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "")) {
      assertThat(provider.facts(run.pinned))
          .startsWith("{\"version\":2,")
          .endsWith("\"digests\":{}}}");
      assertThat(provider.facts(repin(run, "keep_hours=0")))
          .startsWith("{\"version\":3,")
          .endsWith("\"digests\":{},\"keep_ms\":0}}");
    }
  }

  @Test
  void aJobFromAnExportKeepsAsMuchInput() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "keep_hours=9000")) {
      assertThat(pinOfRestoredJob(run, "").keepMs())
          .as("the input that it keeps")
          .isEqualTo(PinnedTopic.read(run.pinned).keepMs());
      assertThat(pinOfRestoredJob(run, "keep_hours=1").keepMs()).isEqualTo(3_600_000);
    }
  }

  @Test
  void anExportHasNoValueAndOnlyTheNameOfASecret() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), MARKED + SECRET + "a")) {
      assertThat(provider.facts(Pins.with(run.pinned, "", "topic_id", "id")))
          .endsWith(
              "\"digests\":{\"decoder.mark\":\"ed99b7cfcc510167\"},\"secrets\":[\"decoder.password\"]}}")
          .doesNotContain("stars")
          .containsOnlyOnce("password");
      assertThat(provider.facts(repin(run, MARKED + SECRET + "b")))
          .isEqualTo(provider.facts(run.pinned));
    }
  }

  /** A digest would let whoever has the export try out passwords. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void anExportWithholdsAPasswordThatNobodyHasMarked(int pinVersion) throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), MARKED + "&decoder.password=a")) {
      String facts = provider.facts(Pins.with(run.pinned, "", "version", pinVersion));
      assertThat(facts).contains("\"decoder.password\":\"\"");

      assertThatThrownBy(() -> pinFrom(run, facts, MARKED + "&decoder.password=a"))
          .hasMessageContainingAll("for decoder.password", "accept=unchecked_export");
      pinFrom(run, facts, MARKED + "&decoder.password=a&accept=unchecked_export");
      pinFrom(run, facts, MARKED + SECRET + "b");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "api_key, true",
    "KEY.hex, true",
    "basic.auth.user.info, true",
    "column_key, true",
    "field_token, true",
    "key_column, false",
    "userFields, false",
    "charset, false"
  })
  void soItDoesWhateverElseMayBeALogin(String name, boolean isWithheld) {
    assertThat(TopicReading.mayBeALogin("decoder." + name)).isEqualTo(isWithheld);
  }

  @Test
  void factsOfVersion1CheckWhatTheyCanAndNameTheRest() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), KEYED)) {
      var reading =
          Map.of(
              "decoder", Marking.class.getName(), "decoding", "checksum 0e5cae5e", "cap_bytes", 9);
      String facts =
          Pins.with(
              Pins.with(provider.facts(run.pinned), "", "version", 1), "", "reading", reading);

      for (String options : new String[] {KEYED, MARKED}) {
        assertThatThrownBy(() -> pinFrom(run, facts, options + SECRET + "a"))
            .hasMessageContainingAll("for decoder.key_column.", "accept=unchecked_export");
      }
      assertThatThrownBy(() -> pinFrom(run, facts, KEYED + "&decoder.password=a"))
          .hasMessageEndingWith("write secret.decoder.password");
      assertThatThrownBy(() -> pinFrom(run, facts, DECODER + "&accept=unchecked_export"))
          .hasMessageContaining("other options");
      assertThat(pinFrom(run, facts, KEYED + "&accept=unchecked_export").capBytes()).isEqualTo(9);
    }
  }

  @Test
  void itKeepsTheCapOfABatch() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), "cap_bytes=500")) {
      assertThat(pinOfRestoredJob(run, "").capBytes()).isEqualTo(500);
      assertThatThrownBy(() -> pinOfRestoredJob(run, "cap_bytes=600"))
          .hasMessageContaining("had cap_bytes=500");
      assertThat(pinOfRestoredJob(run, "cap_bytes=600&accept=other_reading").capBytes())
          .isEqualTo(600);
    }
  }

  /** Nothing in such an export tells how its job was set up. */
  @Test
  void anExportWithoutFactsIsRefusedUntilThatIsAccepted() throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), DECODER)) {
      for (String options : new String[] {"", DECODER}) {
        assertThatThrownBy(() -> pinFrom(run, "", options))
            .hasMessageContainingAll("which decoder", "cap_bytes", "accept=unchecked_export");
      }
      assertThat(pinFrom(run, "", DECODER + "&accept=unchecked_export").decoder())
          .isEqualTo(Marking.class.getName());
    }
  }

  private String repin(ReaderRun run, String options) throws IOException {
    return provider.repin(run.pinned, address(run, options), run.job);
  }

  private PinnedTopic pinFrom(ReaderRun run, String facts, String options) throws IOException {
    return PinnedTopic.read(provider.pinFrom(address(run, options), facts, run.job));
  }

  private static String address(ReaderRun run, String options) throws IOException {
    return SharedBroker.address(PinnedTopic.read(run.pinned).topic(), options);
  }

  private static PinnedTopic pinOfRestoredJob(ReaderRun run, String options) throws IOException {
    try (ReaderRun restoredJob = run.restoredJob(options, true)) {
      return PinnedTopic.read(restoredJob.pinned);
    }
  }

  private String factsWith(String option) throws Exception {
    try (ReaderRun run = new ReaderRun(newTopic(1), DECODER + "&" + option)) {
      return provider.facts(run.pinned);
    }
  }

  @Test
  void anExportWithholdsAllThatAnArchiveDoesOfAJobsOptions() throws Exception {
    assertThat(List.of("pin", "db_pwd", "passphrase", "credentials"))
        .allMatch(name -> TopicReading.mayBeALogin("decoder." + name));
    assertThat(factsWith("decoder.mark=https://ann:hunter2@host"))
        .contains("\"decoder.mark\":\"\"");
  }

  @Test
  @KnownBug(id = "N310", failsWith = "[a password that looks like none]")
  void anExportWithholdsAPasswordOfAnyName() throws Exception {
    assertThat(factsWith("decoder.mark=hunter2"))
        .as("a password that looks like none")
        .contains("\"decoder.mark\":\"\"");
  }
}
