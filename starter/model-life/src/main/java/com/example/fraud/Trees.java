package com.example.fraud;

/** A tree model. */
interface Trees {
  /** Each row's probability of fraud. */
  float[] risks(float[][] rows);

  /** The model that applies until a file is set. It finds no risk. */
  static Trees none() {
    return rows -> new float[rows.length];
  }
}
