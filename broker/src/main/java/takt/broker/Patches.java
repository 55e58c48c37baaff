package takt.broker;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Changes some of Kafka's classes as they are loaded, where it has no setting. A version of Kafka
 * that they do not fit is refused, so an upgrade must look at them.
 */
final class Patches {
  private static boolean applied;

  private Patches() {}

  /** Must come before the first use of Kafka's server in this process. */
  static synchronized void apply() {
    if (!applied) {
      define("kafka.network.", "Processor", "ConnectionQuotas", Patches::watchConnections);
      define("kafka.network.", "Acceptor", "ConnectionQuotas", Patches::watchArrivals);
      define(
          "org.apache.kafka.storage.internals.log.",
          "AbstractIndex",
          "OffsetPosition",
          index -> {
            syncOnlyIfFull(index);
            redirect(index, "/RandomAccessFile", "setLength", Guards.class);
          });
      define(
          "org.apache.kafka.metadata.",
          "KRaftMetadataCache",
          "LeaderConstants",
          Patches::tellLeaderlessFromDeleted);
      define(
          "org.apache.kafka.storage.internals.log.",
          "LogValidator",
          "OffsetPosition",
          validator -> redirect(validator, "/Time", "milliseconds", StampClock.class));
      define(
          "org.apache.kafka.storage.internals.log.",
          "UnifiedLog",
          "OffsetPosition",
          Patches::guard);
      define(
          "org.apache.kafka.storage.internals.log.",
          "Cleaner",
          "OffsetPosition",
          Patches::guardCleaning);
      define(
          "org.apache.kafka.storage.internals.log.",
          "LogSegment",
          "OffsetPosition",
          Patches::rememberAborts);
      define(
          "org.apache.kafka.storage.internals.log.",
          "CleanedTransactionMetadata",
          "OffsetPosition",
          kept -> redirect(kept, "/TransactionIndex", "append", AbortedTransactions.class));
      define("kafka.server.", "RemoteLeaderEndPoint", "Server", Patches::cutBeforeFetching);
      define(
          "kafka.server.",
          "ReplicaFetcherThread",
          "Server",
          fetcher -> {
            noteFollowing(fetcher);
            pauseWithoutQuorum(fetcher);
          });
      define(
          "org.apache.kafka.server.", "LogAppendResult", "ProcessRole", Patches::explainRefusals);
      define(
          "kafka.server.",
          "KafkaApis",
          "Server",
          requests -> {
            noteProducers(requests);
            checkGreetings(requests, "isForBroker");
          });
      define(
          "kafka.server.",
          "ControllerApis",
          "Server",
          requests -> checkGreetings(requests, "isForController"));
      define("kafka.server.", "BrokerBlockingSender", "Server", Patches::greetByName);
      define("kafka.server.", "NetworkUtils", "Server", Patches::greetByName);
      define(
          "kafka.coordinator.transaction.",
          "TransactionMarkerChannelManager$",
          "TransactionCoordinator$",
          Patches::greetByName);
      define("kafka.cluster.", "Partition", "DelayedOperations", Patches::awaitStampedAppend);
      define("kafka.raft.", "KafkaRaftManager", "KafkaRaftManager$", Patches::awaitVoters);
      define(
          "org.apache.kafka.server.",
          "NodeToControllerRequestThread",
          "ProcessRole",
          Patches::followTheLeader);
      define(
          "org.apache.kafka.server.",
          "NodeToControllerChannelManagerImpl",
          "ProcessRole",
          Patches::awaitController);
      applied = true;
    }
  }

  /**
   * Kafka 4.4.0 gives the same empty answer for a partition without a leader as for one that is
   * deleted. A transaction's coordinator then leaves out that partition's marker, so its records
   * hide all later ones, or share the fate of the next transaction. For "no node" it waits.
   */
  private static void tellLeaderlessFromDeleted(ClassNode cache) {
    String optional = "java/util/Optional";
    String node = "org/apache/kafka/common/Node";
    String object = "Ljava/lang/Object;";
    beforeReturns(
        method(cache, "lambda$getPartitionLeaderEndpoint$1"),
        new MethodInsnNode(Opcodes.INVOKESTATIC, node, "noNode", "()L" + node + ";"),
        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, optional, "orElse", "(" + object + ")" + object),
        new MethodInsnNode(
            Opcodes.INVOKESTATIC, optional, "of", "(" + object + ")L" + optional + ";"));
  }

  /** Kafka drops the message of a storage error, which tells a producer that it lacks room. */
  private static void explainRefusals(ClassNode result) {
    alwaysReturn(method(result, "lambda$errorMessage$0"), Opcodes.ICONST_1);
  }

  /**
   * A follower then asks where its log parts from the leader's, as before Kafka 2.7. Otherwise its
   * first fetch would count toward an acknowledgement before it could note that they match.
   */
  private static void cutBeforeFetching(ClassNode leader) {
    alwaysReturn(method(leader, "isTruncationOnFetchSupported"), Opcodes.ICONST_0);
  }

  private static void watchConnections(ClassNode processor) {
    redirect(processor, "/Selector", "poll", ConnectionGate.class);
  }

  private static void watchArrivals(ClassNode acceptor) {
    beforeReturns(
        method(acceptor, "configureAcceptedSocketChannel"),
        new VarInsnNode(Opcodes.ALOAD, 1),
        call(ConnectionGate.class, "accepted"));
  }

  private static void awaitVoters(ClassNode quorum) {
    lengthenGreeting(quorum, "requestTimeoutMs()I");
    greetByName(quorum);
  }

  private static void awaitController(ClassNode channel) {
    lengthenGreeting(channel, "min(II)I");
    greetByName(channel);
    int settings = 4;
    int timeout = 7;
    method(channel, "<init>")
        .instructions
        .insert(
            copyOf(
                new VarInsnNode(Opcodes.ALOAD, timeout),
                new VarInsnNode(Opcodes.ALOAD, settings),
                call(ControllerLine.class, "requestMs"),
                new VarInsnNode(Opcodes.ASTORE, timeout)));
  }

  /** The client's own timeout, which a call gives, bounds only its request for versions. */
  private static void lengthenGreeting(ClassNode owner, String timeout) {
    MethodNode build = method(owner, "buildNetworkClient");
    build.instructions.insert(
        step(build, s -> s instanceof MethodInsnNode call && timeout.equals(call.name + call.desc)),
        call(ControllerLine.class, "greetingMs"));
  }

  private static void greetByName(ClassNode dialer) {
    Predicate<AbstractInsnNode> makesClient = isCall("/NetworkClient", "<init>");
    MethodNode build = methodWith(dialer, makesClient, "make a client");
    build.instructions.insert(
        step(build, makesClient),
        copyOf(new InsnNode(Opcodes.DUP), call(NamedLinks.class, "greetByName")));
  }

  private static void checkGreetings(ClassNode requests, String hook) {
    callWithSelf(
        methodWith(requests, isCall("/ApiVersionsRequest", "isValid"), "check a greeting"),
        "isValid",
        NamedLinks.class,
        hook);
  }

  private static void followTheLeader(ClassNode sender) {
    MethodNode work = method(sender, "doWork");
    work.instructions.set(
        step(work, s -> s instanceof LdcInsnNode wait && wait.cst.equals(Long.MAX_VALUE)),
        new LdcInsnNode(ControllerLine.LOOK_EVERY_MS));
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    String supplier = "Ljava/util/function/Supplier;";
    String client = "Lorg/apache/kafka/clients/KafkaClient;";
    LabelNode current = new LabelNode();
    InsnList check =
        copyOf(
            self,
            self,
            new FieldInsnNode(Opcodes.GETFIELD, sender.name, "networkClient", client),
            self,
            new FieldInsnNode(Opcodes.GETFIELD, sender.name, "controllerNodeProvider", supplier),
            call(ControllerLine.class, "isOutdated"));
    check.add(new JumpInsnNode(Opcodes.IFEQ, current));
    MethodNode leave = method(sender, "maybeDisconnectAndUpdateController");
    check.add(
        copyOf(
            self, new MethodInsnNode(Opcodes.INVOKEVIRTUAL, sender.name, leave.name, leave.desc)));
    check.add(current);
    check.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
    work.instructions.insert(check);
  }

  private static void noteProducers(ClassNode requests) {
    MethodNode produce = method(requests, "handleProduceRequest");
    produce.instructions.insert(
        copyOf(new VarInsnNode(Opcodes.ALOAD, 1), call(SequenceGaps.class, "begin")));
    beforeReturns(produce, call(SequenceGaps.class, "end"));
  }

  private static void rememberAborts(ClassNode segment) {
    for (String call : List.of("append", "reset", "truncateTo", "collectAbortedTxns")) {
      redirect(segment, "/TransactionIndex", call, AbortedTransactions.class);
    }
  }

  private static void noteFollowing(ClassNode fetcher) {
    String replicas = "Lkafka/server/ReplicaManager;";
    beforeReturns(
        method(fetcher, "truncate"),
        new VarInsnNode(Opcodes.ALOAD, 0),
        new VarInsnNode(Opcodes.ALOAD, 1),
        new VarInsnNode(Opcodes.ALOAD, 2),
        new VarInsnNode(Opcodes.ALOAD, 0),
        new FieldInsnNode(Opcodes.GETFIELD, fetcher.name, "replicaMgr", replicas),
        call(LedgerHooks.class, "follow"));
  }

  private static void pauseWithoutQuorum(ClassNode fetcher) {
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    var settings =
        new FieldInsnNode(
            Opcodes.GETFIELD, fetcher.name, "brokerConfig", "Lkafka/server/KafkaConfig;");
    method(fetcher, "doWork")
        .instructions
        .insert(copyOf(self, self, settings, call(FetcherPause.class, "awaitQuorum")));
  }

  private static void guardCleaning(ClassNode cleaner) {
    method(cleaner, "doClean")
        .instructions
        .insert(copyOf(new VarInsnNode(Opcodes.ALOAD, 1), call(CleanerGuard.class, "check")));
    redirect(cleaner, "/FileRecords", "readInto", CleanerGuard.class);
    beforeReturns(
        method(cleaner, "buildOffsetMap"),
        new VarInsnNode(Opcodes.ALOAD, 1),
        new VarInsnNode(Opcodes.LLOAD, 2),
        new VarInsnNode(Opcodes.LLOAD, 4),
        call(CleanerGuard.class, "checkRange"));
    redirect(cleaner, "/LogSegment", "append", CleanerGuard.class);
    redirect(cleaner, "/UnifiedLog", "replaceSegments", CleanerGuard.class);
    keepTombstones(cleaner);
  }

  private static void keepTombstones(ClassNode cleaner) {
    var first = new VarInsnNode(Opcodes.ALOAD, 1);
    method(cleaner, "doClean").instructions.insert(copyOf(first, call(Tombstones.class, "decide")));
    redirect(cleaner, "/Record", "hasValue", Tombstones.class);
    beforeReturns(
        method(cleaner, "shouldDiscardBatch"), first, call(Tombstones.class, "mayDiscard"));
  }

  private static void expireByAgreement(ClassNode log) {
    for (MethodNode expiry :
        List.of(method(log, "deleteRetentionMsBreachedSegments"), method(log, "lambda$new$0"))) {
      callWithSelf(expiry, "milliseconds", AgreedClock.class, "milliseconds");
    }
  }

  private static void guardTimes(ClassNode log) {
    callWithSelf(
        method(log, "searchOffsetInLocalLog"), "findOffsetByTimestamp", TimeGuard.class, "find");
    callFirst(
        method(log, "fetchOffsetByTimestamp"),
        Opcodes.LLOAD,
        1,
        call(TimeGuard.class, "checkLatest"));
  }

  private static void noteStamping(ClassNode log) {
    Predicate<AbstractInsnNode> stamps = isCall("validateMessagesAndAssignOffsets");
    MethodNode append = methodWith(log, stamps, "stamp records");
    append.instructions.insertBefore(
        step(append, stamps),
        copyOf(new VarInsnNode(Opcodes.ALOAD, 0), call(StampedAppends.class, "begin")));
  }

  private static void awaitStampedAppend(ClassNode partition) {
    MethodNode lookUp = method(partition, "$anonfun$fetchOffsetForTimestamp$1");
    lookUp.instructions.set(
        step(lookUp, isCall("logEndOffset")), call(StampedAppends.class, "logEndOffset"));
    int isolation = 3;
    int soughtTime = 4;
    beforeReturns(
        lookUp,
        new VarInsnNode(Opcodes.ALOAD, isolation),
        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, "scala/Option", "isEmpty", "()Z"),
        new VarInsnNode(Opcodes.LLOAD, soughtTime),
        call(StampedAppends.class, "withTick"));
  }

  private static void guard(ClassNode log) {
    noteStamping(log);
    guardTimes(log);
    expireByAgreement(log);
    callWithSelf(method(log, "read"), "read", Guards.class, "read");
    redirect(log, "/LocalLog", "append", GapWriter.class);
    callFirst(method(log, "append"), Opcodes.ALOAD, 2, call(Guards.class, "admit"));
    callFirst(
        method(log, "assignEpochStartOffset"), Opcodes.ILOAD, 1, call(LedgerHooks.class, "lead"));
    callFirst(method(log, "truncateTo"), Opcodes.LLOAD, 1, call(LedgerHooks.class, "cutting"));
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    redirect(log, "/ProducerAppendInfo", "append", SequenceGaps.class);
    method(log, "analyzeAndValidateProducerState")
        .instructions
        .insert(copyOf(self, call(SequenceGaps.class, "enter")));
    beforeReturns(method(log, "truncateTo"), self, call(LedgerHooks.class, "cut"));
    for (String name :
        List.of("flush(JZ)", "maybeIncrementLogStartOffset", "truncateFullyAndStartAt")) {
      beforeReturns(method(log, name), self, call(LedgerHooks.class, "moved"));
    }
  }

  /** Turns a method's one call of a name into that of a hook, which gets the caller last. */
  private static void callWithSelf(MethodNode caller, String name, Class<?> hooks, String hook) {
    AbstractInsnNode old = step(caller, isCall(name));
    caller.instructions.insertBefore(old, new VarInsnNode(Opcodes.ALOAD, 0));
    caller.instructions.set(old, call(hooks, hook));
  }

  /** Makes a method begin with a call that gets the object and one of the arguments. */
  private static void callFirst(MethodNode method, int load, int argument, MethodInsnNode call) {
    method.instructions.insert(
        copyOf(new VarInsnNode(Opcodes.ALOAD, 0), new VarInsnNode(load, argument), call));
  }

  private static void alwaysReturn(MethodNode method, int constant) {
    beforeReturns(method, new InsnNode(Opcodes.POP), new InsnNode(constant));
  }

  private static void beforeReturns(MethodNode method, AbstractInsnNode... steps) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() >= Opcodes.IRETURN && step.getOpcode() <= Opcodes.RETURN) {
        method.instructions.insertBefore(step, copyOf(steps));
      }
    }
  }

  private static InsnList copyOf(AbstractInsnNode... steps) {
    InsnList list = new InsnList();
    Arrays.stream(steps).forEach(step -> list.add(step.clone(Map.of())));
    return list;
  }

  /** The class is read as bytes, since reflection would load Kafka's classes unchanged. */
  private static MethodInsnNode call(Class<?> hooks, String name) {
    ClassNode type = read(hooks.getName());
    return new MethodInsnNode(Opcodes.INVOKESTATIC, type.name, name, method(type, name).desc);
  }

  /**
   * Turns calls into those of a static method with the same name, which gets the receiver first.
   */
  private static void redirect(ClassNode caller, String owner, String name, Class<?> to) {
    List<MethodInsnNode> calls =
        caller.methods.stream()
            .flatMap(method -> Arrays.stream(method.instructions.toArray()))
            .filter(MethodInsnNode.class::isInstance)
            .map(MethodInsnNode.class::cast)
            .filter(call -> call.owner.endsWith(owner) && call.name.equals(name))
            .toList();
    if (calls.isEmpty()) {
      throw new IllegalStateException("this version of Kafka has no call of " + name);
    }
    for (MethodInsnNode call : calls) {
      call.setOpcode(Opcodes.INVOKESTATIC);
      call.itf = false;
      call.desc = "(L" + call.owner + ";" + call.desc.substring(1);
      call.owner = Type.getInternalName(to);
    }
  }

  /**
   * Each append would sync both of its segment's indexes, although every start makes an open
   * segment's anew; see {@link FolderSurvey#prepare}. A closed segment's are cut to their entries,
   * and so are full.
   */
  private static void syncOnlyIfFull(ClassNode index) {
    LabelNode full = new LabelNode();
    InsnList guard = new InsnList();
    guard.add(new VarInsnNode(Opcodes.ALOAD, 0));
    guard.add(new MethodInsnNode(Opcodes.INVOKEVIRTUAL, index.name, "isFull", "()Z"));
    guard.add(new JumpInsnNode(Opcodes.IFNE, full));
    guard.add(new InsnNode(Opcodes.RETURN));
    guard.add(full);
    guard.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
    method(index, "flush").instructions.insert(guard);
  }

  /** A class can be defined only through a neighbour in its package. */
  private static void define(
      String prefix, String name, String neighbour, Consumer<ClassNode> edit) {
    ClassLoader loader = Patches.class.getClassLoader();
    ClassNode type = read(prefix + name);
    edit.accept(type);
    ClassWriter edited = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(edited);
    try {
      MethodHandles.privateLookupIn(loader.loadClass(prefix + neighbour), MethodHandles.lookup())
          .defineClass(edited.toByteArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot change Kafka's " + name, e);
    }
  }

  private static ClassNode read(String name) {
    ClassNode type = new ClassNode();
    try (InputStream in =
        Patches.class.getResourceAsStream("/" + name.replace('.', '/') + ".class")) {
      new ClassReader(Objects.requireNonNull(in, name)).accept(type, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return type;
  }

  /** The name may be followed by the arguments' descriptor. */
  private static MethodNode method(ClassNode type, String name) {
    return only(
        type.methods.stream()
            .filter(
                each -> (each.name + each.desc).startsWith(name.contains("(") ? name : name + "(")),
        "'" + name + "'");
  }

  private static MethodNode methodWith(
      ClassNode type, Predicate<AbstractInsnNode> step, String deed) {
    return only(
        type.methods.stream()
            .filter(each -> Arrays.stream(each.instructions.toArray()).anyMatch(step)),
        "the methods that " + deed);
  }

  private static Predicate<AbstractInsnNode> isCall(String name) {
    return step -> step instanceof MethodInsnNode call && call.name.equals(name);
  }

  private static Predicate<AbstractInsnNode> isCall(String owner, String name) {
    return isCall(name).and(step -> ((MethodInsnNode) step).owner.endsWith(owner));
  }

  private static AbstractInsnNode step(MethodNode method, Predicate<AbstractInsnNode> wanted) {
    return only(
        Arrays.stream(method.instructions.toArray()).filter(wanted),
        "a step in '" + method.name + "'");
  }

  private static <T> T only(Stream<T> matches, String what) {
    List<T> found = matches.toList();
    if (found.size() != 1) {
      throw new IllegalStateException(
          "this version of Kafka has %d of %s where Takt expects one"
              .formatted(found.size(), what));
    }
    return found.get(0);
  }
}
