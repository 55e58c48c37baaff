package takt.server.job;

import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Rewrites a jar's classes, so that they call {@link JobExits} and {@link JarNatives}. */
final class Redirections {
  private static final String SYSTEM = Type.getInternalName(System.class);
  private static final String RUNTIME = Type.getInternalName(Runtime.class);
  private static final Set<String> EXITS =
      Set.of(SYSTEM + ".exit", RUNTIME + ".exit", RUNTIME + ".halt");
  private static final Set<String> LOADS =
      Set.of(
          SYSTEM + ".load", SYSTEM + ".loadLibrary", RUNTIME + ".load", RUNTIME + ".loadLibrary");

  private static final String METHOD = Type.getInternalName(Method.class);
  private static final String JOB_EXITS = Type.getInternalName(JobExits.class);

  private Redirections() {}

  /** A class's bytes with such calls replaced. */
  static byte[] appliedTo(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    // Each name stands in the constant pool after its length.
    boolean mayLoad =
        (text.contains("\0\4load") || text.contains("\0\13loadLibrary"))
            && (text.contains(SYSTEM) || text.contains(RUNTIME));
    if (!mayLoad
        && !text.contains("\0\4exit")
        && !text.contains("\0\4halt")
        && !text.contains(METHOD)) {
      return bytes;
    }
    try {
      ClassReader reader = new ClassReader(bytes);
      ClassWriter writer = new ClassWriter(reader, 0);
      reader.accept(new Redirection(writer), 0);
      return writer.toByteArray();
    } catch (RuntimeException unreadable) {
      return bytes; // The JVM will say what is wrong with them.
    }
  }

  /** Null for a method that stays. */
  private static @Nullable Handle replacementOf(String owner, String name) {
    String receiver = owner.equals(SYSTEM) ? "" : "L" + RUNTIME + ";";
    if (EXITS.contains(owner + "." + name)) {
      return new Handle(Opcodes.H_INVOKESTATIC, JOB_EXITS, "exit", "(" + receiver + "I)V", false);
    } else if (LOADS.contains(owner + "." + name)) {
      return new Handle(
          Opcodes.H_INVOKESTATIC,
          Type.getInternalName(JarNatives.class),
          name,
          "(" + receiver + "Ljava/lang/String;)V",
          false);
    }
    return null;
  }

  private static Object redirectedConstant(Object constant) {
    Handle other =
        constant instanceof Handle handle
            ? replacementOf(handle.getOwner(), handle.getName())
            : null;
    return other != null ? other : constant;
  }

  private static final class Redirection extends ClassVisitor {
    Redirection(ClassVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String method, String type, String signature, String[] exceptions) {
      return new MethodVisitor(
          api, super.visitMethod(access, method, type, signature, exceptions)) {
        @Override
        public void visitMethodInsn(
            int opcode, String owner, String name, String descriptor, boolean isInterface) {
          if (owner.equals(METHOD) && name.equals("invoke")) {
            checkInvoked();
          }
          Handle other = replacementOf(owner, name);
          if (other == null) {
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
          } else {
            super.visitMethodInsn(
                Opcodes.INVOKESTATIC, other.getOwner(), other.getName(), other.getDesc(), false);
          }
        }

        /** The call itself stays, since its access depends on the caller. */
        private void checkInvoked() {
          // The method lies under the target and the arguments.
          super.visitInsn(Opcodes.DUP2_X1);
          super.visitInsn(Opcodes.POP2);
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC,
              JOB_EXITS,
              "unlessHalt",
              "(L" + METHOD + ";)L" + METHOD + ";",
              false);
          super.visitInsn(Opcodes.DUP_X2);
          super.visitInsn(Opcodes.POP);
        }

        @Override
        public void visitMaxs(int stack, int locals) {
          super.visitMaxs(stack + 2, locals);
        }

        @Override
        public void visitInvokeDynamicInsn(
            String name, String descriptor, Handle bootstrap, Object... arguments) {
          super.visitInvokeDynamicInsn(
              name,
              descriptor,
              bootstrap,
              Arrays.stream(arguments).map(Redirections::redirectedConstant).toArray());
        }
      };
    }
  }
}
