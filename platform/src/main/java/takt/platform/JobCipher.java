package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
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

  private final Secret secret;
  private final SecureRandom random = new SecureRandom();

  JobCipher(Secret secret) {
    this.secret = secret;
  }

  byte[] encrypt(String path, byte[] plain) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    byte[] stored = new byte[HEAD_BYTES + plain.length + TAG_BITS / Byte.SIZE];
    ByteBuffer.wrap(stored).put(MARK).put(VERSION).put(nonce);
    try {
      cipher(Cipher.ENCRYPT_MODE, path, stored).doFinal(plain, 0, plain.length, stored, HEAD_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
    return stored;
  }

  /** A record that was stored before they were encrypted comes back as it is. */
  byte[] decrypt(String path, byte[] stored) {
    if (stored.length < HEAD_BYTES || stored[0] != MARK) {
      return stored;
    }
    if (stored[1] != VERSION) {
      throw new DamagedException(
          "%s is encrypted in version %d, and this release reads version %d; run the release that wrote it, or a later one"
              .formatted(path, stored[1], VERSION));
    }
    try {
      return cipher(Cipher.DECRYPT_MODE, path, stored)
          .doFinal(stored, HEAD_BYTES, stored.length - HEAD_BYTES);
    } catch (GeneralSecurityException e) {
      throw new DamagedException(path + " is damaged, or was stored under another secret");
    }
  }

  private Cipher cipher(int mode, String path, byte[] stored) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(secret.sign("job records"), "AES"),
        new GCMParameterSpec(TAG_BITS, stored, 2, NONCE_BYTES));
    cipher.updateAAD(path.getBytes(UTF_8));
    return cipher;
  }
}
