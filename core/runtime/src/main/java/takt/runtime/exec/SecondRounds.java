package takt.runtime.exec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import takt.runtime.scan.Splittable;
import takt.runtime.scan.Splitter;

/** Sets a lane up to split hot keys. */
final class SecondRounds {
  /** Holds the place of an operator that has no second round. */
  private static final Operator IDLE =
      new Operator() {
        @Override
        public String name() {
          return "";
        }

        @Override
        public Task open(Stage stage) {
          return arrivals -> {};
        }
      };

  private SecondRounds() {}

  /** Gives the second rounds by their depth, and a splitter to each stage that sends to one. */
  static Map<Integer, Stage> open(JobLane lane, Plan plan, List<Stage> stages) {
    Map<Integer, Stage> rounds = new HashMap<>();
    for (int depth = 1; depth < stages.size(); depth++) {
      int its = depth;
      List<Splittable> scans =
          plan.splittable().stream().filter(each -> each.scan().edge().stage() == its).toList();
      if (scans.isEmpty()) {
        continue;
      }
      int count = plan.phases().get(Feedback.SOURCE_PHASE).get(depth).size();
      List<Operator> operators = new ArrayList<>(Collections.nCopies(count, IDLE));
      scans.forEach(each -> operators.set(each.scan().edge().operator(), each));
      Stage round = new Stage(lane, plan, depth, operators, stages.get(depth).skips.steps);
      // Records that wait in the lane for a later stage would pass for its own key groups' work.
      if (!round.skipsStage) {
        round.frame.gates.countAs(stages.get(depth).frame.gates);
        rounds.put(depth, round);
        stages.get(depth - 1).splitter =
            new Splitter(plan, scans, new Frame(plan.settings(), plan.semantics()));
        Stage roundBefore = rounds.get(depth - 1);
        if (roundBefore != null) {
          roundBefore.splitter =
              new Splitter(plan, scans, new Frame(plan.settings(), plan.semantics()));
        }
      }
    }
    return rounds;
  }
}
