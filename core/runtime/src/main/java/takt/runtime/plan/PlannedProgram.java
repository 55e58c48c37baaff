package takt.runtime.plan;

import io.netty.buffer.ByteBufAllocator;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import takt.api.connector.Logins;
import takt.api.connector.Source;
import takt.api.migrations.Rule;
import takt.runtime.Advance;
import takt.runtime.ContextLoader;
import takt.runtime.Counts;
import takt.runtime.Drops;
import takt.runtime.Lane;
import takt.runtime.OutputSchema;
import takt.runtime.ParameterFiles;
import takt.runtime.Program;
import takt.runtime.Skip;
import takt.runtime.Step;
import takt.runtime.codec.Shapes;
import takt.runtime.exec.Feedback;
import takt.runtime.exec.JobLane;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Plan;
import takt.runtime.input.InputSchema;
import takt.runtime.rows.Output;

/** A plan, as the engine sees it. */
final class PlannedProgram implements Program {
  private final Plan plan;
  private final Map<String, JsonParameter> parameters;
  private final Map<String, FileParameter> files;
  private final List<Resource<?>> resources;
  private final Drops drops;
  private final Map<String, Set<String>> defaultedOptions;
  private final LongSupplier nanoClock;
  private final List<OutputSchema> outputs;
  private final List<List<String>> stageNames;

  PlannedProgram(
      Plan plan,
      Map<String, JsonParameter> parameters,
      Map<String, FileParameter> files,
      List<Resource<?>> resources,
      Drops drops,
      Map<String, Set<String>> defaultedOptions,
      LongSupplier nanoClock) {
    this.drops = drops;
    this.defaultedOptions = defaultedOptions;
    this.files = files;
    this.resources = resources;
    this.plan = plan;
    this.parameters = parameters;
    this.nanoClock = nanoClock;
    outputs = typedOutputs().stream().map(Output::schema).toList();
    stageNames =
        plan.phases().stream()
            .map(stages -> stages.stream().map(PlannedProgram::stageName).toList())
            .toList();
  }

  private static String stageName(List<Operator> operators) {
    return operators.isEmpty()
        ? "source"
        : operators.stream().map(Operator::name).distinct().collect(Collectors.joining(", "));
  }

  @Override
  public List<InputSchema> inputs() {
    return plan.inputs();
  }

  @Override
  public List<Output> typedOutputs() {
    return Stream.concat(plan.outputs().stream(), Stream.of(plan.rejects())).toList();
  }

  @Override
  public List<OutputSchema> outputs() {
    return outputs;
  }

  @Override
  public boolean feedsBack() {
    return !plan.feedback().equals(Feedback.NONE);
  }

  @Override
  public boolean runsAhead() {
    return plan.runsAhead();
  }

  @Override
  public byte[] carryWithoutFeedback(byte[] carry) {
    return Rule.CARRIES_HOLD_NO_NEEDLESS_WATERMARK.holdsIn(plan.semantics()) ? firstCarry() : carry;
  }

  @Override
  public int slices() {
    return plan.feedback().slices();
  }

  @Override
  public boolean iterates() {
    return plan.feedback().iterates();
  }

  @Override
  public boolean replaysInPart() {
    return !plan.looksUp();
  }

  @Override
  public boolean splitsOnlyLast() {
    return plan.splitsOnlyLast();
  }

  @Override
  public byte[] firstCarry() {
    return plan.feedback().firstCarry();
  }

  @Override
  public List<String> stages(byte[] carry) {
    return stageNames.get(plan.feedback().phase(carry));
  }

  @Override
  public List<String> iterationStages() {
    return iterates() ? stageNames.get(IterationFlow.PHASE) : List.of();
  }

  @Override
  public boolean readsSource(byte[] carry) {
    return plan.feedback().phase(carry) == Feedback.SOURCE_PHASE;
  }

  @Override
  public byte[] merge(byte[] carry, byte[] left, byte[] right) {
    try (var unused = new ContextLoader(plan.classes())) {
      return plan.feedback().mergeAny(carry, left, right);
    }
  }

  @Override
  public Advance advance(Step step, byte[] partial, boolean inputEnded) {
    if (!feedsBack()) {
      return new Advance(carryWithoutFeedback(step.carry()), new byte[0], 0, inputEnded);
    }
    try (var unused = new ContextLoader(plan.classes())) {
      Advance next = plan.feedback().advance(drops.earlier().read(step), partial, inputEnded);
      return new Advance(
          drops.earlier().writtenCarry(next.carry()),
          next.rows(),
          next.outputDigest(),
          next.last());
    }
  }

  @Override
  public void checkParameter(String name, String json) {
    if (Skip.ofParameter(name).isEmpty()) {
      checkOwnParameter(name, json);
    }
  }

  private void checkOwnParameter(String name, String json) {
    if (files.containsKey(name)) {
      Definition.require(
          json.startsWith(ParameterFiles.PREFIX),
          "Parameter '%s' is a file; set it with --file",
          name);
      return;
    }
    JsonParameter parameter = parameters.get(name);
    if (parameter == null) {
      throw new IllegalArgumentException(
          "The job has no parameter '"
              + name
              + "'; it has "
              + Stream.concat(parameters.keySet().stream(), files.keySet().stream()).toList());
    }
    var unused = parameter.parse(json);
  }

  @Override
  public void checkNewParameter(String name, String json) {
    JsonParameter parameter = parameters.get(name);
    if (parameter != null) {
      parameter.requireExact(json);
    } else {
      checkOwnParameter(name, json);
    }
  }

  @Override
  public boolean hasParameter(String name) {
    return parameters.containsKey(name) || files.containsKey(name);
  }

  @Override
  public boolean dropsParameter(String name) {
    if (hasParameter(name)) {
      return false;
    }
    Definition.require(
        drops.has(name),
        "Parameter '%s' has been set, and was removed or renamed; keep it, or lose its value with --drop %s",
        name,
        name);
    return true;
  }

  @Override
  public boolean endsSkip(Skip skip, String olderShape) {
    if (!(skip instanceof Skip.Joined)) {
      return false;
    }
    // A skip's name does not show its join, so a change of any counts.
    Optional<String> changed = JoinedNames.changedJoin(JobShape.parse(olderShape), jobShape());
    Definition.require(
        changed.isEmpty() || drops.has(skip.text()),
        "The fields of the records that join '%s' keeps have changed, so the skip %s might no longer find its record; add only fields that can be null, or end the skip with --drop %s and have the new code reject that record",
        changed.orElse(""),
        skip.text(),
        skip.text());
    return changed.isPresent() || drops.names().contains(skip.text());
  }

  @Override
  public void checkFile(String name, byte[] file) {
    try (var unused = new ContextLoader(plan.classes())) {
      fileParameter(name).check(file);
    }
  }

  @Override
  public void readFilesFrom(ParameterFiles source) {
    files.values().forEach(file -> file.readFrom(source));
  }

  @Override
  public void prepareFile(String name, String reference) {
    fileParameter(name).prepare(reference);
  }

  private FileParameter fileParameter(String name) {
    FileParameter file = files.get(name);
    if (file == null) {
      throw new IllegalArgumentException(
          "The job has no file parameter '" + name + "'; it has " + files.keySet());
    }
    return file;
  }

  @Override
  public String shape() {
    return jobShape().toJson();
  }

  @Override
  public void checkUpgrade(String olderShape) {
    jobShape().checkReplaces(JobShape.parse(olderShape), drops);
  }

  @Override
  public void checkOptionsAfter(Map<String, String> given) {
    Map<String, String> olderOptions = new HashMap<>(given);
    given.forEach((name, value) -> olderOptions.putIfAbsent(Logins.unmarked(name), value));
    List<String> forgotten =
        defaultedOptions.keySet().stream()
            .filter(name -> olderOptions.containsKey(name) && !drops.has(name))
            .filter(
                name ->
                    !Collections.singleton(olderOptions.get(name))
                        .equals(defaultedOptions.get(name)))
            .toList();
    Definition.require(
        forgotten.isEmpty() || drops.has(Drops.OPTIONS),
        "The job has a value for %s, which the new code reads too; give each again with --option NAME=VALUE, or take its default with --drop NAME",
        String.join(", ", forgotten));
  }

  @Override
  public void checkCountersAfter(Counts sums) {
    Definition.require(
        sums.hasRoomUnder(plan.counters()) || drops.has(Drops.COUNTERS),
        "A job keeps the sums of %d counters that its code lacks, and this code lacks more; let the others start from 0 with --drop %s",
        Counts.MOST_RESTING,
        Drops.COUNTERS);
  }

  @Override
  public boolean sharesStateWith(String olderShape, List<String> olderStages) {
    // A broadcast table's copies belong to the lane, and not to its state.
    return !iterates()
        && !plan.looksUp()
        && stages(firstCarry()).equals(olderStages)
        && jobShape().hasStateOf(JobShape.parse(olderShape));
  }

  private JobShape jobShape() {
    List<JobShape.Typed> types =
        parameters.values().stream()
            .map(p -> new JobShape.Typed(p.name(), Shapes.describe(p.codec().type)))
            .toList();
    return new JobShape(
        JobShape.VERSION,
        plan.stores(),
        plan.feedback().shape(),
        types,
        outputs,
        !plan.semantics().hasSignedZeroKeys(),
        plan.storeStages(),
        plan.counters());
  }

  @Override
  public void closeResources() {
    try (var unused = new ContextLoader(plan.classes())) {
      try {
        files.values().forEach(FileParameter::close);
      } finally {
        closeFrom(0);
      }
    }
  }

  /** The last declared goes first, since it may use the others. */
  private void closeFrom(int index) {
    if (index < resources.size()) {
      try {
        closeFrom(index + 1);
      } finally {
        resources.get(index).close();
      }
    }
  }

  @Override
  public Lane newLane(int keyGroups, Source source, ByteBufAllocator allocator) {
    return new JobLane(plan, keyGroups, drops.earlier(), source, allocator, nanoClock);
  }

  @Override
  public Lane newLaneAfter(Lane earlier, long lastBatch, Source source) {
    return ((JobLane) earlier).followedBy(plan, source, lastBatch);
  }
}
