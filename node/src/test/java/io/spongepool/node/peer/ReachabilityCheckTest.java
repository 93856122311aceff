package io.spongepool.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.peer.addressing.ReachabilityCheck;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReachabilityCheckTest {
    private final ReachabilityCheck check = new ReachabilityCheck();

    @Test
    void failureOfOnePeerIsNoProblemIfAnotherConnects() {
        List<String> peers = List.of("first", "second");
        String failedPeer = peers.get(check.selectPeer(peers));
        check.recordFailure(failedPeer, "timeout");
        assertThat(check.countDown()).isTrue();
        assertThat(peers.get(check.selectPeer(peers))).isNotEqualTo(failedPeer);
        assertThat(check.findProblem()).isEmpty();
        check.recordSuccess();
        check.selectPeer(List.of(failedPeer));
        assertThat(check.findProblem()).isEmpty();
    }

    @Test
    void failuresOfThreePeersAreProblemUntilOneConnects() {
        List<String> peers = List.of("a", "b", "c", "d", "e");
        List<String> failedPeers = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            failedPeers.add(peers.get(check.selectPeer(peers)));
            assertThat(check.findProblem()).isEmpty();
            check.recordFailure(failedPeers.get(index), "timeout");
        }
        check.selectPeer(peers);
        assertThat(failedPeers).doesNotHaveDuplicates();
        assertThat(check.findProblem()).isPresent();
        check.recordSuccess();
        assertThat(check.findProblem()).isEmpty();
    }

    @Test
    void requestedCheckIsPendingUntilItHasResult() {
        List<String> peers = List.of("only");
        check.recordSuccess();
        assertThat(check.countDown()).isFalse();
        assertThat(check.requestCheck()).isTrue();
        assertThat(check.countDown()).isTrue();
        check.recordFailure(peers.get(check.selectPeer(peers)), "timeout");
        assertThat(check.isPending()).isTrue();
        check.selectPeer(peers);
        assertThat(check.isPending()).isFalse();
        assertThat(check.findProblem()).isPresent();
    }

    @Test
    void peerThatDoesNotReplyDoesNotHideFailureOfTheOther() {
        List<String> peers = List.of("first", "second");
        check.selectPeer(peers);
        check.recordFailure(peers.get(check.selectPeer(peers)), "timeout");
        check.selectPeer(peers);
        assertThat(check.findProblem()).isPresent();
    }
}
