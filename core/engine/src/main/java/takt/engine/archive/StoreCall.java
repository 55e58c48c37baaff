package takt.engine.archive;

import java.util.concurrent.Callable;
import java.util.function.Consumer;
import takt.base.Strand;
import takt.engine.code.JobCode;
import takt.engine.job.Excerpt;
import takt.engine.meta.Scope;

/** Makes calls of an archive's store on a thread of their own. The store bounds their time. */
public final class StoreCall {
  private StoreCall() {}

  /** Calls one of the two callbacks on the loop, unless the scope ends first. */
  public static <T> void run(
      Scope scope, Callable<T> work, Consumer<T> done, Consumer<String> failed) {
    Strand strand = scope.world().strand("archive");
    strand.execute(
        () ->
            JobCode.run(
                () -> {
                  T result = work.call();
                  scope.execute(() -> done.accept(result));
                },
                thrown -> {
                  String why = Excerpt.of(JobCode.describe(thrown));
                  scope.execute(() -> failed.accept(why));
                }));
    strand.close();
  }
}
