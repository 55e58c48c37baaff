import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.BatchResult;
import takt.reference.ParallelFraud;
import takt.reference.TimedLog;
import takt.reference.Weights;

/** Prints each batch's records and digest by the plain loop, given a profile and an interval. */
public final class PlainDigests {
  public static void main(String[] args) {
    SyntheticLog log = new SyntheticLog(Profile.parse(args[0]));
    long ms = Long.parseLong(args[1]);
    TimedLog timed =
        new TimedLog(log.partitions(), log.batches(ms), ms, log::firstOffsetAt, log::read);
    for (BatchResult batch : ParallelFraud.run(timed, Weights.DEFAULT)) {
      System.out.println(batch.records() + " " + Long.toUnsignedString(batch.digest()));
    }
  }
}
