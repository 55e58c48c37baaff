package takt.runtime.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import takt.api.Message;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Drops;
import takt.runtime.OutputSchema;
import takt.runtime.Program;
import takt.runtime.Step;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Codecs;
import takt.runtime.exec.DecodingLoop;
import takt.runtime.exec.Feedback;
import takt.runtime.exec.FilterStep;
import takt.runtime.exec.MetadataLoop;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Plan;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.RejectRule;
import takt.runtime.exec.Setting;
import takt.runtime.exec.SourceLoop;
import takt.runtime.exec.Stage;
import takt.runtime.exec.Template;
import takt.runtime.input.InputSchema;
import takt.runtime.input.PartitionSet;
import takt.runtime.rows.Output;
import takt.runtime.scan.Splittable;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;
import takt.runtime.state.StoreShape;
import takt.runtime.time.TimeFeedback;
import takt.runtime.time.WatermarkRules;

/**
 * Collects a job's definition. An operator's stage is one after that of the stream it takes, so
 * operators at the same depth share a stage. Mistakes throw {@link IllegalArgumentException}.
 */
public final class Definition implements Pipeline {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");

  /** Where an operator is: its phase, its stage, and its place among the stage's operators. */
  record Site(int phase, int stage, int index) {}

  private record Named(String name, Function<Stage, Operator.Task> opener) implements Operator {
    @Override
    public Task open(Stage stage) {
      return opener.apply(stage);
    }
  }

  final Semantics semantics;
  final Codecs codecs;
  final List<Scanning> scans = new ArrayList<>();
  final Counting counting = new Counting();
  private final List<List<List<Operator>>> phases = new ArrayList<>();
  private final List<Edge> edges = new ArrayList<>();
  private final List<Site> edgeSites = new ArrayList<>();
  private final List<Setting<?>> settings = new ArrayList<>();
  private final Map<String, JsonParameter> parameters = new LinkedHashMap<>();
  private final Map<String, FileParameter> files = new LinkedHashMap<>();
  private final List<StoreShape> stores = new ArrayList<>();

  /** Of each store. The stores that are not listed yet belong to the next operator. */
  private final List<Integer> storeStages = new ArrayList<>();

  private final Set<StoreShape> iterationStores = new HashSet<>();
  private final List<Resource<?>> resources = new ArrayList<>();
  private final List<Output> outputs = new ArrayList<>();
  private final List<Runnable> lastSteps = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private final List<InputSchema> inputs = new ArrayList<>();
  private final List<Flow<?>> sources = new ArrayList<>();

  /** For each source, the steps that take its tombstones' keys. */
  private final List<List<StreamUse>> removals = new ArrayList<>();

  private final List<Class<? extends Throwable>> rejecting = new ArrayList<>();
  private Feedback feedback = Feedback.NONE;
  private boolean finished;

  /** A bit for each source whose records move the watermark. */
  long timedSources;

  /** A bit for each source whose records reach a step with timers. */
  long sourcesOfTimers;

  final List<WatermarkRules.Declared> watermarks = new ArrayList<>();

  final List<Watermarks.Closing> closings = new ArrayList<>();

  /** Whether a function of the user's can read the watermark. */
  boolean showsWatermark;

  boolean looksUp;

  /** See {@link Plan#needsCarryInStageZero}. */
  boolean needsCarryInStageZero;

  /** How many places have been defined at which two streams meet. */
  int meetings;

  /** How many windows and joins have been defined. */
  int timedSteps;

  /** See {@link Plan#overlap}. */
  int overlap = 1;

  public Definition(Semantics semantics) {
    this.semantics = semantics;
    codecs = new Codecs(semantics);
    operators(Feedback.SOURCE_PHASE, 0);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  static void require(boolean condition, String problem, Object... arguments) {
    if (!condition) {
      throw new IllegalArgumentException(String.format(problem, arguments));
    }
  }

  @Override
  public <T extends Record> Stream<T> source(String name, Class<T> type, String... optional) {
    return addSource(name, type, type, optional);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T extends Record> Stream<Message<T>> messages(
      String name, Class<T> type, String... optional) {
    return addSource(name, type, (Class<Message<T>>) (Class<?>) Message.class, optional);
  }

  private <S> Flow<S> addSource(String name, Class<?> type, Class<S> streamed, String... optional) {
    if (name.isEmpty()) {
      requireUnfinished();
      require(
          names.add("source"),
          "A job has one source without a name; use its stream again, or name the others");
    } else {
      claim("source", name);
    }
    require(
        inputs.size() < PartitionSet.MAX_SOURCES,
        "A job may have %d sources",
        PartitionSet.MAX_SOURCES);
    List<String> fields = columns(new Output("input", codecs.of(type), false));
    for (String field : optional) {
      require(fields.contains(field), "Optional field '%s' is not one of %s", field, fields);
    }
    removals.add(new ArrayList<>());
    Flow<S> flow =
        new Flow<>(this, streamed, Feedback.SOURCE_PHASE, 0, false, SourceTrail.of(sources.size()));
    sources.add(flow);
    inputs.add(
        new InputSchema(
            name,
            type,
            Collections.unmodifiableSet(new LinkedHashSet<>(List.of(optional))),
            streamed == Message.class,
            streamed == Message.class));
    return flow;
  }

  @Override
  public void rejectOn(Class<? extends Throwable> type) {
    requireUnfinished();
    require(
        !VirtualMachineError.class.isAssignableFrom(type)
            && !LinkageError.class.isAssignableFrom(type),
        "%s says nothing of a record, so it fails the job and cannot be declared",
        type.getName());
    rejecting.add(type);
  }

  /** Gives a step the key of each tombstone in a stream's sources, unless the job sees them. */
  void takeTombstones(SourceTrail trail, StreamUse step) {
    for (int source = 0; source < sources.size(); source++) {
      if ((trail.sources() >>> source & 1) != 0 && !inputs.get(source).asMessages()) {
        removals.get(source).add(step);
        inputs.set(source, inputs.get(source).needingMetadata());
      }
    }
  }

  int sourceCount() {
    return sources.size();
  }

  /** Refuses a stream that the watermark would not wait for. Call it at the end. */
  void requireWatermarks(Flow<?> stream, String problem) {
    require(timedSources != 0, "%s; call Stream.watermarks", problem);
    long untimed = stream.trail.sourcesApartFrom(timedSources);
    if (untimed != 0) {
      String name = inputs.get(Long.numberOfTrailingZeros(untimed)).name();
      throw new IllegalArgumentException(
          ("The watermark would not wait for %s, whose records a window or join takes by their"
                  + " times; call Stream.watermarks on it too")
              .formatted(name.isEmpty() ? "the source without a name" : "source '" + name + "'"));
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public <P> Parameter<P> parameter(
      String name, Class<P> type, P initial, Consumer<? super P> check) {
    claim("parameter", name);
    check.accept(initial);
    var parameter =
        new JsonParameter(name, codecs.of(type), initial, (Consumer<Object>) check, semantics);
    parameters.put(name, parameter);
    return addSetting(name, Step::parameters, parameter::valueIn);
  }

  @Override
  public <R extends AutoCloseable> Supplier<R> resource(String name, Callable<? extends R> opener) {
    claim("resource", name);
    Resource<R> resource = new Resource<>(name, opener);
    resources.add(resource);
    return resource;
  }

  @Override
  public <P> Parameter<P> fileParameter(
      String name, Callable<? extends P> initial, Opener<? extends P> opener) {
    claim("parameter", name);
    FileParameter file = new FileParameter(name, initial, opener);
    files.put(name, file);
    Setting<P> setting =
        new Setting<>(name, settings.size(), Step::parameters, file::acquire, file::release);
    settings.add(setting);
    return setting;
  }

  <P> Setting<P> addSetting(
      String name, Function<Step, Object> sourceInStep, Function<Step, Object> value) {
    Setting<P> setting = new Setting<>(name, settings.size(), sourceInStep, value, step -> {});
    settings.add(setting);
    return setting;
  }

  /**
   * @param opener makes a lane's task, once the whole definition is known
   */
  Site addOperator(int phase, int stage, String name, Function<Stage, Operator.Task> opener) {
    if (phase != Feedback.SOURCE_PHASE) {
      iterationStores.addAll(stores.subList(storeStages.size(), stores.size()));
    }
    placeNewStores(stage);
    operators(phase, stage).add(new Named(name, opener));
    return new Site(phase, stage, operators(phase, stage).size() - 1);
  }

  private void placeNewStores(int stage) {
    storeStages.addAll(Collections.nCopies(stores.size() - storeStages.size(), stage));
  }

  /** Where the next operator of this stage will be. */
  Site nextSite(int phase, int stage) {
    return new Site(phase, stage, operators(phase, stage).size());
  }

  private List<Operator> operators(int phase, int stage) {
    while (phases.size() <= phase) {
      phases.add(new ArrayList<>());
    }
    while (phases.get(phase).size() <= stage) {
      phases.get(phase).add(new ArrayList<>());
    }
    return phases.get(phase).get(stage);
  }

  Edge addEdge(Site to, int fixedKeyWords) {
    require(edges.size() < Envelope.MAX_EDGES, "A job may have %d shuffles", Envelope.MAX_EDGES);
    Edge edge = new Edge(edges.size(), to.stage(), to.index(), fixedKeyWords);
    edges.add(edge);
    edgeSites.add(to);
    return edge;
  }

  /** See {@link Plan#edgeNames}. */
  private List<String> edgeNames() {
    Map<String, Integer> taken = new HashMap<>();
    List<String> all = new ArrayList<>();
    for (Site site : edgeSites) {
      String operator = operators(site.phase(), site.stage()).get(site.index()).name();
      all.add(operator + "/" + taken.merge(operator, 1, Integer::sum));
    }
    return all;
  }

  /** Call it, and {@link #addOwnStore}, just before adding the operator that uses the store. */
  StoreShape addStore(StoreShape shape) {
    claim("state", shape.name());
    return addOwnStore(shape);
  }

  /** Adds a store of the runtime's, whose name has a '/' so that it is none of the user's. */
  StoreShape addOwnStore(StoreShape shape) {
    stores.add(shape);
    return shape;
  }

  /**
   * Notes something that stored state depends on, so that an upgrade which changes it is refused.
   */
  void addFixed(String name, String description) {
    stores.add(new StoreShape(name, description, "\"long\"", StateSpec.NEVER));
  }

  Output addOutput(String name, Codec codec, boolean withOrigin) {
    require(!name.equals(Output.REJECTS), "Output 'rejects' is built in; choose another name");
    claim("output", name);
    Output output = new Output(name, codec, withOrigin);
    List<String> columns = columns(output);
    require(
        !columns.isEmpty() && Set.copyOf(columns).size() == columns.size(),
        "Output '%s' has the columns %s; it needs at least one, and no name twice",
        name,
        columns);
    outputs.add(output);
    return output;
  }

  private static List<String> columns(Output output) {
    return output.schema().columns().stream().map(OutputSchema.Column::name).toList();
  }

  @SuppressWarnings("ReferenceEquality")
  void setFeedback(Feedback only) {
    require(
        feedback == Feedback.NONE || feedback == only,
        "A job may iterate only once, and then have no watermarks, windows or timers");
    feedback = only;
  }

  /** Runs something, such as a check, once the user's code has defined everything. */
  void atEnd(Runnable step) {
    lastSteps.add(step);
  }

  private void claim(String kind, String name) {
    requireUnfinished();
    requireName(kind, name);
    require(names.add(kind + " " + name), "The %s name '%s' is used twice", kind, name);
  }

  static void requireName(String kind, String name) {
    require(
        NAME.matcher(name).matches(),
        "The %s name '%s' must have 1 to 64 letters, digits, '_' or '-'",
        kind,
        name);
  }

  void requireUnfinished() {
    require(!finished, "A job cannot be changed after its define method has returned");
  }

  /**
   * @param defaultedOptions those that the job has asked for, and was not given, with their
   *     defaults
   * @param nanoClock measures the load of key groups
   */
  public Program finish(
      ClassLoader classes,
      Drops drops,
      Map<String, Set<String>> defaultedOptions,
      LongSupplier nanoClock) {
    require(!sources.isEmpty(), "The job has no input; call Pipeline.source");
    lastSteps.forEach(Runnable::run);
    List<Splittable> splittable =
        scans.stream().map(Scanning::finish).map(Splittable::new).toList();
    if (Rule.CARRIES_HOLD_NO_NEEDLESS_WATERMARK.holdsIn(semantics)
        && timedSources == 0
        && feedback.equals(TimeFeedback.INSTANCE)) {
      feedback = TimeFeedback.CLOCK_ONLY;
    }
    finished = true;
    placeNewStores(0); // Only those of addFixed can be left, and they hold nothing.

    List<Integer> order = storeOrder();
    Plan plan =
        new Plan(
            List.copyOf(inputs),
            IntStream.range(0, sources.size()).mapToObj(this::loopOf).toList(),
            phases,
            edges.toArray(Edge[]::new),
            edgeNames(),
            feedback.iterates() ? List.of() : splittable,
            settings,
            order.stream().map(stores::get).toList(),
            order.stream().map(storeStages::get).toList(),
            outputs,
            new Output(Output.REJECTS, codecs.of(Output.Reject.class), true),
            counting.names(),
            feedback,
            looksUp,
            needsCarryInStageZero,
            overlap * (1 + meetings),
            semantics,
            new RejectRule(semantics, List.copyOf(rejecting)),
            classes);
    return new PlannedProgram(
        plan, parameters, files, resources, drops, defaultedOptions, nanoClock);
  }

  /** Since semantics V5, an iteration's cache stands between the load's stores and its own. */
  private List<Integer> storeOrder() {
    ToIntFunction<StoreShape> rank =
        store -> iterationStores.contains(store) ? 2 : store.isCache() ? 1 : 0;
    return IntStream.range(0, stores.size())
        .boxed()
        .sorted(
            Comparator.comparingInt(
                index ->
                    Rule.CACHE_FOLLOWS_THE_LOAD.holdsIn(semantics)
                        ? rank.applyAsInt(stores.get(index))
                        : 0))
        .toList();
  }

  private Function<Stage, SourceLoop> loopOf(int source) {
    var loop = new Template<>(SourceLoop.class, DecodingLoop.class);
    StreamUse steps = stepsOf(sources.get(source));
    boolean asMessages = inputs.get(source).asMessages();
    List<StreamUse> tables = removals.get(source);
    if (!asMessages && tables.isEmpty()) {
      return stage -> loop.make(stage, steps.open(stage));
    }
    return stage -> {
      Receiver next = steps.open(stage);
      if (!asMessages) {
        next =
            MetadataLoop.divertingTombstones(
                stage, tables.stream().map(use -> use.open(stage)).toList(), next);
      }
      return new MetadataLoop(stage, loop.make(stage, next), asMessages);
    };
  }

  /** Each of several sources gets a gate, so that a busy one cannot hide another's broken steps. */
  private StreamUse stepsOf(Flow<?> source) {
    if (sources.size() == 1) {
      return source::open;
    }
    var gate = Flow.copy(FilterStep.class);
    Predicate<Object> all = record -> true;
    return stage -> gate.make(all, stage.frame, source.open(stage));
  }
}
