package takt.runtime.scan;

import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import takt.api.Context;
import takt.runtime.DamagedDataException;
import takt.runtime.JobFailedException;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.WordLoops;
import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.scan.Shares.Share;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * The helper's part: does to a range's records what {@link ScanLoop} would, from the state that the
 * owner handed out. Each range must end in the state that the owner went on with, which proves that
 * the split changed nothing. A {@link takt.runtime.exec.Template}.
 */
public final class HelperLoop implements Operator.Task {
  private static final int BLOCK = 256;

  private final Stage stage;
  private final Frame frame;
  private final Scan scan;
  private final Edge edge;
  private final Codec records;
  private final Codec states;
  private final WordLoops stateLoops;
  private final BiFunction<Object, Context, Object> valueOf;
  private final BinaryOperator<Object> merge;
  private final BiFunction<Object, Object, Object> result;
  private final Receiver next;
  private final Shares shares;

  HelperLoop(Stage stage, Scan scan) {
    this.stage = stage;
    this.scan = scan;
    frame = stage.frame;
    edge = scan.edge();
    records = scan.records();
    states = scan.states();
    stateLoops = WordLoops.of(states.type.words());
    valueOf = scan.valueOf();
    merge = scan.merge();
    result = scan.result();
    next = scan.next().apply(stage);
    shares = new Shares(edge);
  }

  @Override
  public void run(Arrivals arrivals) {
    shares.clear();
    while (arrivals.next()) {
      for (int i = 0; i < arrivals.count(); i += BLOCK) {
        processSome(arrivals, i, Math.min(i + BLOCK, arrivals.count()));
        stage.drainFullTapes();
      }
    }
    for (Share share : shares.all) {
      Words reached = share.state;
      if (!Arrays.equals(reached.array, 0, reached.size, share.last.array, 0, share.last.size)) {
        throw new JobFailedException(
            "The tally of '"
                + scan.name()
                + "' gave a hot key another state when its records were merged in parts. Its"
                + " merge must be exactly associative and commutative, and leave a value as it is"
                + " when merged with the empty one; otherwise use map in place of scan");
      }
    }
  }

  private void processSome(Arrivals arrivals, int from, int to) {
    long[] words = arrivals.words();
    long digest = 0;
    for (int i = from; i < to; i++) {
      digest += process(words, arrivals.start(i), 0);
    }
    stage.addWork(digest);
  }

  private long process(long[] words, int start, int retries) {
    long header = words[start + 1];
    int key = edge.keyAt(start, header);
    int valueAt = key + edge.keyWords(words, key);
    int end = start + Envelope.words(header);
    long hash = Hashes.ofKey(words, key, valueAt - key);
    if (Envelope.edge(header) != edge.id()) {
      stage.discountArrival();
      begin(hash, words, start, new Words(words, valueAt, end));
      return 0;
    }
    Share share = shares.find(hash, stage.ranges().of(words, start), words, start);
    if (share == null) {
      // In a replay the key's owner may have survived, and then needs nothing done.
      if (stage.state().isReplaying()) {
        return 0;
      }
      throw new DamagedDataException("A record of a split key came without the key's state");
    }
    frame.enter(words, start);
    Words encoded = share.state;
    Object record;
    Object value;
    Object state;
    try {
      record = records.read(new Words(words, valueAt, end));
      value = UserCode.result(valueOf.apply(record, frame));
    } catch (Throwable failure) {
      return stage.retryOrReject(failure, retries, records.type, new Words(words, valueAt, end))
          ? process(words, start, retries + 1)
          : 0;
    }
    try {
      Object before = states.read(new Words(encoded.array, 0, encoded.size));
      state = UserCode.result(merge.apply(before, value));
      encoded.size = 0;
      states.write(state, encoded);
      Words.checkSize(encoded.size);
    } catch (Throwable failure) {
      throw scan.mergeFailed(failure);
    }
    for (int tried = retries; ; tried++) {
      try {
        if (tried > retries) {
          frame.enter(words, start);
          record = records.read(new Words(words, valueAt, end));
          state = states.read(new Words(encoded.array, 0, encoded.size));
        }
        next.accept(UserCode.result(result.apply(record, state)));
        break;
      } catch (Throwable failure) {
        if (!stage.retryOrReject(failure, tried, records.type, new Words(words, valueAt, end))) {
          break;
        }
      }
    }
    return stateLoops.hash(hash, encoded.array, 0, encoded.size);
  }

  /** Takes the states around a range, as {@link Handouts} lays them out. */
  private void begin(long hash, long[] words, int start, Words value) {
    long range = stage.ranges().of(Envelope.partition(words[start + 1]), words[start] + 1);
    Share share = shares.add(hash, range, words, start);
    int before = (int) value.next();
    share.state.add(words, value.take(before), before);
    share.last.add(words, value.at, value.size - value.at);
  }
}
