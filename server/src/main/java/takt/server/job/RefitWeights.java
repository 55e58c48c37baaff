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
import takt.jobs.RefitJob;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/** Takes the weights for fraud scoring from a refit's last model. */
public final class RefitWeights {
  private static final int THETAS = 9;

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
      OutputSchema model = reader.output(RefitJob.MODEL);
      while (reader.next() != null) {
        reader.forEachRow(
            new RowReader(model), row -> weights.add(RefitJob.weights(theta(model, row))));
      }
    }
    if (weights.size() != 1) {
      throw new TaktException(
          "job '" + refit + "' is not a refit: its last batch has " + weights.size() + " models");
    }
    return Arrays.toString(weights.get(0));
  }

  private static double[] theta(OutputSchema model, RowReader row) {
    double[] theta = new double[THETAS];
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
