import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;
import takt.api.connector.*;
import takt.kafka.sink.KafkaSinkProvider;

/**
 * Publishes numbered rows by Takt's conditional appends, or in transactions that are verified and
 * repaired, or reads and judges them. A batch is due every 100 ms, and starts once the one before
 * it is whole. Both publishers use one thread, and can be killed and started again.
 *
 * <p>Arguments: appends|transactions|read, brokers, topic, partitions, rows of a batch in each
 * partition, batches, when the first is due (0 for all at once), and a folder.
 */
public final class Rivals {
  private static final byte[] ROW =
      ("{\"batch\":000000,\"partition\":0,\"offset\":000000000,\"txn_id\":000000000,"
              + "\"score\":0.000,\"decision\":\"APPROVE\"}")
          .getBytes(US_ASCII);
  private static final int INDEX_AT = 39;

  private final String brokers;
  private final String topic;
  private final List<TopicPartition> partitions;
  private final int rows;
  private final int batches;
  private final long startMs;
  private final Path dir;

  private Rivals(String[] args) {
    brokers = args[1];
    topic = args[2];
    partitions =
        IntStream.range(0, Integer.parseInt(args[3]))
            .mapToObj(p -> new TopicPartition(topic, p))
            .toList();
    rows = Integer.parseInt(args[4]);
    batches = Integer.parseInt(args[5]);
    startMs = Long.parseLong(args[6]);
    dir = Path.of(args[7]);
  }

  public static void main(String[] args) throws Exception {
    Rivals rivals = new Rivals(args);
    switch (args[0]) {
      case "appends" -> rivals.append();
      case "transactions" -> rivals.transact();
      default -> rivals.read();
    }
    var cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    System.out.println("cpu_s " + cpu.toMillis() / 1e3);
    System.exit(0);
  }

  /** Drives the shipped sink. The file stands for the metastore, which keeps a job's opening. */
  private void append() throws Exception {
    var job = new SinkContext(topic, 1, List.of(new SinkContext.Output("rows", List.of())));
    var provider = new KafkaSinkProvider();
    Path file = dir.resolve(topic + ".opening");
    if (Files.notExists(file)) {
      String pinned = provider.pin("kafka://" + brokers + "/" + topic, job);
      var opening = provider.open(pinned, job).begin();
      Files.write(file, List.of(pinned, opening.plan(), "" + opening.tips().get(0).identity()));
    }
    List<String> stored = Files.readAllLines(file);
    Logs logs = provider.open(stored.get(0), job).open(stored.get(1));
    Logs.Tip[] tips = new Logs.Tip[partitions.size()];
    Arrays.fill(tips, new Logs.Tip(0, 0, Long.parseLong(stored.get(2))));
    for (boolean doubt = true; ; ) {
      try {
        for (int p = 0; doubt && p < tips.length; p++) {
          tips[p] = logs.find(p, tips[p]).get();
        }
        doubt = false;
        long batch = Arrays.stream(tips).mapToLong(Logs.Tip::entries).min().orElseThrow() / rows;
        if (batch == batches) {
          return;
        }
        awaitDue(batch);
        Map<Integer, Future<Logs.Tip>> sent = new HashMap<>();
        for (int p = 0; p < tips.length; p++) {
          List<Logs.Entry> entries = new ArrayList<>();
          for (long index = tips[p].entries(); index < (batch + 1) * rows; index++) {
            entries.add(new Logs.Entry(null, row(p, index), -1));
          }
          if (!entries.isEmpty()) {
            var append = new Logs.Append(p, tips[p], logs.pack(p, entries), 0);
            sent.put(p, logs.append(List.of(append), System.currentTimeMillis()).get(0));
          }
        }
        for (var each : sent.entrySet()) {
          tips[each.getKey()] = each.getValue().get();
        }
      } catch (ExecutionException e) {
        doubt = true;
        Thread.sleep(100);
      }
    }
  }

  /**
   * The partitions are the only record of progress. A coordinator that has lost its log's end may
   * hand out epochs that the partitions refuse, so two attempts without progress take a new id.
   */
  private void transact() throws Exception {
    Path file = dir.resolve(topic + ".id");
    int id = Files.exists(file) ? Integer.parseInt(Files.readString(file)) : 0;
    long[] next = new long[partitions.size()];
    long[] checked = new long[partitions.size()];
    Admin admin = Admin.create(settings(Map.of()));
    for (int fruitless = 0; ; ) {
      var producer =
          new KafkaProducer<>(
              settings(
                  Map.of(
                      "transactional.id", topic + "-" + id,
                      "compression.type", "lz4",
                      "batch.size", 512 << 10,
                      "linger.ms", 1_000,
                      "buffer.memory", 128 << 20,
                      "delivery.timeout.ms", 5_000,
                      "max.block.ms", 5_000)),
              new ByteArraySerializer(),
              new ByteArraySerializer());
      boolean repaired = false;
      try {
        producer.initTransactions();
        repair(admin, next, checked);
        repaired = true;
        for (long batch; (batch = Arrays.stream(next).min().orElseThrow()) < batches; ) {
          awaitDue(batch);
          Map<TopicPartition, Future<RecordMetadata>> last = new HashMap<>();
          producer.beginTransaction();
          for (int p = 0; p < next.length; p++) {
            Future<RecordMetadata> answer = null;
            for (long index = next[p] * rows; index < (batch + 1) * rows; index++) {
              answer = producer.send(new ProducerRecord<>(topic, p, null, row(p, index)));
            }
            if (answer != null) {
              last.put(partitions.get(p), answer);
            }
          }
          producer.commitTransaction();
          for (var each : verify(admin, last).entrySet()) {
            next[each.getKey().partition()] = Math.max(next[each.getKey().partition()], batch + 1);
            checked[each.getKey().partition()] = each.getValue();
          }
          fruitless = 0;
        }
        return;
      } catch (KafkaException | ExecutionException | IllegalStateException e) {
        System.out.println("failed: " + e);
        if (repaired && ++fruitless > 2) {
          Files.writeString(file, "" + ++id);
          fruitless = 0;
          System.out.println("new_id " + id);
        }
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }

  /** A commit counts once each partition's stable offset has passed its rows. */
  private Map<TopicPartition, Long> verify(
      Admin admin, Map<TopicPartition, Future<RecordMetadata>> last) throws Exception {
    for (long endMs = System.currentTimeMillis() + 5_000; System.currentTimeMillis() < endMs; ) {
      Map<TopicPartition, Long> stable = ends(admin, IsolationLevel.READ_COMMITTED);
      boolean marked = true;
      for (var each : last.entrySet()) {
        marked &= stable.get(each.getKey()) > each.getValue().get().offset();
      }
      if (marked) {
        return stable;
      }
      Thread.sleep(1);
    }
    throw new KafkaException("a commit has no marker");
  }

  /** Aborts what the fencing has left open, and then reads which batches each partition shows. */
  private void repair(Admin admin, long[] next, long[] checked) throws Exception {
    for (var each : admin.describeProducers(partitions).all().get().entrySet()) {
      for (ProducerState open : each.getValue().activeProducers()) {
        if (open.currentTransactionStartOffset().isPresent()) {
          admin
              .abortTransaction(
                  new AbortTransactionSpec(
                      each.getKey(),
                      open.producerId(),
                      (short) open.producerEpoch(),
                      open.coordinatorEpoch().orElse(0)))
              .all()
              .get();
          System.out.println("aborted_by_hand " + each.getKey());
        }
      }
    }
    Map<TopicPartition, Long> ends = ends(admin, IsolationLevel.READ_UNCOMMITTED);
    try (var consumer = consumer()) {
      partitions.forEach(p -> consumer.seek(p, checked[p.partition()]));
      long endMs = System.currentTimeMillis() + 10_000;
      while (partitions.stream().anyMatch(p -> consumer.position(p) < ends.get(p))) {
        for (var record : consumer.poll(Duration.ofMillis(50))) {
          next[record.partition()] = index(record.value()) / rows + 1;
        }
        if (System.currentTimeMillis() > endMs) {
          throw new KafkaException("a partition cannot be read to its end");
        }
      }
    }
  }

  private Map<TopicPartition, Long> ends(Admin admin, IsolationLevel level) throws Exception {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    partitions.forEach(p -> asked.put(p, OffsetSpec.latest()));
    Map<TopicPartition, Long> ends = new HashMap<>();
    admin
        .listOffsets(asked, new ListOffsetsOptions(level))
        .all()
        .get()
        .forEach((p, end) -> ends.put(p, end.offset()));
    return ends;
  }

  /** Reads until each partition's last row, or for 150 s. The first third is not timed. */
  private void read() {
    int total = rows * batches;
    BitSet[] seen = partitions.stream().map(p -> new BitSet(total)).toArray(BitSet[]::new);
    long[] wholeMs = new long[batches];
    long twice = 0;
    try (var consumer = consumer()) {
      partitions.forEach(p -> consumer.seek(p, 0));
      long endMs = System.currentTimeMillis() + 150_000;
      while (Arrays.stream(seen).anyMatch(each -> !each.get(total - 1))
          && System.currentTimeMillis() < endMs) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          int index = index(record.value());
          twice += seen[record.partition()].get(index) ? 1 : 0;
          seen[record.partition()].set(index);
          if ((index + 1) % rows == 0) {
            wholeMs[index / rows] = System.currentTimeMillis();
          }
        }
      }
    }
    int from = batches / 3;
    long[] delays =
        IntStream.range(from, batches).mapToLong(b -> wholeMs[b] - startMs - 100L * b).sorted().toArray();
    System.out.printf(
        "missing %d%ntwice %d%nend_ms %d%np50 %d%np99 %d%nrows_a_second %d%n",
        Arrays.stream(seen).mapToLong(each -> total - each.cardinality()).sum(),
        twice,
        wholeMs[batches - 1],
        delays[delays.length / 2],
        delays[delays.length * 99 / 100],
        1_000L * rows * seen.length * (batches - 1 - from)
            / Math.max(1, wholeMs[batches - 1] - wholeMs[from]));
  }

  private KafkaConsumer<byte[], byte[]> consumer() {
    var consumer =
        new KafkaConsumer<>(
            settings(
                Map.of(
                    "isolation.level", "read_committed",
                    "auto.offset.reset", "none",
                    "max.poll.records", 20_000)),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.assign(partitions);
    return consumer;
  }

  private Map<String, Object> settings(Map<String, Object> more) {
    Map<String, Object> settings = new HashMap<>(more);
    settings.put("bootstrap.servers", brokers);
    settings.put("request.timeout.ms", 2_000);
    settings.put("default.api.timeout.ms", 5_000);
    settings.put("retry.backoff.ms", 10);
    settings.put("retry.backoff.max.ms", 200);
    return settings;
  }

  private void awaitDue(long batch) throws InterruptedException {
    Thread.sleep(Math.max(0, startMs + 100 * batch - System.currentTimeMillis()));
  }

  private byte[] row(int partition, long index) {
    byte[] row = ROW.clone();
    long mixed = (index * 64 + partition) * 0x9E3779B97F4A7C15L >>> 1;
    digits(row, 9, 6, index / rows);
    digits(row, 28, 1, partition);
    digits(row, INDEX_AT, 9, index);
    digits(row, 58, 9, index * 8 + (mixed >>> 60));
    digits(row, 78, 3, mixed >>> 32);
    return row;
  }

  private static void digits(byte[] row, int at, int count, long value) {
    for (int i = at + count - 1; i >= at; i--, value /= 10) {
      row[i] = (byte) ('0' + value % 10);
    }
  }

  private static int index(byte[] row) {
    int index = 0;
    for (int i = INDEX_AT; i < INDEX_AT + 9; i++) {
      index = 10 * index + row[i] - '0';
    }
    return index;
  }
}
