package takt.tools.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.Txn;
import takt.reference.Weights;

class TallyTest {
  private static final int RECORDS_A_CUT = 70;

  private final SyntheticLog log =
      new SyntheticLog(
          Profile.parse(
              """
              {"seed": 3, "partitions": 2, "cards": 50, "merchants": 9, "invalid_share": 0.05,
               "phases": [{"seconds": 1, "rate": 1000}]}
              """));

  @Test
  void rightAnswersPassHoweverTheListenersShareThem() {
    assertThat(problems(answers -> {})).isEmpty();
  }

  @Test
  void aWrongMissingOrRepeatedAnswerIsFound() {
    assertThat(problems(answers -> answers.forEach(answer -> answer.txnId ^= 1))).isNotEmpty();
    assertThat(problems(answers -> answers.remove(5))).singleElement().asString().contains("has");
    assertThat(problems(answers -> answers.set(5, answers.get(6))))
        .containsExactly("the answers of batch 3 are not the plain loop's");
  }

  private List<String> problems(Consumer<List<Answer>> damage) {
    List<Answer> answers = rightAnswers();
    damage.accept(answers);
    List<AnswerSums> listeners = List.of(new AnswerSums(log), new AnswerSums(log));
    for (int i = 0; i < answers.size(); i++) {
      listeners.get(i % 2).take(answers.get(i), answers.get(i).offset);
    }
    AnswerSums total = new AnswerSums(log);
    listeners.forEach(listener -> total.add(listener.sums()));
    return total.finish(100);
  }

  /** In batches 3, 5, 7 and so on, whose cuts are not the log's own. */
  private List<Answer> rightAnswers() {
    FraudLoop loop = new FraudLoop(100, Weights.DEFAULT);
    List<Answer> answers = new ArrayList<>();
    byte[] bytes = new byte[Txn.BYTES];
    for (long from = 0; from < log.profile().records(); from += RECORDS_A_CUT) {
      for (int partition = 0; partition < log.partitions(); partition++) {
        for (long at = from; at < Math.min(from + RECORDS_A_CUT, log.endOffset(partition)); at++) {
          log.read(partition, at, 1, bytes, 0);
          long batch = 3 + 2 * from / RECORDS_A_CUT;
          answers.add(answerOf(loop.next(batch, partition, at, Txn.at(bytes, 0))));
        }
      }
    }
    return answers;
  }

  private static Answer answerOf(FraudRow row) {
    Answer answer = new Answer();
    answer.batch = row.batch();
    answer.partition = row.partition();
    answer.offset = row.offset();
    if (row instanceof FraudRow.Decision decision) {
      answer.txnId = decision.txnId();
      answer.score = decision.score();
      answer.decision = decision.decision();
    }
    return answer;
  }
}
