package takt.server.job;

import java.lang.reflect.Method;
import java.util.Arrays;
import takt.runtime.JobFailedException;

/**
 * Keeps a job's jar from ending the node, as some libraries try to at an error. Their classes call
 * the methods here in place of {@link System#exit}, {@link Runtime#exit} and {@link Runtime#halt}.
 */
public final class JobExits {
  private JobExits() {}

  @SuppressWarnings("DoNotCallSuggester") // Only rewritten classes call it.
  public static void exit(int status) {
    throw refusal("exit the process with status " + status);
  }

  public static void exit(Runtime unused, int status) {
    exit(status);
  }

  /** Comes before each {@link Method#invoke}, since nothing could hold up a halt. */
  public static Method unlessHalt(Method method) {
    if (method.getDeclaringClass() == Runtime.class && method.getName().equals("halt")) {
      throw refusal("halt the process");
    }
    return method;
  }

  private static JobFailedException refusal(String what) {
    StackTraceElement caller =
        Arrays.stream(new Throwable().getStackTrace())
            .filter(call -> !call.getClassName().equals(JobExits.class.getName()))
            .findFirst()
            .orElseThrow();
    return new JobFailedException(
        "The job's code tried to %s, in %s.%s(%s:%d); upgrade it to code that does not"
            .formatted(
                what,
                caller.getClassName(),
                caller.getMethodName(),
                caller.getFileName(),
                caller.getLineNumber()));
  }
}
