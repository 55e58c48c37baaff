package takt.tools.load;

import java.util.ArrayList;
import java.util.List;

/** Takes what a {@link Listener} hears, and keeps what is wrong with it. */
abstract class AnswerCheck {
  private static final int MAX_PROBLEMS = 20;

  private final List<String> problems = new ArrayList<>();

  /** Takes the answer to the record at this offset of the feed's log. For one thread. */
  abstract void take(Answer answer, long index);

  abstract long answered();

  /** Returns all problems. Call once no more answers are taken. */
  abstract List<String> finish(long intervalMs);

  final synchronized void problem(String text) {
    if (problems.size() < MAX_PROBLEMS) {
      problems.add(text);
    }
  }

  final synchronized List<String> problems() {
    return List.copyOf(problems);
  }
}
