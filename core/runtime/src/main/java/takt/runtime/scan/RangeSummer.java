package takt.runtime.scan;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import takt.api.Context;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.UserCode;
import takt.runtime.scan.Shares.Share;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/**
 * Sums records by key and range. A sum has the origin of its first record, so the owner meets it
 * before any record that follows one of those. Each key also gets a {@linkplain
 * Handouts#NOTICE_OFFSET notice}. A {@link takt.runtime.exec.Template}.
 */
public final class RangeSummer implements Summer {
  private final Scan scan;
  private final Edge edge;
  private final Codec records;
  private final Codec states;
  private final BiFunction<Object, Context, Object> valueOf;
  private final BinaryOperator<Object> merge;
  private final Frame frame;
  private final Shares shares;

  RangeSummer(Scan scan, Frame frame) {
    this.scan = scan;
    this.frame = frame;
    edge = scan.edge();
    records = scan.records();
    states = scan.states();
    valueOf = scan.valueOf();
    merge = scan.merge();
    shares = new Shares(edge);
  }

  @Override
  public boolean add(long keyHash, long range, long[] words, int start) {
    long header = words[start + 1];
    int key = edge.keyAt(start, header);
    int valueAt = key + edge.keyWords(words, key);
    frame.enter(words, start);
    Object value;
    try {
      Object record = records.read(new Words(words, valueAt, start + Envelope.words(header)));
      value = UserCode.result(valueOf.apply(record, frame));
    } catch (Throwable failure) {
      return false;
    }
    Share share = shares.find(keyHash, range, words, start);
    if (share == null || Envelope.compare(words, start, share.head, 0) < 0) {
      share = begin(keyHash, range, words, start);
    }
    Words sum = share.state;
    try {
      Object merged = merge.apply(states.read(new Words(sum.array, 0, sum.size)), value);
      sum.size = 0;
      states.write(UserCode.result(merged), sum);
      Words.checkSize(sum.size);
    } catch (Throwable failure) {
      throw scan.mergeFailed(failure);
    }
    return true;
  }

  private Share begin(long keyHash, long range, long[] words, int start) {
    Share share = shares.add(keyHash, range, words, start);
    share.state.add(scan.empty(), 0, scan.empty().length);
    return share;
  }

  @Override
  public void writeTo(Words out) {
    Set<Long> announced = new HashSet<>();
    for (Share share : shares.all) {
      if (announced.add(share.keyHash)) {
        int start = share.appendKey(out, Handouts.NOTICE_OFFSET);
        out.add(scan.empty(), 0, scan.empty().length);
        out.array[start + 1] = Envelope.header(0, scan.sums().id(), 0, out.size - start);
      }
    }
    for (Share share : shares.all) {
      int start = out.size;
      out.add(share.head, 0, share.head.length);
      out.add(share.state.array, 0, share.state.size);
      Shares.seal(out, start, share, scan.sums(), Envelope.pathWords(share.head[1]));
    }
  }

  @Override
  public void clear() {
    shares.clear();
  }
}
