package io.spongepool.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget = new MemoryBudget(64);

    @Test
    void grantsOneRequestOfUserWhoHoldsNothing() {
        budget.openUserAccount(1).chargeBytes(70);
        MemoryBudget.Account first = budget.openUserAccount(2);
        List<String> grants = new ArrayList<>();
        assertThat(budget.openUserAccount(1).acquireBytes(10, () -> grants.add("user 1")))
                .isFalse();
        assertThat(first.acquireBytes(10, null)).isTrue();
        assertThat(budget.openUserAccount(2).acquireBytes(10, () -> grants.add("user 2")))
                .isFalse();
        first.releaseBytes(10);
        assertThat(grants).containsExactly("user 2");
    }

    @Test
    void leavesOneShareForNextAccount() {
        List<Integer> heldBytes = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            MemoryBudget.Account account = budget.openAccount();
            int bytes = 0;
            while (account.acquireBytes(1, null)) {
                bytes++;
            }
            heldBytes.add(bytes);
        }
        assertThat(heldBytes).containsExactly(32, 16, 8, 4, 2, 1, 1, 0);
    }

    @Test
    void grantsReleasedBytesInOrderOfWaiting() {
        MemoryBudget.Account holder = budget.openAccount();
        MemoryBudget.Account cancelled = budget.openAccount();
        List<String> grants = new ArrayList<>();
        holder.chargeBytes(70);
        assertThat(holder.acquireBytes(1, () -> grants.add("holder"))).isFalse();
        assertThat(budget.hasStarvedWaiter()).isFalse();
        cancelled.acquireBytes(10, () -> grants.add("cancelled"));
        budget.openAccount().acquireBytes(10, () -> grants.add("first"));
        budget.openAccount().acquireBytes(10, () -> grants.add("second"));
        cancelled.cancelWait();
        assertThat(budget.hasStarvedWaiter()).isTrue();

        holder.releaseBytes(6);
        assertThat(grants).isEmpty();
        holder.releaseBytes(1);
        assertThat(grants).containsExactly("first");
        holder.releaseBytes(63);
        assertThat(grants).containsExactly("first", "holder", "second");
        assertThatThrownBy(() -> holder.releaseBytes(2)).isInstanceOf(IllegalStateException.class);
    }
}
