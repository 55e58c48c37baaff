package takt.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.client.NotFoundException;

class RequestFilterTest {
  @Test
  void batchesThatExpireDuringARequestAreGoneAndNotUnknown() {
    assertThat(RequestFilter.statusOf(new NotFoundException("overtaken", true))).isEqualTo(410);
    assertThat(RequestFilter.statusOf(new NotFoundException("no such job"))).isEqualTo(404);
  }
}
