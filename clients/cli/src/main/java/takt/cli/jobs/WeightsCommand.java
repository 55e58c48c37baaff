package takt.cli.jobs;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.Json;
import takt.client.Room;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.jobs.FraudJob;
import takt.server.job.RefitWeights;

/** {@code takt weights}. */
@Command(
    name = "weights",
    description =
        "Hands new weights to a running fraud job, and prints the first batch that has them.")
public final class WeightsCommand extends JobCommand {
  private static final int MAX_FILE_BYTES = 64 << 10;

  @Option(
      names = "--refit",
      paramLabel = "NAME",
      description = "Takes them from this finished refit.")
  @Nullable String refit;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Takes them from a JSON array of 9 integers.")
  @Nullable Path file;

  @Override
  void run(TaktClient client) throws IOException {
    String weights = weights(client);
    long batch = client.setParameter(name, FraudJob.WEIGHTS, weights);
    tell(name + ": scores with " + weights + " from batch " + batch);
    print(Long.toString(batch));
  }

  private String weights(TaktClient client) throws IOException {
    if (refit != null && file == null) {
      return RefitWeights.of(client, refit, Room.UNBOUNDED);
    }
    if (file == null || refit != null) {
      throw misuse("give either --refit NAME or --file FILE");
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_FILE_BYTES);
      if (in.read() >= 0) {
        throw new TaktException(
            file
                + " is over "
                + MAX_FILE_BYTES
                + " bytes; it should hold a JSON array of 9 integers");
      }
      return Json.text(Json.MAPPER.readTree(bytes));
    } catch (JsonProcessingException e) {
      throw new TaktException(
          file
              + " should hold a JSON array of 9 integers, and is not JSON: "
              + e.getOriginalMessage(),
          e);
    }
  }
}
