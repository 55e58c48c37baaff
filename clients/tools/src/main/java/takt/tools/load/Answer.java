package takt.tools.load;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;

/** A decision or a reject, read from JSON. One object serves for all that a thread reads. */
final class Answer {
  private static final JsonFactory JSON = new JsonFactory();

  long batch;
  int partition;
  long offset;
  long txnId;
  long score;
  String decision = "";

  void read(byte[] json) throws IOException {
    partition = -1;
    decision = "";
    try (JsonParser parser = JSON.createParser(json)) {
      parser.nextToken();
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        parser.nextToken();
        switch (key) {
          case "batch" -> batch = parser.getLongValue();
          case "partition" -> partition = parser.getIntValue();
          case "offset" -> offset = parser.getLongValue();
          case "txn_id" -> txnId = parser.getLongValue();
          case "score" -> score = parser.getLongValue();
          case "decision" -> decision = parser.getText();
          default -> parser.skipChildren();
        }
      }
    }
  }

  boolean rejected() {
    return decision.isEmpty();
  }
}
