package takt.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import takt.connectors.format.Format;
import takt.reference.Txn;

/** Writes a synthetic log's transactions in a topic's format. For one thread. */
final class TxnText {
  private static final String[] FIELDS = {
    "txn_id", "time_ms", "card", "merchant", "amount_cents", "mcc", "country", "channel", "label"
  };

  private final Format format;
  private final String[] before = new String[FIELDS.length];
  private final StringBuilder text = new StringBuilder();

  TxnText(Format format) {
    this.format = format;
    Arrays.setAll(
        before,
        i ->
            format == Format.JSON
                ? (i == 0 ? "{\"" : ",\"") + FIELDS[i] + "\":"
                : (i == 0 ? "" : ","));
  }

  byte[] encode(byte[] binary, int start) {
    if (format == Format.BINARY) {
      return Arrays.copyOfRange(binary, start, start + Txn.BYTES);
    }
    Txn txn = Txn.at(binary, start);
    long[] values = {
      txn.txnId(),
      txn.timeMs(),
      txn.card(),
      txn.merchant(),
      txn.amountCents(),
      txn.mcc(),
      txn.country(),
      txn.channel(),
      txn.label()
    };
    text.setLength(0);
    for (int i = 0; i < values.length; i++) {
      text.append(before[i]).append(values[i]);
    }
    return text.append(format == Format.JSON ? "}" : "").toString().getBytes(US_ASCII);
  }
}
