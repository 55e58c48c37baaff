package takt.platform;

import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Tells a node that wants TLS from one that is silent. To a client without certificates they look
 * alike, since each side waits for the other to speak first.
 */
public final class TlsProbe {
  private static final int TIMEOUT_MS = 2000;

  private TlsProbe() {}

  /** Whether the node shows a certificate. Nothing is sent to it but a handshake. */
  public static boolean showsCertificate(HostAndPort node) {
    try (Socket socket = SSLSocketFactory.getDefault().createSocket()) {
      socket.connect(node.resolve(), TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      ((SSLSocket) socket).startHandshake();
      return true;
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException;
    }
  }
}
