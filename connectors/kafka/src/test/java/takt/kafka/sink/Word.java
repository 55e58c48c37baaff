package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SinkContext.Output;

/** A cursor on a row of a text and a null, whose JSON and CSV are just the text. */
record Word(String text) implements Rows {
  static final List<Output> OUTPUTS =
      List.of(
          new Output(
              "words",
              List.of(
                  new Column("word", SinkContext.Type.TEXT),
                  new Column("n", SinkContext.Type.DOUBLE))),
          new Output("rejects", List.of()));

  @Override
  public boolean next() {
    throw new AssertionError();
  }

  @Override
  public boolean isNull(int column) {
    return column == 1;
  }

  @Override
  public long getLong(int column) {
    throw new AssertionError();
  }

  @Override
  public double getDouble(int column) {
    throw new AssertionError();
  }

  @Override
  public boolean getBoolean(int column) {
    throw new AssertionError();
  }

  @Override
  public String getText(int column) {
    return text;
  }

  @Override
  public byte[] json() {
    return text.getBytes(UTF_8);
  }

  @Override
  public byte[] csv() {
    return json();
  }
}
