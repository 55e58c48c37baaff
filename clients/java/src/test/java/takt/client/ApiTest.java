package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.engine.job.Settings;
import takt.engine.job.Submission;

class ApiTest {
  @Test
  void aSubmissionWithTheLargestJarSurvivesJson(@TempDir File folder) throws IOException {
    byte[] jar = new byte[Submission.MAX_JAR_BYTES];
    jar[jar.length - 1] = 7;
    Settings settings =
        new Settings(5, 6, 8, 9, 10, Settings.Shuffling.GRID, false, 3, Settings.Twin.ON);
    Submission sent =
        new Submission(
            "a", "a.jar", jar, Map.of("k", "v"), "files:/in", "discard", settings, "t", null);
    File json = new File(folder, "body.json");
    Json.MAPPER.writeValue(json, Api.Submit.of(sent, "t"));
    Submission got = Json.MAPPER.readValue(json, Api.Submit.class).toSubmission();
    assertThat(got).usingRecursiveComparison().ignoringFields("jar").isEqualTo(sent);
    assertThat(got.jar()).isEqualTo(jar);
  }
}
