package takt.api;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Records of one type. A stream may be used any number of times, and each use sees every record.
 *
 * <p>The steps between two shuffles form a stage. If any of them throws, the record that entered
 * the stage goes to {@code rejects}, and all that the stage did for it is taken back.
 */
public interface Stream<T> {
  /** Turns each record into another, which must not be null. */
  <R> Stream<R> map(Class<R> type, Function<? super T, ? extends R> function);

  /** Like {@link #map(Class, Function)}, for a function that needs the clock or a parameter. */
  <R> Stream<R> map(Class<R> type, BiFunction<? super T, Context, ? extends R> function);

  /**
   * Turns blocks of records into as many results, in the same order, as libraries for models want.
   * The records are first shuffled evenly over all cores. Blocks differ from one run to the next,
   * so a result must depend on its own record alone. If the function throws, the block's records
   * are tried one by one.
   *
   * @param function its context has no partition or offset
   */
  <R> Stream<R> mapBlocks(
      int maxRecords, Class<R> type, BiFunction<List<T>, Context, List<? extends R>> function);

  Stream<T> filter(Predicate<? super T> keep);

  /** Turns each record into any number of others, which keep the order they were emitted in. */
  <R> Stream<R> flatMap(Class<R> type, BiConsumer<? super T, Emitter<R>> function);

  /** The records of this stream and of another. It needs no shuffle. */
  Stream<T> union(Stream<T> other);

  /**
   * Lets these records move the job's watermark, which closes windows and fires timers on event
   * time. It is the time that every partition has reached, less the lag. A partition's time follows
   * a record far ahead only after a wait in which later records may contradict it. A job calls this
   * before any shuffle, and at most once for each source. A source without it has no say.
   *
   * @param lag how far a record may lie behind those before it without being late
   * @param idleAfter a partition that has had no record for this long on {@link Context#clockMs}
   *     does not hold the watermark back, unless it has a backlog. After a pause of all partitions,
   *     each has this long again from when the first resumes.
   */
  Stream<T> watermarks(ToLongFunction<? super T> timeMs, Duration lag, Duration idleAfter);

  /**
   * Declares watermarks that pass over a partition once it has been idle for ten seconds. While
   * other sources replay history, they wait for this source however long it is silent.
   */
  Stream<T> watermarks(ToLongFunction<? super T> timeMs, Duration lag);

  /**
   * Keeps each key's latest record in a table, and copies that to every worker.
   *
   * <p>If no shuffle lies between a {@link Pipeline#source} and this, that source's tombstones
   * delete rows. A tombstone's key must be the table's, as text or JSON. For other keys, read
   * {@link Pipeline#messages} and use {@code removes}.
   *
   * @param name identifies the table in checkpoints
   * @param removes whether a record deletes its key's row instead
   */
  <K> BroadcastTable<K, T> broadcast(
      String name,
      Class<K> keyType,
      Function<? super T, ? extends K> key,
      Predicate<? super T> removes);

  /** Makes a table whose rows are never deleted. */
  default <K> BroadcastTable<K, T> broadcast(
      String name, Class<K> keyType, Function<? super T, ? extends K> key) {
    return broadcast(name, keyType, key, record -> false);
  }

  /**
   * Turns each record into another, with the help of a table that has all changes of the record's
   * batch and of those before it. The records stay on their worker.
   */
  <K, V, R> Stream<R> lookUp(
      BroadcastTable<K, V> table,
      Class<R> type,
      BiFunction<? super T, BroadcastTable.Rows<K, V>, ? extends R> function);

  /** Shuffles the records by a key, which may be any value but null. */
  <K> KeyedStream<K, T> keyBy(Class<K> type, Function<? super T, ? extends K> key);

  /** Shuffles the records by a whole number. */
  KeyedStream<Long, T> keyBy(ToLongFunction<? super T> key);

  /**
   * Writes the records to an output. A record's components are its columns; any other value is one
   * column, {@code value}. A component that is a {@link MessageKey} or {@link Headers} is the
   * column {@code @key} or {@code @headers}, which a sink gets beside the row.
   */
  void output(String name);

  /** Like {@link #output}, led by the columns {@code batch, partition, offset}. */
  void outputWithOrigin(String name);

  /**
   * Counts the records, for the job's status and for Prometheus. A record counts exactly when a row
   * of it would be written here: once, when its batch commits, and not if its stage rejects it.
   * Calls with the same name add up.
   */
  void count(String name);

  /**
   * Has a counter for each of these labels, and the counter {@code other} for null and all others.
   * A job may have 256 counters in all.
   */
  void count(String name, List<String> labels, Function<? super T, @Nullable String> label);

  /** Has a counter for each of an enum's constants. */
  default <E extends Enum<E>> void count(
      String name, Class<E> labels, Function<? super T, @Nullable E> label) {
    count(
        name,
        Arrays.stream(labels.getEnumConstants()).map(Enum::name).toList(),
        record -> {
          E constant = label.apply(record);
          return constant == null ? null : constant.name();
        });
  }

  /**
   * Keeps the records on the workers, and iterates over them once the source, which must be
   * bounded, has ended. A job does this at most once.
   *
   * @param name identifies the kept records in checkpoints
   * @param slices iteration i takes the records with {@code offset % slices == i % slices}
   * @param initial the model that the first iteration sees; a model may take 128 KB
   */
  <M> Iteration<T, M> iterate(String name, int slices, Class<M> modelType, M initial);

  /**
   * Adds up whole numbers over an iteration's records, in {@code size} totals that start at zero.
   * Sums of doubles depend on their order, so scale and round those first.
   */
  Reduced<long[]> sum(int size, BiConsumer<? super T, Sums> add);

  /**
   * Combines an iteration's records into one. The function must be exactly commutative and
   * associative, as a maximum is and a sum of doubles is not. If it throws, the job fails.
   *
   * @param none the result of an iteration without records
   */
  Reduced<T> reduce(T none, BinaryOperator<T> combine);
}
