package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import takt.base.DamagedException;

/** Encrypts jobs' records with a key that follows from the cluster's secret. Thread-safe. */
final class JobCipher {
  /** No stored format has the version 0, so this tells an encrypted record from a plain one. */
  private static final byte MARK = 0;

  private static final byte VERSION = 1;
  private static final int NONCE_BYTES = 12;
  private static final int HEAD_BYTES = 2 + NONCE_BYTES;
  private static final int TAG_BITS = 128;

  private final SecureRandom random = new SecureRandom();
  private final byte[] key;
  private volatile List<byte[]> formerKeys = List.of();

  /**
   * A record as it was before it was stored.
   *
   * @param isOutdated whether it was stored in clear, or under a former secret
   */
  record Opened(byte[] plain, boolean isOutdated) {}

  JobCipher(Secret secret) {
    key = secret.sign("job records");
  }

  /** From now on also tries the keys that were noted in a file. */
  void recallFrom(Path file) {
    formerKeys = new KeyFile(file).keys();
  }

  /** Notes the key in a file, and from now on also tries those that were noted there before. */
  void rememberIn(Path file) {
    new KeyFile(file).add(key);
    recallFrom(file);
  }

  byte[] encrypt(String path, byte[] plain) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    byte[] stored = new byte[HEAD_BYTES + plain.length + TAG_BITS / Byte.SIZE];
    ByteBuffer.wrap(stored).put(MARK).put(VERSION).put(nonce);
    try {
      cipher(Cipher.ENCRYPT_MODE, key, path, stored)
          .doFinal(plain, 0, plain.length, stored, HEAD_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
    return stored;
  }

  Opened decrypt(String path, byte[] stored) {
    if (stored.length < HEAD_BYTES || stored[0] != MARK) {
      return new Opened(stored, true);
    }
    if (stored[1] != VERSION) {
      throw new DamagedException(
          "%s is encrypted in version %d, and this release reads version %d; run the release that wrote it, or a later one"
              .formatted(path, stored[1], VERSION));
    }
    if (stored.length < HEAD_BYTES + TAG_BITS / Byte.SIZE) {
      throw new DamagedException(path + " is cut short");
    }
    for (byte[] tried : Stream.concat(Stream.of(key), formerKeys.stream()).toList()) {
      try {
        Cipher cipher = cipher(Cipher.DECRYPT_MODE, tried, path, stored);
        byte[] plain = cipher.doFinal(stored, HEAD_BYTES, stored.length - HEAD_BYTES);
        return new Opened(plain, !Arrays.equals(tried, key));
      } catch (AEADBadTagException ignored) {
        // The next key may fit.
      } catch (GeneralSecurityException e) {
        break;
      }
    }
    throw new DamagedException(
        path
            + " is damaged, or was stored under another secret; after a change of the secret, start a coordinator that has run with the former one");
  }

  private static Cipher cipher(int mode, byte[] key, String path, byte[] stored)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(key, "AES"),
        new GCMParameterSpec(TAG_BITS, stored, 2, NONCE_BYTES));
    cipher.updateAAD(path.getBytes(UTF_8));
    return cipher;
  }
}
