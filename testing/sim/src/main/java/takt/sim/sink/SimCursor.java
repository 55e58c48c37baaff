package takt.sim.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import takt.engine.publish.RowCursor;
import takt.runtime.OutputSchema;
import takt.sim.workload.Row;

/** Spells a row as the checks do. */
final class SimCursor extends RowCursor {
  private final OutputSchema output;

  SimCursor(OutputSchema output) {
    super(output);
    this.output = output;
  }

  @Override
  public byte[] json() {
    int columns = output.name().equals(Row.REJECTS) ? 3 : output.columns().size();
    return new Row(output.name(), row.values().subList(0, columns)).toString().getBytes(UTF_8);
  }

  @Override
  public byte[] csv() {
    return json();
  }
}
