package takt.simworld;

/**
 * The CPU time of each thing that a node does, on a core of the usual speed. Bytes, records and
 * rows are real ones; see {@link Scale}. journal/measurements/simulator-costs.md has the
 * measurements, and holds the model to them.
 *
 * @param packetNanos at each end; a message that shares its packet takes a tenth
 * @param wireByteNanos at each end
 * @param taskNanos handing a task to a strand
 * @param syncNanos an fsync, beside the wait for the disk
 * @param diskByteNanos written or read
 * @param jsonRecordNanos fetching a record from a broker, and decoding it
 * @param stageNanos a stage on one lane, with no records
 * @param recordNanos one record in one stage
 * @param stateByteNanos saved, loaded, or sorted anew from a kept shuffle buffer
 * @param siftedRowNanos decoding a stored row, and finding its partition in the sink
 * @param encodedRowNanos encoding, sorting, compressing and appending a row
 * @param appendWaitMs the brokers' time for a round of appends, which takes no CPU here
 * @param sliceNanos how long a thread keeps its core before another may have it
 * @param stolenBurstNanos the mean time for which a host takes a core away
 */
public record Costs(
    long packetNanos,
    double wireByteNanos,
    long taskNanos,
    long syncNanos,
    double diskByteNanos,
    long jsonRecordNanos,
    long stageNanos,
    long recordNanos,
    double stateByteNanos,
    long siftedRowNanos,
    long encodedRowNanos,
    long appendWaitMs,
    long sliceNanos,
    long stolenBurstNanos) {
  /** Rented VMs with TLS, whose network is tunnelled through their own cores. */
  public static final Costs RENTED =
      of(
          // Fitted to two earlier runs on 600 VMs; see journal/decisions/shuffle-routing.md.
          200_000,
          // Fitted, and on the low side: 600 VMs then manage 13 million a second, where 8 to 13
          // were measured.
          2.5);

  /** Processes on one machine, over loopback and without TLS. */
  public static final Costs LOCAL =
      of(
          // Each of 16 workers took 0.15 core before any record, for about 80 ends a batch.
          180_000,
          // A guess: two copies and a checksum.
          1);

  private static Costs of(long packetNanos, double wireByteNanos) {
    return new Costs(
        packetNanos,
        wireByteNanos,
        // A guess: a wake-up and two switches of thread.
        20_000,
        // A guess: the file system's journal and two interrupts.
        100_000,
        // A guess: a copy and a checksum.
        1,
        // Unpacking and decoding took 442 to 527 ns, and fetching about half of 369.
        650,
        // A source's stage took 0.7 ms on 270 VMs, of which its 740 records explain 0.2.
        500_000,
        // A lane took 750 ns for a record's three stages on 600 VMs.
        250,
        // State loads at 400 MB a second and lane. The other two uses are taken to be alike.
        2.5,
        // Each further publisher added 70 ns to a record.
        70,
        // Encoding, sorting and lz4 took 597 to 851 ns, and appending the other half of 369.
        900,
        // Three fsyncing brokers, with 4 million rows a second in 24 partitions.
        33,
        // Linux's base slice is 0.75 ms on one core, and ends at a tick.
        1_000_000,
        // A guess: a time slice of a host with many cores.
        3_000_000);
  }
}
