package takt.server.job;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;
import takt.client.JobResult;
import takt.client.Json;
import takt.client.Room;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.jobs.RefitJob;

/** Takes the weights for fraud scoring from a refit's last model. */
public final class RefitWeights {
  private static final int THETAS = 9;

  private RefitWeights() {}

  /** The weights, as the parameter's JSON. */
  public static String of(TaktClient client, String refit, Room room) throws IOException {
    JsonNode model =
        Json.MAPPER.readTree(new JobResult(refit, RefitJob.MODEL, null, false).json(client, room));
    double[] theta = new double[THETAS];
    for (int j = 0; j < theta.length; j++) {
      JsonNode column = model.path("theta" + j);
      if (!column.isNumber()) {
        throw new TaktException("the job is not a refit: its model has no number theta" + j);
      }
      theta[j] = column.doubleValue();
    }
    return Arrays.toString(RefitJob.weights(theta));
  }
}
