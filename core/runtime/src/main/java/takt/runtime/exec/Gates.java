package takt.runtime.exec;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.runtime.Errors;

/**
 * The {@link RecordGate}s of one lane's instance of a stage. Every lane opens a stage's steps in
 * the same order, so a gate's number is the same on all.
 */
final class Gates {
  private final List<RecordGate> all = new ArrayList<>();

  /** For each operator, those of its steps. */
  private final List<List<RecordGate>> ofOperators = new ArrayList<>();

  /** One for each operator, if the job has any gate in this stage or an earlier one. */
  private final List<RecordGate> entrances = new ArrayList<>();

  private final Frame frame;

  // The frame's serial at the last fan-out, what that record has made, and the most in the batch.
  private long serial = -1;
  private long made;
  private long mostMade;

  Gates(Frame frame) {
    this.frame = frame;
  }

  RecordGate add(Errors.Tally.Kind kind, int window) {
    RecordGate gate = new RecordGate(frame, kind, window, all.size());
    all.add(gate);
    return gate;
  }

  int size() {
    return all.size();
  }

  /** Notes that the gates from this index on are those of the next operator. */
  void endOperator(int first) {
    ofOperators.add(List.copyOf(all.subList(first, all.size())));
  }

  void addEntrances() {
    ofOperators.forEach(operator -> entrances.add(add(Errors.Tally.Kind.RECORDS, 0)));
  }

  @Nullable RecordGate entrance(int operator) {
    return entrances.isEmpty() ? null : entrances.get(operator);
  }

  /**
   * Makes a second round's gates count as those of its stage. Which keys are split depends on
   * timing, and so must not change a balance.
   */
  void countAs(Gates stage) {
    for (int i = 0; i < ofOperators.size(); i++) {
      numberLike(ofOperators.get(i), stage.ofOperators.get(i));
    }
    if (stage.entrances.isEmpty()) {
      entrances.clear();
    }
    numberLike(entrances, stage.entrances);
  }

  private static void numberLike(List<RecordGate> own, List<RecordGate> others) {
    for (int i = 0; i < own.size(); i++) {
      own.get(i).index = others.get(i).index;
    }
  }

  /** Notes that the current record has been made into this many more records or timers. */
  void fansOut(long count) {
    made = serial == frame.serial() ? made + count : count;
    serial = frame.serial();
    mostMade = Math.max(mostMade, made);
  }

  /** Goes on counting for the same record, whose next part has just got a serial of its own. */
  void enteredPart() {
    serial += serial == frame.serial() - 1 ? 1 : 0;
  }

  void begin() {
    mostMade = 0;
    for (RecordGate gate : all) {
      gate.passed = 0;
      gate.struck = 0;
      gate.overlap = 0;
    }
  }

  /** Only a record's last try counts, so a fault that passes changes no balance. */
  void beforeRetry() {
    all.forEach(RecordGate::takeBack);
    made = 0;
  }

  List<Errors.Tally> tallies(int depth) {
    Map<Integer, Errors.Tally> tallies = new TreeMap<>();
    for (RecordGate gate : all) {
      if (gate.passed > 0 || gate.struck > 0) {
        boolean ofWindow = gate.kind == Errors.Tally.Kind.LATENESS;
        int number = gate.kind.gate(ofWindow ? gate.window : depth << Short.SIZE | gate.index);
        tallies.merge(
            number,
            new Errors.Tally(number, gate.passed, gate.struck, gate.overlap),
            Errors.Tally::plus);
      }
    }
    if (mostMade > 1) {
      int number = Errors.Tally.Kind.FAN_OUT.gate(depth << Short.SIZE);
      tallies.put(
          number, new Errors.Tally(number, 0, 0, (int) Math.min(mostMade, Integer.MAX_VALUE)));
    }
    return List.copyOf(tallies.values());
  }
}
