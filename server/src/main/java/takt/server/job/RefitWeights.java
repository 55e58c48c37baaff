package takt.server.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import takt.client.JobReader;
import takt.client.JobStatus;
import takt.client.Reading;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.JobState;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/** Takes the weights for fraud scoring from a refit's last model. */
public final class RefitWeights {
  /** The fraud job's parameter. */
  public static final String PARAMETER = "weights";

  private static final double[] SCALE = {1, 4, 100, 1, 1, 1, 1, 1000, 100};

  private RefitWeights() {}

  /** The weights, as the parameter's JSON. */
  public static String of(TaktClient client, String refit) {
    JobStatus job = client.job(refit);
    if (job.state() != JobState.FINISHED || job.committedBatch() < 0) {
      throw new TaktException(
          "job '"
              + refit
              + "' is "
              + job.stateName()
              + "; weights come from a refit that has finished an iteration or more");
    }
    List<long[]> weights = new ArrayList<>();
    try (JobReader reader = client.read(refit, Reading.from(job.committedBatch()))) {
      OutputSchema model = reader.output("model");
      while (reader.next() != null) {
        reader.forEachRow(new RowReader(model), row -> weights.add(weights(theta(model, row))));
      }
    }
    if (weights.size() != 1) {
      throw new TaktException(
          "job '" + refit + "' is not a refit: its last batch has " + weights.size() + " models");
    }
    return Arrays.toString(weights.get(0));
  }

  private static long[] weights(double[] theta) {
    long[] weights = new long[theta.length];
    Arrays.setAll(weights, j -> Math.round(100000 * theta[j] / SCALE[j]) + (j == 0 ? 800000 : 0));
    return weights;
  }

  private static double[] theta(OutputSchema model, RowReader row) {
    double[] theta = new double[SCALE.length];
    for (int j = 0; j < theta.length; j++) {
      int column =
          model.columns().indexOf(new OutputSchema.Column("theta" + j, OutputSchema.Type.DOUBLE));
      if (column < 0) {
        throw new TaktException("the job is not a refit: its model has no column theta" + j);
      }
      theta[j] = row.getDouble(column);
    }
    return theta;
  }
}
