package dev.headstart.replication.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;

/**
 * A Ratis leader starts its term with a configuration entry that lists only the new voters, even if
 * the joint configuration before it has not committed. Old and new voters could then form disjoint
 * majorities. Elections and commits therefore also require a majority of the previous voters.
 */
final class JointConsensus {
  private JointConsensus() {}

  /** Returns the new voters and the previous ones, which are empty outside joint consensus. */
  static List<List<Integer>> listVoterSets(RaftConfiguration configuration, RaftLog log) {
    Collection<RaftPeer> previousVoters = configuration.getPreviousPeers();
    // Any entry after a term's first one shows that the first one has committed.
    if (previousVoters.isEmpty() && configuration.getLogEntryIndex() == log.getNextIndex() - 1) {
      try {
        previousVoters = findPreviousVoters(log);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return List.of(
        RatisTypes.toBrokerIds(configuration.getCurrentPeers()),
        RatisTypes.toBrokerIds(previousVoters));
  }

  /** Returns the old voters of a joint configuration that may be uncommitted, or an empty list. */
  static List<RaftPeer> findPreviousVoters(RaftLog log) throws IOException {
    long startIndex = log.getLastCommittedIndex() + 1;
    LogEntryHeader[] headers = log.getEntries(startIndex, Long.MAX_VALUE);
    boolean isCommitted = false;
    for (int index = headers == null ? -1 : headers.length - 1; index >= 0; index--) {
      boolean startsTerm = index > 0 && headers[index - 1].getTerm() != headers[index].getTerm();
      if (startsTerm && isCommitted) {
        break;
      }
      if (!startsTerm
          && headers[index].getLogEntryBodyCase() == LogEntryBodyCase.CONFIGURATIONENTRY) {
        LogEntryProto entry = log.get(headers[index].getIndex());
        return entry == null
            ? List.of()
            : ProtoUtils.toRaftPeers(entry.getConfigurationEntry().getOldPeersList());
      }
      // A leader appends a second entry only after its first has committed.
      isCommitted |= !startsTerm;
    }
    return List.of();
  }
}
