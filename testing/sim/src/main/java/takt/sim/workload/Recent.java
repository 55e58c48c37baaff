package takt.sim.workload;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import takt.api.Job;
import takt.api.ListSpec;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.StateSpec;

/**
 * Counts each card's recent payments in a list. It has no timer and no watermark, and still has
 * work in a batch without input when an element expires.
 */
public record Recent(long expiryMs) implements Workload, Job {
  private static final int CARDS = 7;

  public record Payment(long card) {}

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    ListSpec<Payment> recent =
        ListSpec.of("recent", Payment.class).expiringAfter(Duration.ofMillis(expiryMs));
    pipeline
        .source(Payment.class)
        .keyBy(Payment::card)
        .with(recent)
        .map(
            StateSpec.of("last", Payment.class),
            Long.class,
            (payment, last, context) -> {
              last.list(recent).add(payment);
              return (long) last.list(recent).size();
            })
        .outputWithOrigin("counts");
  }

  @Override
  public Payment decode(long bits) {
    return new Payment(Math.floorMod(bits, CARDS));
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    Map<Long, Deque<Long>> addedMs = new HashMap<>();
    return (batch, records, parameters) -> {
      long clockMs = batch * intervalMs;
      List<Row> rows = new ArrayList<>();
      for (Input in : records) {
        Deque<Long> its =
            addedMs.computeIfAbsent(decode(in.bits()).card(), card -> new ArrayDeque<>());
        its.removeIf(ms -> clockMs - ms >= expiryMs);
        its.add(clockMs);
        rows.add(Row.of("counts", batch, (long) in.partition(), in.offset(), (long) its.size()));
      }
      return rows;
    };
  }
}
