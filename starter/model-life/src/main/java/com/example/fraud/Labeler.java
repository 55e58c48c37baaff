package com.example.fraud;

import com.example.fraud.Scorer.Decision;
import java.time.Duration;
import takt.api.Job;
import takt.api.KeyContext;
import takt.api.KeyedStream;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Timer;

/** Makes an example of each decision ten days later: it was fraud if it has been charged back. */
public final class Labeler implements Job {
  public record Chargeback(long id, long timeMs) {}

  public record Example(long id, float[] features, boolean fraud) {}

  /**
   * What is known of a payment. Either source may be read first.
   *
   * @param features empty until its decision has come
   */
  public record Known(float[] features, boolean chargedBack) {}

  private static final Known NOTHING = new Known(new float[0], false);
  private static final Duration LAG = Duration.ofMinutes(1);
  private static final long WAIT_MS = Duration.ofDays(10).toMillis();

  @Override
  public void define(Pipeline pipeline, Options options) {
    KeyedStream<Long, Decision> decisions =
        pipeline
            .source("decisions", Decision.class)
            .watermarks(Decision::timeMs, LAG)
            .keyBy(Decision::id);
    KeyedStream<Long, Chargeback> chargebacks =
        pipeline
            .source("chargebacks", Chargeback.class)
            .watermarks(Chargeback::timeMs, LAG)
            .keyBy(Chargeback::id);
    decisions
        .connect(chargebacks)
        .process(
            StateSpec.of("known", Known.class),
            Example.class,
            Labeler::onDecision,
            Labeler::onChargeback,
            Labeler::onTimer)
        .output("examples");
  }

  private static void onDecision(
      Decision decision, State<Known> known, KeyContext<Long, Example> payment) {
    known.set(new Known(decision.features(), known.orElse(NOTHING).chargedBack()));
    payment.set(Timer.atEventTime(decision.timeMs() + WAIT_MS));
  }

  private static void onChargeback(
      Chargeback chargeback, State<Known> known, KeyContext<Long, Example> payment) {
    known.set(new Known(known.orElse(NOTHING).features(), true));
    // This forgets a chargeback whose decision never comes.
    payment.set(Timer.atEventTime(chargeback.timeMs() + WAIT_MS));
  }

  private static void onTimer(Timer timer, State<Known> known, KeyContext<Long, Example> payment) {
    Known all = known.orElse(NOTHING);
    if (all.features().length > 0) {
      payment.emit(new Example(payment.key(), all.features(), all.chargedBack()));
    }
    known.clear();
  }
}
