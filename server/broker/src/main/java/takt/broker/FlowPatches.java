package takt.broker;

import static takt.broker.Bytecode.beforeReturns;
import static takt.broker.Bytecode.call;
import static takt.broker.Bytecode.code;
import static takt.broker.Bytecode.define;
import static takt.broker.Bytecode.isCall;
import static takt.broker.Bytecode.method;
import static takt.broker.Bytecode.methodWith;
import static takt.broker.Bytecode.redirect;
import static takt.broker.Bytecode.step;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Those of the {@link Patches} that change a record's way from its producer to its consumers. */
final class FlowPatches {
  private static final VarInsnNode SELF = new VarInsnNode(Opcodes.ALOAD, 0);
  private static final VarInsnNode FIRST = new VarInsnNode(Opcodes.ALOAD, 1);

  private FlowPatches() {}

  /** Defines the classes that have no other changes. */
  static void apply() {
    define(
        "org.apache.kafka.network.",
        "Request",
        "Session",
        request -> redirect(request, "/Histogram", "update", RequestSamples.class));
    define("kafka.server.", "DelayedFetch", "Server", FlowPatches::waitAtTheGate);
    define(
        "kafka.server.share.",
        "ReplicaManagerPartitionMetadataProvider",
        "ShareFetchUtils",
        FlowPatches::shareAtTheGate);
  }

  static void ofLog(ClassNode log) {
    log.fields.add(
        new FieldNode(Opcodes.ACC_PUBLIC, LogState.FIELD, "Ljava/lang/Object;", null, null));
    Predicate<AbstractInsnNode> stores = isCall("/LocalLog", "append");
    MethodNode append = methodWith(log, stores, "store records");
    AbstractInsnNode store = step(append, stores);
    append.instructions.insertBefore(store, code(SELF));
    append.instructions.set(store, call(LeaderAppends.class, "append"));
    redirect(log, "/LocalLog", "unflushedMessages", LeaderAppends.class);
    for (String name : List.of("close", "delete")) {
      method(log, name).instructions.insert(code(SELF, call(LogSync.class, "finish")));
    }
    method(log, "roll(Ljava/util/Optional;)")
        .instructions
        .insert(code(SELF, call(LogSync.class, "rolling")));

    for (String end : List.of("fetchHighWatermarkMetadata", "fetchLastStableOffsetMetadata")) {
      after(method(log, "read"), end, SELF, call(Gate.class, "limit"));
    }
    after(method(log, "deletableSegments"), "highWatermark", SELF, call(Gate.class, "dropsBefore"));
    for (String name : List.of("truncateTo", "truncateFullyAndStartAt")) {
      beforeReturns(method(log, name), SELF, call(Gate.class, "cut"));
    }
  }

  static void ofCleaners(ClassNode chooser) {
    MethodNode range = method(chooser, "cleanableOffsets");
    var log = new VarInsnNode(Opcodes.ALOAD, 0);
    after(range, "lastStableOffset", log, call(Gate.class, "dropsBefore"));
  }

  static void ofPartition(ClassNode partition) {
    method(partition, "fetchRecords")
        .instructions
        .insert(code(FIRST, call(Gate.class, "fetching")));
    MethodNode append = method(partition, "$anonfun$appendRecordsToLeader$1");
    AbstractInsnNode store = step(append, isCall("appendAsLeader"));
    var acks = new VarInsnNode(Opcodes.ILOAD, 1);
    append.instructions.insertBefore(store, code(SELF, acks));
    append.instructions.set(store, call(LeaderAppends.class, "appendAsLeader"));
    MethodNode raise = method(partition, "maybeIncrementLeaderHW");
    int ownEnd = Bytecode.slotOf(raise, "leaderLogEndOffset");
    AbstractInsnNode lookUp =
        step(raise, s -> s.getOpcode() == Opcodes.ASTORE && ((VarInsnNode) s).var == ownEnd);
    raise.instructions.insertBefore(lookUp, code(FIRST, call(LogSync.class, "syncedEnd")));
    beforeReturns(method(partition, "makeFollower"), SELF, call(LogSync.class, "stopLeading"));

    var end = new VarInsnNode(Opcodes.ALOAD, 2);
    method(partition, "updateFollowerFetchState")
        .instructions
        .insert(code(SELF, FIRST, end, call(SittingOut.class, "fetched")));
    var follower = new VarInsnNode(Opcodes.ILOAD, 1);
    beforeReturns(
        method(partition, "isFollowerOutOfSync"),
        SELF,
        follower,
        call(SittingOut.class, "isOutOfSync"));
    beforeReturns(
        method(partition, "isReplicaIsrEligible"),
        SELF,
        follower,
        call(SittingOut.class, "isEligible"));
  }

  static void ofElections(ClassNode control) {
    MethodNode elect = method(control, "electLeader");
    String settings = "org/apache/kafka/controller/ConfigurationControlManager";
    String brokers = "Lorg/apache/kafka/controller/ClusterControlManager;";
    AbstractInsnNode[] facts = {
      local(elect, "partition"),
      SELF,
      new FieldInsnNode(
          Opcodes.GETFIELD, control.name, "configurationControl", "L" + settings + ";"),
      new MethodInsnNode(Opcodes.INVOKEVIRTUAL, settings, "clusterConfig", "()Ljava/util/Map;"),
      SELF,
      new FieldInsnNode(Opcodes.GETFIELD, control.name, "clusterControl", brokers)
    };
    Map.of(
            "keepsLeader",
            isCall("hasPreferredLeader"),
            "candidates",
            isCall("LeaderAcceptor", "<init>"))
        .forEach(
            (hook, finding) -> {
              InsnList steps = code(facts);
              steps.add(call(SittingOut.class, hook));
              elect.instructions.insert(step(elect, finding), steps);
            });
  }

  static void ofRequests(ClassNode requests) {
    Predicate<AbstractInsnNode> validates = isCall("/ProduceRequest", "validateRecords");
    MethodNode produce = methodWith(requests, validates, "check a write");
    produce.instructions.set(
        step(produce, validates), call(LeaderAppends.class, "validateRecords"));

    InsnList first = unlessTakenBy(call(Openings.class, "answer"));
    first.add(unlessTakenBy(call(CurrentEnds.class, "putOff")));
    method(requests, "handleListOffsetRequest").instructions.insert(first);
  }

  /** Returns from a request's handler if the hook says true. */
  private static InsnList unlessTakenBy(AbstractInsnNode hook) {
    LabelNode ordinary = new LabelNode();
    InsnList steps = code(SELF, FIRST, hook);
    steps.add(new JumpInsnNode(Opcodes.IFEQ, ordinary));
    steps.add(new InsnNode(Opcodes.RETURN));
    steps.add(ordinary);
    steps.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
    return steps;
  }

  private static void waitAtTheGate(ClassNode fetch) {
    MethodNode look = method(fetch, "$anonfun$tryComplete$1");
    String params = "Lorg/apache/kafka/server/storage/log/FetchParams;";
    after(
        look,
        "fetchOffsetSnapshot",
        local(look, "partition"),
        local(look, "fetchOffset"),
        SELF,
        new FieldInsnNode(Opcodes.GETFIELD, fetch.name, "params", params),
        call(Gate.class, "forWaiting"));
  }

  private static void shareAtTheGate(ClassNode ends) {
    MethodNode look = method(ends, "endOffsetMetadata");
    after(look, "fetchOffsetSnapshot", local(look, "partition"), call(Gate.class, "forSharing"));
  }

  /** Adds steps after a method's one call of a name. */
  private static void after(MethodNode method, String call, AbstractInsnNode... steps) {
    method.instructions.insert(step(method, isCall(call)), code(steps));
  }

  private static VarInsnNode local(MethodNode method, String name) {
    return new VarInsnNode(Opcodes.ALOAD, Bytecode.slotOf(method, name));
  }
}
