package takt.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.common.network.Receive;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the answers that this process's Kafka clients take. They believe any four bytes as an
 * answer's size and allocate that much at once: 352 MB for a TLS alert, and 1.2 GB for "HTTP". They
 * have no setting for it, so the one class in which all of them read a size is changed as it is
 * loaded. See journal/bugs/N243-plain-clients-meet-tls.md.
 */
public final class AnswerLimit {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerLimit.class);
  private static final String CHANGED = "NetworkReceive";

  /** How every TLS alert starts. It is over three times the most that a broker takes by default. */
  private static final int TLS_ALERT = 0x1503_0000;

  private static final Duration WARN_EVERY = Duration.ofMinutes(1);
  private static volatile long warnedAtNanos = System.nanoTime() - WARN_EVERY.toNanos();

  private AnswerLimit() {}

  /** For Kafka's changed class. Its client ends the connection at an exception, and tries again. */
  public static int checked(int sizeBytes) throws IOException {
    if (sizeBytes < TLS_ALERT) {
      return sizeBytes;
    }
    String problem =
        sizeBytes >>> 16 == TLS_ALERT >>> 16
            ? "A Kafka broker asks for TLS, and its client has none. Give its address a config=FILE"
                + " with security.protocol; for a job, with 'takt reconnect'"
            : "What answers at a Kafka broker's address does not speak Kafka; check the port";
    if (System.nanoTime() - warnedAtNanos >= WARN_EVERY.toNanos()) {
      warnedAtNanos = System.nanoTime();
      LOG.warn(problem);
    }
    throw new IOException(problem);
  }

  /** Must come before this process's first Kafka connection, and only once. */
  static void apply() {
    try (InputStream in = Receive.class.getResourceAsStream(CHANGED + ".class")) {
      ClassWriter changed = new ClassWriter(0);
      SizeCheck check = new SizeCheck(changed);
      new ClassReader(Objects.requireNonNull(in, CHANGED)).accept(check, 0);
      if (check.places != 1) {
        throw new IllegalStateException("this version of Kafka reads an answer's size otherwise");
      }
      MethodHandles.privateLookupIn(Receive.class, MethodHandles.lookup())
          .defineClass(changed.toByteArray());
    } catch (IOException | IllegalAccessException e) {
      throw new IllegalStateException("cannot change Kafka's " + CHANGED, e);
    } catch (LinkageError e) {
      LOG.warn("Kafka's clients ran in this process before Takt's, so their answers have no bound");
    }
  }

  /** Passes the number that the class reads from a buffer through {@link #checked}. */
  private static final class SizeCheck extends ClassVisitor {
    private int places;

    SizeCheck(ClassVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
      return new MethodVisitor(Opcodes.ASM9, next) {
        @Override
        public void visitMethodInsn(
            int opcode, String owner, String called, String type, boolean isInterface) {
          super.visitMethodInsn(opcode, owner, called, type, isInterface);
          if (owner.equals("java/nio/ByteBuffer") && called.equals("getInt")) {
            places++;
            String limit = Type.getInternalName(AnswerLimit.class);
            super.visitMethodInsn(Opcodes.INVOKESTATIC, limit, "checked", "(I)I", false);
          }
        }
      };
    }
  }
}
