package takt.examples;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.examples.OrdersJob.Message;
import takt.examples.OrdersJob.Sale;
import takt.testkit.JobDriver;

class OrdersJobTest {
  @Test
  void anOrderGetsThePriceBeforeIt() {
    JobDriver<Message> job = JobDriver.start(new OrdersJob(), Message.class);
    job.send(new Message("price", "tea", 300), new Message("order", "tea", 2));
    job.send(new Message("price", "tea", 500), new Message("order", "tea", 1)).runBatch();
    job.send(new Message("refund", "tea", 100)).runBatch();
    assertThat(job.take("revenue", Sale.class))
        .containsExactly(new Sale("tea", 1100), new Sale("tea", 1000));
  }
}
