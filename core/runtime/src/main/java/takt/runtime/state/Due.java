package takt.runtime.state;

import takt.runtime.codec.Words;

/** Where a store's entries say when they are due. */
enum Due {
  NEVER,
  LAST_KEY_WORD,
  FIRST_VALUE_WORD;

  long timeOf(Words key, Words value) {
    return this == FIRST_VALUE_WORD ? value.array[value.at] : key.array[key.size - 1];
  }
}
