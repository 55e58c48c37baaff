package takt.examples;

import java.nio.charset.Charset;
import takt.api.Options;
import takt.api.RejectedException;
import takt.api.connector.Decoder;
import takt.examples.SpendingJob.Order;

/** Reads a mainframe's records: the customer in 12 characters, then the price in 10 digits. */
public final class LegacyDecoder implements Decoder<Order> {
  private final Charset charset;

  public LegacyDecoder(Options options) {
    charset = Charset.forName(options.text("charset", "IBM037"));
  }

  @Override
  public Order decode(byte[] bytes, int start, int length) {
    String text = new String(bytes, start, length, charset);
    if (!text.matches(".{12}[0-9]{10}")) {
      throw new RejectedException("it is not 12 characters and 10 digits");
    }
    return new Order(text.substring(0, 12).strip(), Long.parseLong(text.substring(12)));
  }
}
