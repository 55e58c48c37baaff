package takt.runtime.exec;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.Context;
import takt.api.Parameter;
import takt.api.RejectedException;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Errors;
import takt.runtime.Lane;
import takt.runtime.Step;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Envelope;
import takt.runtime.time.FiringOrigins;

/** The batch that a stage is running, and the origin of its current record. */
public final class Frame implements Context {
  /** Steps that emit many records add an index while they pass one on. */
  public final Words path = new Words();

  public final Unions unions = new Unions();

  final Gates gates = new Gates(this);

  Lane.@Nullable Tracker tracker;

  private @Nullable RecordGate blamed;
  private final List<Setting<?>> settings;
  private final boolean mayHaveTimeInPath;
  private final Object[] sources;
  private final Object[] values;
  private final Step[] madeFor;
  private Step step = new Step(-1, 1, new byte[0], Map.of());
  private long serial;
  private int partition;
  private long offset;

  /** The header with which the current record has come through a shuffle, or else 0. */
  long arrivedHeader;

  Frame(List<Setting<?>> settings, Semantics semantics) {
    mayHaveTimeInPath = Rule.FIRINGS_HAVE_TIME_IN_PATH.holdsIn(semantics);
    this.settings = settings;
    sources = new Object[settings.size()];
    values = new Object[settings.size()];
    madeFor = new Step[settings.size()];
  }

  @SuppressWarnings("ReferenceEquality")
  void begin(Step next) {
    step = next;
    blamed = null;
    for (Setting<?> setting : settings) {
      Object source = setting.source().apply(next);
      if (source != sources[setting.index()]) {
        values[setting.index()] = setting.value().apply(next);
        Step before = madeFor[setting.index()];
        madeFor[setting.index()] = next;
        if (before != null) {
          setting.release().accept(before);
        }
        sources[setting.index()] = source;
      }
    }
  }

  /** Starts on a record with an empty path. What the one before did can no longer be taken back. */
  public void enter(int partition, long offset) {
    enter(partition, offset, 0);
  }

  private void enter(int partition, long offset, long header) {
    serial++;
    arrivedHeader = header;
    this.partition = partition;
    this.offset = offset;
    if (path.size != 0) {
      path.size = 0;
    }
    if (tracker != null) {
      tracker.entered(partition, offset);
    }
  }

  /** Starts on the shuffled record that lies here. */
  public void enter(long[] words, int start) {
    long header = words[start + 1];
    enter(Envelope.partition(header), words[start], header);
    if (Envelope.pathWords(header) > 0) {
      path.add(words, start + Envelope.HEADER_WORDS, Envelope.pathWords(header));
    }
  }

  /**
   * Starts on a part of the current record, which is taken back alone and takes back nothing before
   * it.
   */
  void enterPart() {
    serial++;
    gates.enteredPart();
  }

  /** Adds an index to the path, and returns its place. */
  public int extendPath(long index) {
    if (path.size == Envelope.MAX_PATH_WORDS) {
      throw new RejectedException("The record has come through too many one-to-many steps");
    }
    path.add(index);
    return path.size - 1;
  }

  public RecordGate newGate() {
    return newGate(Errors.Tally.Kind.RECORDS, 0);
  }

  /** See {@link RecordGate#window}. */
  public RecordGate newGate(Errors.Tally.Kind kind, int window) {
    return gates.add(kind, window);
  }

  /** Called as a throw comes back through a gate. The first is the last that the record passed. */
  public void blame(RecordGate gate) {
    if (blamed == null) {
      blamed = gate;
    }
  }

  @Nullable RecordGate takeBlamed() {
    RecordGate gate = blamed;
    blamed = null;
    return gate;
  }

  long serial() {
    return serial;
  }

  public Step step() {
    return step;
  }

  @Override
  public long batch() {
    return step.batch();
  }

  @Override
  public long clockMs() {
    return step.batch() * step.intervalMs();
  }

  /** The partition as an {@link Envelope} holds it. */
  public int originPartition() {
    return partition;
  }

  @Override
  public int partition() {
    return partition > Envelope.MAX_PARTITION ? -1 : partition;
  }

  /** The offset as an {@link Envelope} holds it. */
  public long originOffset() {
    return offset;
  }

  @Override
  public long offset() {
    return mayHaveTimeInPath && FiringOrigins.hasTimeInPath(partition, offset)
        ? path.array[FiringOrigins.TIME_WORD]
        : offset;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <P> P get(Parameter<P> parameter) {
    return (P) values[((Setting<P>) parameter).index()];
  }
}
