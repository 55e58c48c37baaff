package takt.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.DamagedException;
import takt.testsupport.Fuzzer;

class JobCipherTest {
  private static final String PATH = "/jobs/pay";
  private static final byte[] PLAIN = "\1password=hunter2".getBytes(ISO_8859_1);

  private final JobCipher cipher = new JobCipher(new Secret("s".repeat(32), "a test"));

  @Test
  void onlyTheSameSecretAndPathOpenARecord() {
    byte[] stored = cipher.encrypt(PATH, PLAIN);
    assertThat(new String(stored, ISO_8859_1)).doesNotContain("hunter2");
    assertThat(cipher.decrypt(PATH, stored).plain()).isEqualTo(PLAIN);
    assertThatThrownBy(() -> cipher.decrypt("/jobs/other", stored)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> new JobCipher(Secret.generate()).decrypt(PATH, stored))
        .hasMessageContaining("another secret");
  }

  /** What no longer looks encrypted is passed on as it is, and fails its own format's checksum. */
  @Test
  void aMangledRecordNeverOpensAsAnother() {
    Fuzzer.Decoder open =
        bytes -> assertThat(cipher.decrypt(PATH, bytes).plain()).isIn(PLAIN, bytes);
    Fuzzer fuzzer = new Fuzzer(Fuzzer.WORDS, Fuzzer.TRACE_BYTES, DamagedException.class);
    assertThat(fuzzer.refusals(cipher.encrypt(PATH, PLAIN), Fuzzer.ROUNDS, open)).isPositive();
  }

  @Test
  void plainRecordsAndThoseOfVersionOneOpen() {
    assertThat(cipher.decrypt(PATH, PLAIN).plain()).isEqualTo(PLAIN);
    byte[] golden =
        HexFormat.of()
            .parseHex(
                "0001000000000000000000000000aea3a67cc5f6c230be587e63287dbeb3504c08b83818b8f4e90e4c1eec13456c05");
    assertThat(cipher.decrypt(PATH, golden).plain()).isEqualTo(PLAIN);
  }

  @Test
  void aCoordinatorOpensWhatItStoredUnderAFormerSecret(@TempDir Path dir) {
    cipher.rememberIn(dir.resolve("keys"));
    byte[] stored = cipher.encrypt(PATH, PLAIN);
    assertThat(cipher.decrypt(PATH, stored).isOutdated()).isFalse();
    JobCipher later = new JobCipher(Secret.generate());
    later.rememberIn(dir.resolve("keys"));
    assertThat(later.decrypt(PATH, stored).plain()).isEqualTo(PLAIN);
    assertThat(later.decrypt(PATH, stored).isOutdated()).isTrue();
  }
}
