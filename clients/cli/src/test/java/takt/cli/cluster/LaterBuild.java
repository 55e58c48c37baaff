package takt.cli.cluster;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.RecordComponentVisitor;
import org.objectweb.asm.Type;
import takt.base.Added;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Protocol;
import takt.base.Since;

/**
 * Makes classes that turn this build into a later one when they stand first on the class path. Its
 * protocol is one higher, every record of every message has one more component, and a message that
 * this build does not know goes ahead of each of the others.
 */
public final class LaterBuild {
  /** What a process of the later build writes to its standard error, once. */
  static final String GREETING = "this is the later build";

  private static boolean greeted;

  @Message(tag = 9999)
  record Novelty(String text) {}

  private LaterBuild() {}

  /** The later build's {@link Messenger#send(String, Record)} begins with this. */
  public static void beforeSend(Messenger post, String address, Record message) {
    if (!greeted) {
      greeted = true;
      System.err.println(GREETING + ", with protocol " + Protocol.OF_THIS_BUILD);
    }
    if (!(message instanceof Novelty)) {
      post.send(address, new Novelty("unheard of"));
    }
  }

  static void writeTo(Path folder) throws IOException {
    Set<Class<?>> records = new HashSet<>();
    ReflectionSupport.findAllClassesInPackage(
            "takt", type -> type.isAnnotationPresent(Message.class), name -> true)
        .forEach(message -> collect(message, records));
    for (Class<?> type : records) {
      rewrite(folder, type, next -> new Widening(next, type));
    }
    rewrite(folder, Messenger.class, Patching::new);
    rewrite(folder, Protocol.class, Patching::new);
  }

  private static void collect(java.lang.reflect.Type type, Set<Class<?>> records) {
    if (type instanceof ParameterizedType generic) {
      Arrays.stream(generic.getActualTypeArguments()).forEach(part -> collect(part, records));
    } else if (type instanceof Class<?> plain && plain.isRecord() && records.add(plain)) {
      Arrays.stream(plain.getRecordComponents()).forEach(c -> collect(c.getGenericType(), records));
    }
  }

  private static void rewrite(Path folder, Class<?> type, UnaryOperator<ClassVisitor> change)
      throws IOException {
    var writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    new ClassReader(type.getName()).accept(change.apply(writer), 0);
    Path file = folder.resolve(Type.getInternalName(type) + ".class");
    Files.createDirectories(file.getParent());
    Files.write(file, writer.toByteArray());
  }

  /** Adds a component that is always 1,000,000, and is not stored. */
  private static final class Widening extends ClassVisitor {
    private final Class<?> type;

    Widening(ClassVisitor next, Class<?> type) {
      super(ASM9, next);
      this.type = type;
    }

    @Override
    public void visitEnd() {
      RecordComponentVisitor component = visitRecordComponent("later", "J", null);
      for (Class<?> mark : Set.of(Added.class, Since.class)) {
        var annotation = component.visitAnnotation(Type.getDescriptor(mark), true);
        annotation.visit("value", 100);
        annotation.visitEnd();
      }
      MethodVisitor accessor = visitMethod(ACC_PUBLIC, "later", "()J", null, null);
      accessor.visitLdcInsn(1_000_000L);
      accessor.visitInsn(Opcodes.LRETURN);
      accessor.visitMaxs(0, 0);
      addConstructor();
      super.visitEnd();
    }

    private void addConstructor() {
      Type[] before =
          Arrays.stream(type.getRecordComponents())
              .map(RecordComponent::getType)
              .map(Type::getType)
              .toArray(Type[]::new);
      Type[] after =
          Stream.concat(Stream.of(before), Stream.of(Type.LONG_TYPE)).toArray(Type[]::new);
      MethodVisitor code =
          visitMethod(
              ACC_PUBLIC, "<init>", Type.getMethodDescriptor(Type.VOID_TYPE, after), null, null);
      code.visitVarInsn(ALOAD, 0);
      int slot = 1;
      for (Type part : before) {
        code.visitVarInsn(part.getOpcode(Opcodes.ILOAD), slot);
        slot += part.getSize();
      }
      code.visitMethodInsn(
          Opcodes.INVOKESPECIAL,
          Type.getInternalName(type),
          "<init>",
          Type.getMethodDescriptor(Type.VOID_TYPE, before),
          false);
      code.visitInsn(Opcodes.RETURN);
      code.visitMaxs(0, 0);
    }
  }

  /** Adds the call to {@link #beforeSend}, and 1 to the newest version of the protocol. */
  private static final class Patching extends ClassVisitor {
    private static final String SEND = "(Ljava/lang/String;Ljava/lang/Record;)V";

    Patching(ClassVisitor next) {
      super(ASM9, next);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String method, String descriptor, String signature, String[] exceptions) {
      return new MethodVisitor(
          ASM9, super.visitMethod(access, method, descriptor, signature, exceptions)) {
        @Override
        public void visitCode() {
          super.visitCode();
          if (method.equals("send") && descriptor.equals(SEND)) {
            for (int slot = 0; slot < 3; slot++) {
              visitVarInsn(ALOAD, slot);
            }
            String hook = "(" + Type.getDescriptor(Messenger.class) + SEND.substring(1);
            visitMethodInsn(
                INVOKESTATIC, Type.getInternalName(LaterBuild.class), "beforeSend", hook, false);
          }
        }

        @Override
        public void visitMethodInsn(
            int opcode, String owner, String name, String type, boolean isInterface) {
          if (owner.equals(Type.getInternalName(Protocol.class)) && name.equals("<init>")) {
            visitInsn(ICONST_1);
            visitInsn(IADD);
          }
          super.visitMethodInsn(opcode, owner, name, type, isInterface);
        }
      };
    }
  }
}
