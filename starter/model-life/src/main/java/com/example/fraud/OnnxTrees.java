package com.example.fraud;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import java.util.Map;
import java.util.Set;

/** A classifier in ONNX Runtime. A worker's threads share it, and Takt closes it. */
final class OnnxTrees implements Trees, AutoCloseable {
  private static final String INPUT = "features";
  private static final String OUTPUT = "probabilities";

  private final OrtEnvironment runtime = OrtEnvironment.getEnvironment();
  private final OrtSession session;

  OnnxTrees(byte[] file) throws OrtException {
    try (var options = new OrtSession.SessionOptions()) {
      // Takt fills the cores itself, and one thread adds the trees up in one order.
      options.setIntraOpNumThreads(1);
      session = runtime.createSession(file, options);
    }
  }

  @Override
  public float[] risks(float[][] rows) {
    try (OnnxTensor input = OnnxTensor.createTensor(runtime, rows);
        OrtSession.Result result = session.run(Map.of(INPUT, input), Set.of(OUTPUT))) {
      float[][] byClass = (float[][]) result.get(0).getValue();
      float[] risks = new float[rows.length];
      for (int i = 0; i < rows.length; i++) {
        risks[i] = byClass[i][1];
      }
      return risks;
    } catch (OrtException e) {
      // This holds the batch, where an IllegalArgumentException would reject its payments.
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() throws OrtException {
    session.close();
  }
}
