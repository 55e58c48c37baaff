package takt.engine.coordinator.admission;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.StoreWaits;
import takt.engine.job.FirstValues;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobSpec;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.runtime.Program;
import takt.store.BlockRef;

/** Takes a submit's {@link FirstValues} into the record that makes the job. */
final class SubmittedValues {
  private final LeaderTerm term;
  private final FirstValues given;

  /** A file joins them, as its reference, once it is stored. */
  private final Map<String, String> values;

  SubmittedValues(LeaderTerm term, FirstValues given) {
    this.term = term;
    this.given = given;
    values = new TreeMap<>(given.json());
  }

  /** Blocks, since it opens the files. */
  void check(Program program) {
    given.json().forEach(program::checkNewParameter);
    given.files().forEach((name, file) -> program.checkFile(name, file.clone()));
  }

  void storeFiles(JobSpec job, Runnable stored, Consumer<IllegalArgumentException> refused) {
    storeFiles(job, new TreeMap<>(given.files()).entrySet().iterator(), stored, refused);
  }

  private void storeFiles(
      JobSpec job,
      Iterator<Map.Entry<String, byte[]>> left,
      Runnable stored,
      Consumer<IllegalArgumentException> refused) {
    if (!left.hasNext()) {
      stored.run();
      return;
    }
    Map.Entry<String, byte[]> file = left.next();
    Consumer<List<BlockRef>> next =
        blocks -> {
          values.put(file.getKey(), new StoredFile(blocks).reference());
          storeFiles(job, left, stored, refused);
        };
    StoreWaits.Wait wait = term.storeWaits().begin(job.name(), "its file");
    new JarBlocks(term.scope(), term.context().blocks())
        .store(
            file.getValue(),
            CodeTrial.newBlock(term, job.id(), job.code().revision()),
            wait.stored(next),
            wait.dropped(refused));
  }

  /** The values of an export, with these in the place of any of their names. */
  List<Parameter> over(List<Parameter> exported, JobSpec job) {
    long firstBatch = job.descent() == null ? 0 : job.descent().checkpointBatch() + 1;
    List<Parameter> all =
        exported.stream().filter(value -> !values.containsKey(value.name())).toList();
    for (Map.Entry<String, String> value : values.entrySet()) {
      all = new Parameter(value.getKey(), value.getValue(), firstBatch).addedTo(all);
    }
    return all;
  }
}
