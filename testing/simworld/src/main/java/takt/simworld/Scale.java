package takt.simworld;

/** The real size of what a node sends and stores, where one simulated record stands for many. */
public interface Scale {
  /** Each byte stands for itself. */
  Scale NONE = new Scale() {};

  /** How many real records a simulated one stands for. */
  default int factor() {
    return 1;
  }

  default long ofMessage(byte[] message) {
    return message.length;
  }

  default long inFile(String name, int sizeBytes) {
    return sizeBytes;
  }
}
