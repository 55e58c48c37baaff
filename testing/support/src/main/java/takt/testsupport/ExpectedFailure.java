package takt.testsupport;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test that is marked {@link KnownBug}, and holds its outcome against the mark. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    KnownBug bug = method.getExecutable().getAnnotation(KnownBug.class);
    run(test, bug.id(), bug.failsWith());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    interceptTestMethod(test, method, context);
  }

  static void run(Invocation<@Nullable Void> test, String id, String failsWith) {
    if (failsWith.isBlank()) {
      throw new AssertionError("Say how the test of " + id + " fails.");
    }
    try {
      test.proceed();
    } catch (TestAbortedException unmetAssumption) {
      throw unmetAssumption;
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (String.valueOf(cause.getMessage()).contains(failsWith)) {
          throw new TestAbortedException("The known bug " + id + " is still open.", failure);
        }
      }
      throw new AssertionError(
          "The test of " + id + " failed, but not with '" + failsWith + "': " + failure, failure);
    }
    throw new AssertionError(
        "The test of "
            + id
            + " passes. If the bug is fixed, remove @KnownBug and its known issue.");
  }
}
