package takt.platform.metastore;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import takt.platform.metastore.Inquiry.Answer;
import takt.platform.metastore.Inquiry.Phase;

/**
 * The digests that the serving members' trees had after one write. ZooKeeper compares a tree with
 * the digest that the leader foresaw for it, and that can be wrong while all trees are right.
 */
record TreeAudit(int members, Map<Integer, Answer> answers) {
  /**
   * Whether a member's tree is not the one that most members have. Where most agree on none, the
   * leader's counts.
   */
  boolean condemns(int member) {
    Answer own = answers.get(member);
    List<Answer> serving =
        answers.values().stream().filter(one -> one.report().phase().isServing()).toList();
    if (own == null || own.treeDigest() == 0) {
      return false;
    }
    List<Long> digests = serving.stream().map(Answer::treeDigest).toList();
    for (long digest : digests) {
      if (digest != 0 && Collections.frequency(digests, digest) > members / 2) {
        return digest != own.treeDigest();
      }
    }
    // One that cannot say yet might make a majority, and a leader may not know of its successor.
    List<Answer> leaders =
        serving.stream().filter(one -> one.report().phase() == Phase.LEADING).toList();
    return !digests.contains(0L)
        && leaders.size() == 1
        && leaders.get(0).treeDigest() != own.treeDigest();
  }
}
