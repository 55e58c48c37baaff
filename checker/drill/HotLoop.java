import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * HotJob's plain loop, which Python would take minutes for. It reads `takt log dump` through the
 * batch that is given, and prints each row after its output's name.
 */
public final class HotLoop {
  public static void main(String[] args) throws IOException {
    long lastBatch = Long.parseLong(args[0]);
    Map<Long, Long> payments = new HashMap<>();
    Map<Long, Long> counts = new HashMap<>();
    Map<Long, Long> weights = new HashMap<>();
    Map<Long, Long> folds = new HashMap<>();
    BufferedReader dump = new BufferedReader(new InputStreamReader(System.in), 1 << 20);
    PrintWriter out = new PrintWriter(System.out);
    dump.readLine();
    for (String line = dump.readLine(); line != null; line = dump.readLine()) {
      String[] cells = line.split(",", 9);
      if (Long.parseLong(cells[0]) > lastBatch) {
        break;
      }
      long id = Long.parseLong(cells[3]);
      long card = Long.parseLong(cells[5]);
      long merchant = Long.parseLong(cells[6]);
      long paid = Long.parseLong(cells[7]) * payments.merge(card, 1L, Long::sum);
      long count = counts.merge(merchant, 1L, Long::sum);
      long weight = weights.merge(merchant, paid, Long::sum);
      long fold = folds.merge(card % 4099, count ^ weight, (old, more) -> old * 31 + more);
      if (id % 251 == 0) {
        String origin = String.join(",", cells[0], cells[1], cells[2], cells[3]);
        out.println("sales " + origin + "," + card + "," + count + "," + weight);
        out.println("folds " + origin + "," + fold);
      }
    }
    out.flush();
  }
}
