package takt.runtime.time;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.KeyContext;
import takt.api.KeyedStream.Handler;
import takt.api.Timer;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.collect.KeyCollections;
import takt.runtime.exec.Fanout;
import takt.runtime.exec.KeyBlock;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Relay;
import takt.runtime.exec.Stage;
import takt.runtime.exec.StateCell;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.KeyList;
import takt.runtime.state.KeyedStore;
import takt.runtime.state.Lookahead;

/**
 * Passes the records of one or two streams, and then the timers that are due, to functions that use
 * their keys' state. A {@link takt.runtime.exec.Template}.
 */
public final class ProcessLoop extends Relay
    implements Operator.Task, KeyContext<Object, Object>, Timers.Callback {
  private final Stage stage;
  private final ProcessInput first;
  private final @Nullable ProcessInput second;
  private final Codec keyCodec;
  private final KeyedStore store;
  private final StateCell cell;
  private final Fanout out;
  private final @Nullable Timers timers;
  private final @Nullable Handler<Object, Object, Object, Object> onTimer;
  private final @Nullable KeyCollections collections;
  private final KeyBlock block;
  private final Lookahead firing;
  private final KeyList coming = new KeyList();
  private final Words key = new Words();

  /** Records and timers since the last batch began. */
  private int handled;

  ProcessLoop(
      Stage stage,
      List<ProcessInput> inputs,
      Codec keyCodec,
      KeyedStore store,
      StateCell cell,
      Fanout out,
      @Nullable Timers timers,
      @Nullable Handler<Object, Object, Object, Object> onTimer,
      @Nullable KeyCollections collections) {
    super(stage.frame);
    this.stage = stage;
    this.first = inputs.get(0);
    this.second = inputs.size() > 1 ? inputs.get(1) : null;
    this.keyCodec = keyCodec;
    this.store = store;
    this.cell = cell;
    this.out = out;
    this.timers = timers;
    this.onTimer = onTimer;
    this.collections = collections;
    block = new KeyBlock(stage, first.edge(), store, collections != null);
    firing = new Lookahead(store);
    stage.skips.firesBehind(first.edge(), keyCodec.type);
  }

  @Override
  public void run(Arrivals arrivals) {
    store.begin(frame.batch(), frame.step().intervalMs(), handled);
    handled = 0;
    if (timers != null) {
      timers.begin();
    }
    if (collections != null) {
      collections.begin();
    }
    while (arrivals.next()) {
      handled += arrivals.count();
      processAll(arrivals);
    }
    if (timers != null) {
      firing.clear();
      timers.fireDue(this);
    }
  }

  private void processAll(Arrivals arrivals) {
    long[] words = arrivals.words();
    for (int i = 0; i < arrivals.count(); ) {
      int end = block.load(arrivals, i);
      if (collections != null) {
        collections.fetch(keysOf(arrivals, i, end));
      }
      do {
        process(words, arrivals.start(i), block.hash(i), block.guess(i), 0);
      } while (++i < end && !block.isFull());
      stage.drainFullTapes();
    }
  }

  private KeyList keysOf(Arrivals arrivals, int from, int to) {
    coming.clear();
    for (int i = from; i < to; i++) {
      findKey(arrivals.words(), arrivals.start(i));
      coming.add(key.array, key.at, key.size);
    }
    return coming;
  }

  private void findKey(long[] words, int start) {
    Edge edge = first.edge();
    key.array = words;
    key.at = edge.keyAt(start, words[start + 1]);
    key.size = key.at + edge.keyWords(words, key.at);
  }

  private void process(long[] words, int start, long hash, int guess, int retries) {
    long header = words[start + 1];
    int end = start + Envelope.words(header);
    ProcessInput input =
        second != null && Envelope.edge(header) == second.edge().id() ? second : first;
    findKey(words, start);
    frame.enter(words, start);
    open(hash, guess);
    try {
      if (second != null) {
        // Both streams may hold a record of the same input.
        frame.extendPath(input.mark());
      }
      out.begin();
      input.handler().apply(input.codec().read(new Words(words, key.size, end)), cell, this);
      out.end();
      cell.check();
    } catch (Throwable failure) {
      if (retryOrReject(failure, retries, input.codec(), new Words(words, key.size, end))) {
        process(words, start, hash, guess, retries + 1);
      }
      return;
    }
    keep(hash);
  }

  @Override
  public void fetch(KeyList keys) {
    for (int i = 0; i < keys.size(); i++) {
      Words its = keys.get(i);
      firing.add(Hashes.ofKey(its.array, its.at, its.size - its.at));
    }
    firing.fetch();
    if (collections != null) {
      collections.fetch(keys);
    }
  }

  @Override
  public void fire(Timer timer, Words of) {
    handled++;
    key.array = of.array;
    key.at = of.at;
    key.size = of.size;
    fire(timer, 0);
  }

  private void fire(Timer timer, int retries) {
    int pathWords = frame.path.size;
    long hash = Hashes.ofKey(key.array, key.at, key.size - key.at);
    open(hash, firing.guess(hash));
    try {
      stage.skips.checkFiring();
      out.begin();
      requireNonNull(onTimer).apply(timer, cell, this);
      out.end();
      cell.check();
    } catch (Throwable failure) {
      if (retryOrReject(failure, retries, keyCodec, key)) {
        frame.path.size = pathWords;
        fire(timer, retries + 1);
      }
      return;
    }
    keep(hash);
  }

  private void open(long hash, int guess) {
    cell.open(store.find(hash, key.array, key.at, key.size - key.at, guess));
    if (collections != null) {
      collections.open(key);
    }
  }

  private boolean retryOrReject(Throwable failure, int retries, Codec codec, Words shown) {
    boolean again = stage.retryOrReject(failure, retries, codec.type, shown);
    if (timers != null) {
      timers.takeBack();
    }
    if (collections != null) {
      collections.takeBack();
    }
    return again;
  }

  private void keep(long hash) {
    stage.addWork(cell.keep(hash, key.array, key.at, key.size - key.at));
    if (timers != null) {
      timers.keep(key.array, key.at, key.size - key.at);
    }
    if (collections != null) {
      collections.keep();
    }
  }

  @Override
  public long nextBatch() {
    return Math.min(
        timers == null ? Long.MAX_VALUE : timers.nextBatch(),
        collections == null ? Long.MAX_VALUE : collections.nextBatch());
  }

  @Override
  public void emit(Object result) {
    out.emit(result);
  }

  @Override
  public Object key() {
    return keyCodec.read(new Words(key.array, key.at, key.size));
  }

  @Override
  public void set(Timer timer) {
    requireNonNull(timers).request(timer, true);
  }

  @Override
  public void cancel(Timer timer) {
    requireNonNull(timers).request(timer, false);
  }

  @Override
  public long watermarkMs() {
    return requireNonNull(timers).time().watermarkMs();
  }

  @Override
  public boolean inputEnded() {
    return requireNonNull(timers).time().inputEnded();
  }
}
