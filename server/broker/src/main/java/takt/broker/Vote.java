package takt.broker;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.server.common.KRaftVersion;

/** The last election of the metadata's leader that a voter has heard of, and who won it. */
record Vote(int epoch, int leader) {
  private static final int NOBODY = -1;

  /** A file that cannot be read is like that of an empty disk. */
  static Vote read(Path log) {
    try {
      return store(log)
          .readElectionState()
          .map(state -> new Vote(state.epoch(), state.leaderIdOrSentinel()))
          .orElse(new Vote(0, NOBODY));
    } catch (RuntimeException damaged) {
      return new Vote(0, NOBODY);
    }
  }

  /**
   * What a voter may safely start with, though it may have forgotten how it voted: the leader that
   * the other voters follow, or else an election that nobody has seen yet.
   */
  Vote after(List<Vote> others, int self) {
    int last = others.stream().mapToInt(Vote::epoch).reduce(epoch, Math::max);
    if (Set.copyOf(others).size() == 1) {
      Vote theirs = others.get(0);
      if (theirs.epoch == last && theirs.leader != NOBODY && theirs.leader != self) {
        return theirs;
      }
    }
    return new Vote(last + 1, NOBODY);
  }

  /** This, or else the election after an epoch that this has not heard of. */
  Vote notBefore(int seen) {
    return epoch >= seen ? this : new Vote(seen + 1, NOBODY);
  }

  void write(Path log, Set<Integer> voters) {
    store(log)
        .writeElectionState(
            voters.contains(leader)
                ? ElectionState.withElectedLeader(epoch, leader, Optional.empty(), voters)
                : ElectionState.withUnknownLeader(epoch, voters),
            KRaftVersion.KRAFT_VERSION_0);
  }

  private static FileQuorumStateStore store(Path log) {
    return new FileQuorumStateStore(log.resolve("quorum-state").toFile());
  }
}
