package takt.jobs;

import java.util.ArrayList;
import java.util.List;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;

/**
 * Scores transactions with a model that XGBoost has trained, which can be replaced while the job
 * runs.
 */
public final class TreesJob implements Job {
  private static final int FEATURES = 8;
  private static final int BLOCK_RECORDS = 512;

  record Row(long txnId, float[] features, byte label) {}

  record Scored(long txnId, float margin) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Parameter<Forest> model =
        pipeline.fileParameter("model", Forest::new, file -> new Forest(file, FEATURES));
    var rows =
        pipeline
            .source(Transaction.class)
            .map(Transaction.class, Transaction::checked)
            .keyBy(Transaction::card)
            .map(
                FraudJob.CARDS,
                Row.class,
                (txn, card, context) -> row(txn, CardHistory.observe(txn, card)));
    if (options.integer("features", 0, 0, 1) == 1) {
      rows.output("features");
    }
    rows.mapBlocks(
            BLOCK_RECORDS, Scored.class, (block, context) -> score(block, context.get(model)))
        .outputWithOrigin("scores");
  }

  private static Row row(Transaction txn, CardSignals card) {
    float[] features = {
      (float) txn.amountCents(),
      (float) txn.mcc(),
      txn.country(),
      txn.channel(),
      card.velocity(),
      card.spike(),
      card.travel() ? 1 : 0,
      card.repeat() ? 1 : 0
    };
    return new Row(txn.txnId(), features, txn.label());
  }

  private static List<Scored> score(List<Row> block, Forest model) {
    float[] margins = model.margins(block.stream().map(Row::features).toArray(float[][]::new));
    List<Scored> scores = new ArrayList<>(margins.length);
    for (int i = 0; i < margins.length; i++) {
      scores.add(new Scored(block.get(i).txnId(), margins[i]));
    }
    return scores;
  }
}
